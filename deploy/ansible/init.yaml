# Imported by the other playbooks.
- name: Write each node's files
  hosts: localhost
  gather_facts: false
  tasks:
    - name: Refuse to create a cluster
      ansible.builtin.fail:
        msg: "{{ cluster_path }} has no initial-map.yaml. Set baton_directory to the directory of the cluster."
      when: not can_create_cluster and (cluster_path ~ '/initial-map.yaml') is not file
    - name: Run baton init
      ansible.builtin.command:
        argv: [baton, init, --topology, "{{ topology_path }}", --directory, "{{ cluster_path }}"]
