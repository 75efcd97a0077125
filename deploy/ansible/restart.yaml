# Restarts one site at a time, and stops at the first node that does not become ready. See docs/operations.md.
- import_playbook: check.yaml

- name: Restart one site
  hosts: baton
  serial: "{{ hostvars.localhost.site_sizes }}"
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - import_tasks: tasks/check-batch.yaml
    - name: Check the configuration
      ansible.builtin.command: systemctl reload baton
    - import_tasks: tasks/restart.yaml
