- name: Restart the node
  ansible.builtin.systemd: {name: baton, state: restarted, daemon_reload: true}
- import_tasks: wait-until-ready.yaml
