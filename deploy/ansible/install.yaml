# Installs and starts the nodes of the topology that are not installed yet. See docs/operations.md.
- import_playbook: hosts.yaml
- import_playbook: init.yaml
  vars: {can_create_cluster: true}

- name: Install the nodes
  hosts: baton
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars: {copies_files: true, installs_node: true}
  tasks:
    - import_tasks: tasks/inspect.yaml
    - when: has_every_host and not (installation.is_enabled and 'node.crt' in installation.files)
      block:
        - import_tasks: tasks/copy-package.yaml
        - import_tasks: tasks/copy-files.yaml
        - name: Install the package and the files, and start the node
          ansible.builtin.script: {cmd: install-node.sh install, executable: sh}
    # With that file, a later installation on an erased disk could create a second cluster.
    - name: Delete the bootstrap file, which the node now has
      ansible.builtin.file: {path: "{{ node_path }}/bootstrap", state: absent}
      delegate_to: localhost
      become: false
      when: has_every_host
