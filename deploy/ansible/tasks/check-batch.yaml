# serial only counts hosts, so its batches match the sites only if the play has every host of hosts.yaml, in that order.
- name: Refuse a batch with several sites
  ansible.builtin.assert:
    that: ansible_play_batch | map('extract', hostvars, 'node_site') | unique(case_sensitive=true) | length == 1
    fail_msg: The hosts {{ ansible_play_batch | join(', ') }} are in several sites. Use baton_skip instead of --limit, and no inventory with a group baton.
    quiet: true
  run_once: true
