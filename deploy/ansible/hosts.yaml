# Imported by the other playbooks. It makes each node of the topology a host of the group baton, ordered by site.
- name: List the nodes
  # --limit could leave out this play, and then every other. --check would skip the guards.
  hosts: "{{ undef(hint='the playbooks accept neither --limit nor --check: use baton_skip to leave nodes out') if ansible_limit is defined or ansible_check_mode else 'localhost' }}"
  gather_facts: false
  tasks:
    - name: Add the hosts
      ansible.builtin.add_host:
        name: "{{ item.host }}"
        groups: [baton]
        node_name: "{{ item.name }}"
        node_site: "{{ item.site }}"
        node_path: "{{ cluster_path }}/nodes/{{ item.name }}"
        listed_inputs: "{{ inputs }}"
        run_id: "{{ (2 ** 62) | random }}"
      loop: "{{ lookup('file', topology_path) | list_nodes(baton_skip | default(''), query('varnames', '.')) }}"
      loop_control: {label: "{{ item.name }}"}
      register: added_hosts
      changed_when: false
