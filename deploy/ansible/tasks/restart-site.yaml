# Runs on all hosts for each site. It restarts the nodes of that site that are outdated.
# Nothing may come between this task and the next: it is the last contact with every host before a site stops.
- name: Check every node before the restart of {{ site }}
  ansible.builtin.script:
    cmd: node.py {{ 'check-restart' if node_site == site and is_outdated else 'wait' }} {{ node_options }} {{ '' if is_upgrade else '--reload' }}
    executable: python3
  changed_when: false
- name: Restart {{ site }}, and wait until it is ready
  ansible.builtin.script: {cmd: "node.py restart {{ node_options }}", executable: python3}
  when: node_site == site and is_outdated and has_every_host
