- name: Create the package's directory
  ansible.builtin.file: {path: /var/cache/baton, state: directory, mode: "700"}
- name: Copy the package
  ansible.builtin.copy: {src: "{{ hostvars.localhost.package_path }}", dest: /var/cache/baton/baton.deb, mode: "600"}
