# Without the cluster's directory, baton init creates another cluster, whose files would replace the node's credentials.
- name: Hash the node's cluster ID
  ansible.builtin.stat: {path: /etc/baton/cluster-id, follow: true, checksum_algorithm: sha256}
  register: installed_cluster_id
- name: Refuse the files of another cluster
  ansible.builtin.assert:
    that: installed_cluster_id.stat.checksum == lookup('file', node_path + '/cluster-id', rstrip=false) | hash('sha256')
    fail_msg: "{{ hostvars.localhost.cluster_path }} has another cluster-id than this node. Set baton_directory to the directory of the node's cluster."
    quiet: true
  when: installed_cluster_id.stat.exists
