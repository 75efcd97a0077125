# Imported by the other playbooks. It makes each node of the topology a host of the group baton, ordered by site.
- name: List the nodes
  hosts: localhost
  gather_facts: false
  tasks:
    - name: Resolve the paths against the working directory
      ansible.builtin.set_fact:
        topology_path: "{{ [lookup('env', 'PWD'), baton_topology | default('topology.yaml')] | path_join }}"
        cluster_path: "{{ [lookup('env', 'PWD'), baton_directory | default('cluster')] | path_join }}"
        package_path: "{{ [lookup('env', 'PWD'), baton_package | default('baton.deb')] | path_join }}"
    - name: Read the topology
      ansible.builtin.set_fact:
        topology_nodes: "{{ (lookup('file', topology_path) | from_yaml).nodes | sort(attribute='name', case_sensitive=true) | rejectattr('name', 'in', (baton_skip | default('')).split(',')) }}"
    - name: Count the nodes of each site
      ansible.builtin.set_fact:
        site_sizes: >-
          {%- set sites = topology_nodes | map(attribute='name') | map('dirname') | list -%}
          [{% for site in sites | unique(case_sensitive=true) %}{{ sites.count(site) }}, {% endfor %}]
    - name: Add the hosts
      ansible.builtin.add_host:
        name: "{{ item.host | default(item.peer_address | default('') | regex_replace('^\\[|\\]?:[0-9]+$', '')) }}"
        groups: baton
        node_site: "{{ item.name | dirname }}"
        node_path: "{{ cluster_path }}/nodes/{{ item.name }}"
      loop: "{{ topology_nodes }}"
      loop_control: {label: "{{ item.name }}"}
      changed_when: false
    - name: Refuse a machine with several nodes
      ansible.builtin.assert:
        that: groups.baton | length == topology_nodes | length
        fail_msg: Two nodes of the topology have the same host, but the package runs one node per machine.
        quiet: true
