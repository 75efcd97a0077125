# It sets the variable installation. With copies_files, the host must also be of the cluster in baton_directory.
# With restarts_nodes, no earlier run can restart the node from now on.
- name: Inspect the host
  ansible.builtin.script:
    cmd: node.py inspect {{ '--run-id %s' % run_id if restarts_nodes | default(false) and run_id is defined else '' }}
    executable: python3
  register: inspection
  changed_when: false
- name: Refuse the host of another node
  vars:
    conflict: >-
      {{ inputs | find_inventory_conflict(listed_inputs | default([]), query('varnames', '.'))
         or installation | find_conflict(node_name, node_path if copies_files | default(false) else '') }}
  ansible.builtin.fail:
    msg: "{{ conflict or 'This host has no node. Run install.yaml, or name it in baton_skip.' }}"
  when: conflict != '' or ('node.crt' not in installation.files and not installs_node | default(false))
