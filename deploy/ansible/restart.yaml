# Restarts one site at a time, and stops once any node is unreachable or does not become ready. See docs/operations.md.
- import_playbook: hosts.yaml

- name: Restart the nodes
  hosts: baton
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars: {restarts_nodes: true, is_upgrade: false, is_outdated: true, accepts_full_disks: true}
  tasks:
    - import_tasks: tasks/inspect.yaml
    - import_tasks: tasks/wait-until-ready.yaml
    - name: Restart each site
      ansible.builtin.include_tasks: tasks/restart-site.yaml
      loop: "{{ hostvars.localhost.added_hosts.results | map(attribute='item.site') | unique(case_sensitive=true) | list }}"
      loop_control: {loop_var: site}
    - import_tasks: tasks/wait-until-ready.yaml
