# Imported by the other playbooks.
- name: Write each node's files
  hosts: localhost
  gather_facts: false
  tasks:
    - name: Run baton init
      ansible.builtin.command:
        argv: [baton, init, --topology, "{{ topology_path }}", --directory, "{{ cluster_path }}"]
