- name: Copy the node's files
  ansible.builtin.copy:
    content: "{{ lookup('pipe', 'tar -czf - -C %s install-files -C %s . | base64' % (playbook_dir | dirname | quote, node_path | quote)) }}"
    dest: /var/cache/baton-files
    mode: "600"
  diff: false
