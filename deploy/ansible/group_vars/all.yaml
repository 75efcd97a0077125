topology_path: "{{ [lookup('env', 'PWD'), baton_topology | default('topology.yaml')] | path_join }}"
cluster_path: "{{ [lookup('env', 'PWD'), baton_directory | default('cluster')] | path_join }}"
package_path: "{{ [lookup('env', 'PWD'), baton_package | default('baton.deb')] | path_join }}"
# hosts.yaml reads these on localhost, which does not get the variables of the group baton or of its hosts.
inputs: ["{{ topology_path }}", "{{ cluster_path }}", "{{ baton_skip | default('') }}"]

# A terminal may put sudo's warnings before the output of a script.
installation: "{{ inspection.stdout_lines[-1] | from_json }}"
node_options: >-
  {{ installation | format_settings }}
  --timeout {{ baton_ready_timeout | default(300) | quote }}
  {{ '--accept-full-disks' if accepts_full_disks | default(false) else '' }}

# One failed or unreachable host stops all further changes.
has_every_host: "{{ ansible_play_hosts | length == groups.baton | length }}"
