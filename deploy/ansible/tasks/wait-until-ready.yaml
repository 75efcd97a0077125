- name: Wait until the node is ready
  ansible.builtin.script: {cmd: "node.py wait {{ node_options }}", executable: python3}
  changed_when: false
