# Renews the certificates, and makes every node load its current files. See docs/operations.md.
- import_playbook: hosts.yaml
- import_playbook: init.yaml

- name: Distribute the files
  hosts: baton
  become: true
  gather_facts: false
  tasks:
    - import_tasks: tasks/check-cluster-id.yaml
    - import_tasks: tasks/copy-files.yaml
    - name: Reload the node
      ansible.builtin.command: systemctl reload baton
