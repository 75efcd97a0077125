- name: Copy the package
  ansible.builtin.copy: {src: "{{ package_path }}", dest: /var/cache/baton.deb, mode: "600"}
