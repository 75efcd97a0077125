# Installs a package one site at a time, and stops once any node is unreachable or does not become ready. A second run
# skips the nodes that run it already. See docs/operations.md.
- import_playbook: hosts.yaml

- name: Upgrade the nodes
  hosts: baton
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars:
    restarts_nodes: true
    is_upgrade: true
    is_outdated: "{{ package_check.stdout_lines[-1] != 'current' }}"
    accepts_full_disks: true
  tasks:
    - import_tasks: tasks/inspect.yaml
    - import_tasks: tasks/copy-package.yaml
    - name: Check the configuration with the package's executable
      ansible.builtin.script: {cmd: check-package.sh, executable: sh}
      register: package_check
      changed_when: false
    - name: List the sites with an outdated node
      ansible.builtin.set_fact:
        outdated_sites: "{{ groups.baton | map('extract', hostvars) | selectattr('package_check.stdout', 'search', 'outdated\\s*$') | map(attribute='node_site') | unique(case_sensitive=true) | list }}"
      run_once: true
    - name: Upgrade each site
      ansible.builtin.include_tasks: tasks/upgrade-site.yaml
      loop: "{{ outdated_sites }}"
      loop_control: {loop_var: site}
    - import_tasks: tasks/wait-until-ready.yaml
