# Installs and starts the nodes of the topology that are not installed yet. See docs/operations.md.
- import_playbook: hosts.yaml
- import_playbook: init.yaml

- name: Install the nodes
  hosts: baton
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - import_tasks: tasks/check-cluster-id.yaml
    - name: Look for an installed node
      ansible.builtin.stat: {path: /etc/systemd/system/multi-user.target.wants/baton.service}
      register: enabled_unit
    - when: not enabled_unit.stat.exists
      block:
        - import_tasks: tasks/copy-package.yaml
        - name: Install the package
          ansible.builtin.command: dpkg --install /var/cache/baton/baton.deb
        - import_tasks: tasks/copy-files.yaml
        - name: Start the node
          ansible.builtin.systemd: {name: baton, enabled: true, state: started}
    # With that file, a later installation on an erased disk could create a second cluster.
    - name: Delete the bootstrap file, which the node now has
      ansible.builtin.file: {path: "{{ node_path }}/bootstrap", state: absent}
      delegate_to: localhost
      become: false
