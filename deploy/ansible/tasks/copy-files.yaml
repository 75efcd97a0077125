- name: Copy the node's files
  ansible.builtin.copy: {src: "{{ node_path }}/", dest: /etc/baton/, group: baton, mode: "640"}
