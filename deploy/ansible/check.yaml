# Fails unless every node becomes ready. See docs/operations.md.
- import_playbook: hosts.yaml

- name: Check the nodes
  hosts: baton
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - import_tasks: tasks/wait-until-ready.yaml
