# Runs on all hosts for each site. It restarts the nodes of that site that are outdated.
- name: Check every node before the restart of {{ site }}
  ansible.builtin.script:
    cmd: node.py {{ 'check-restart' if node_site == site and is_outdated else 'wait' }} {{ node_options }} {{ '' if is_upgrade else '--reload' }}
    executable: python3
  changed_when: false
# The last contact with every host before a site stops. Its timeout bounds the age of the replies, and nothing may come between it and the next task.
- name: Confirm that the other nodes are still ready
  ansible.builtin.script:
    cmd: node.py {{ 'inspect' if node_site == site and is_outdated else 'wait' }} {{ node_options }} --timeout 2
    executable: python3
  changed_when: false
- name: Restart {{ site }}, and wait until it is ready
  ansible.builtin.script: {cmd: "node.py restart {{ node_options }} --run-id {{ run_id }}", executable: python3}
  when: node_site == site and is_outdated and has_every_host
