# Installs a package one site at a time, and stops at the first node that does not become ready. A second run skips the
# nodes that run it already. See docs/operations.md.
- import_playbook: check.yaml

- name: Check the package on every node
  hosts: baton
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - import_tasks: tasks/copy-package.yaml
    - name: Unpack it
      ansible.builtin.command: dpkg-deb --extract /var/cache/baton/baton.deb /var/cache/baton/unpacked
      changed_when: false
    - name: Check the configuration with its executable
      ansible.builtin.command: /var/cache/baton/unpacked/usr/bin/baton config check
      # The check requires the archive's credentials, which may be in the service's environment, but does not use them.
      environment: {AWS_ACCESS_KEY_ID: unused, AWS_SECRET_ACCESS_KEY: unused}
      changed_when: false

- name: Upgrade one site
  hosts: baton
  serial: "{{ hostvars.localhost.site_sizes }}"
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - import_tasks: tasks/check-batch.yaml
    - name: Compare the package with what runs
      ansible.builtin.shell: |
        test "$(dpkg-deb --field /var/cache/baton/baton.deb Version)" = "$(dpkg-query --show --showformat '${Version}' baton)" &&
          test "/proc/$(systemctl show --value --property MainPID baton)/exe" -ef /usr/bin/baton
      register: comparison
      changed_when: false
      failed_when: false
    - when: comparison.rc != 0
      block:
        - name: Install the package
          ansible.builtin.command: dpkg --install /var/cache/baton/baton.deb
        - name: Move a manual installation, which would hide the package's files, to /var/backups/baton
          ansible.builtin.shell:
            cmd: |
              set -e
              mkdir -p /var/backups/baton
              mv /etc/systemd/system/baton.service /usr/local/bin/baton /var/backups/baton/
              rm -f /etc/sysctl.d/60-baton.conf
              systemctl reenable baton
            removes: /usr/local/bin/baton
        - import_tasks: tasks/restart.yaml
