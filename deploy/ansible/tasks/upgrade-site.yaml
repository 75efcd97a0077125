- name: Install the package in {{ site }}
  ansible.builtin.script: {cmd: install-package.sh, executable: sh}
  when: node_site == site and is_outdated and has_every_host
- import_tasks: restart-site.yaml
