# Renews the certificates, and makes every node load its current files. See docs/operations.md.
- import_playbook: hosts.yaml
- import_playbook: init.yaml
  vars: {can_create_cluster: false}

- name: Distribute the files
  hosts: baton
  become: true
  gather_facts: false
  vars: {copies_files: true}
  tasks:
    - import_tasks: tasks/inspect.yaml
    - import_tasks: tasks/copy-files.yaml
    - name: Install the files, and reload the node
      ansible.builtin.script: {cmd: install-node.sh distribute, executable: sh}
