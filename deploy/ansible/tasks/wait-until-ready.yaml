# The request goes to the node's own machine, so it needs neither the client port's firewall rule nor its CA.
- name: Read the node's configuration
  ansible.builtin.slurp: {src: /etc/baton/baton.yaml}
  register: configuration_file
- name: Wait until the node is ready
  vars:
    client: "{{ (configuration_file.content | b64decode | from_yaml).client }}"
  ansible.builtin.uri:
    url: "{{ 'http' if client.plain_http | default(false) else 'https' }}://{{ client.listen | regex_replace('^:', '127.0.0.1:') }}/readyz"
    validate_certs: false
    use_proxy: false
  register: readiness
  until: readiness.status == 200
  delay: 1
  retries: "{{ baton_ready_timeout | default(300) }}"
