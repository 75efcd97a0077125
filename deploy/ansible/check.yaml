# Fails unless every node becomes ready. See docs/operations.md.
- import_playbook: hosts.yaml

- name: Check the nodes
  hosts: baton
  become: true
  gather_facts: false
  tasks:
    - import_tasks: tasks/inspect.yaml
    - import_tasks: tasks/wait-until-ready.yaml
