# The configuration of a Baton node. A key that is omitted has its default.
# Relative paths start at this file's directory. The node's name comes from its peer certificate,
# so every machine can have the same file.
# SIGHUP reloads the contents of the key and certificate files. Other changes need a restart;
# SIGHUP logs them, and `baton config check` validates them.

# Holds the node's segments and lease records. Use a local disk.
data_directory: data
# The nodes that the cluster was created with. It is the same on every node and never changes;
# `baton cluster` changes the membership.
initial_map_file: initial-map.yaml
# The secrets that sign access tokens. `baton token key` edits it.
signing_keys_file: signing-keys.yaml
# debug, info, warn or error. Logs are JSON lines on standard error.
log_level: info
# The most CPUs that the node uses at once. 0 means all that the process may use.
max_cpu_count: 0
# New sessions are refused at this many streams, and resuming ones at twice as many. A node also
# refuses new sessions whenever its commits fall behind.
max_streams: 5000
# The most connections that serve a request with a valid token at once, or half of the process's
# descriptor limit if that is lower. Readers are refused at three quarters of it.
max_connections: 100000
# After SIGTERM, the longest wait for publishers and open segments to move to other nodes.
drain_timeout: 15s
# The least time between two batches of media to a peer; the disk syncs at most twice as often.
# A longer interval saves CPU, and adds up to twice its length to each ack.
commit_interval: 10ms

storage:
  # An owner seals a segment before it reaches either limit. Only sealed segments are repaired,
  # archived and deleted.
  max_segment_size: 128MiB
  max_segment_age: 5m
  # Writes through the page cache, which costs more CPU. Use it on a filesystem without O_DIRECT.
  buffered_io: false

# Give every node the same repair, retention and archive settings. See docs/retention.md.
repair:
  # A segment is audited three to six delays after its seal, and one delay after a replica stops.
  audit_delay: 10s
  # The copies on a node that is unreachable for this long are recreated on other nodes.
  unreachable_timeout: 10m
  # Bytes per second that repair copies to this node. With 0, it takes what live streams leave.
  max_rate: 0
  # Bytes per second that are read to find corruption, with a day between passes. 0 disables that.
  scrub_rate: 8MiB

# Permanently deletes the oldest segments of every stream, from the archive too. 0 disables a limit.
retention:
  # Deletes a segment this long after it was sealed, such as 720h.
  max_age: 0s
  # Deletes a segment once this many sealed bytes of its stream follow it.
  max_stream_size: 0

# Uploads sealed segments to an existing bucket of an S3-compatible store.
archive:
  # A URL such as https://s3.eu-west-1.amazonaws.com. Leave every key empty for no archive.
  endpoint: ""
  # If empty, the store is asked for the bucket's region.
  region: ""
  bucket: ""
  # Clusters that share a bucket need different prefixes.
  prefix: ""
  # Has the format of ~/.aws/credentials. If empty, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY apply.
  credentials_file: ""
  # If true, an archived segment has no local copies. If false, it has two.
  survives_site_loss: false
  # If true, a segment has two copies until its upload, not three. Requires survives_site_loss.
  omit_third_copy: false

# Give every node the same broadcasts and webhook settings. See docs/broadcasts.md.
broadcasts:
  # A broadcast ends once it has had no publisher for this long; after direct RTMP or SRT, for at most 2m.
  # Bytes that a spool delivers later are kept, as a new broadcast.
  timeout: 10m

webhook:
  # Receives an event when a broadcast starts, is interrupted, resumes or ends. It must be https, or
  # http with a loopback address. If empty, no events are recorded.
  url: ""
  # One secret per line, each of which signs every request. SIGHUP reloads it.
  secrets_file: webhook-secrets

# Connections between nodes, always with mutual TLS.
peer:
  listen: ":7000"
  ca_file: ca.crt
  certificate_file: node.crt
  key_file: node.key

# Publishers, readers, health checks and metrics.
client:
  # TCP, and UDP for publishers' QUIC unless that port is taken.
  listen: ":7443"
  # Clients need the cluster's ca.crt to verify the default certificate. For browsers and phones,
  # name a certificate from a public CA.
  certificate_file: node.crt
  key_file: node.key
  # Serves HTTP without TLS, as for a proxy on this machine. It requires a loopback listen address.
  plain_http: false
  # The pages that may send cookies with their requests for video, such as ["https://www.example.com"].
  # Every page may send requests without them.
  credential_origins:

# A listener for /metrics, /healthz and /readyz, such as "10.0.0.5:9090". They need no token there.
# With an address here, client.listen no longer serves /metrics, for which it needs a token.
metrics:
  listen: ""
  # Serves HTTP without TLS. Otherwise the listener has the certificate of client.listen.
  plain_http: false

# Encoders that connect without `baton publish`; see docs/encoders.md. An empty address disables
# its listener.
direct:
  # RTMP over TLS with the client certificate, such as ":1936".
  rtmps_listen: ""
  # Plain RTMP, such as ":1935". Tokens and video cross the network unencrypted.
  rtmp_listen: ""
  # SRT over UDP, such as ":8890". Tokens cross the network unencrypted, even with a passphrase.
  srt_listen: ""
  # If not empty, every SRT encoder must encrypt its video with this passphrase.
  srt_passphrase: ""

# For test clusters. Leave both keys empty in production.
debug:
  # Serves /debug/pprof/ without authentication. It must be a loopback address.
  listen: ""
  # Injects the latency, partitions and disk delay in this JSON file. It requires debug.listen.
  conditions_file: ""

# The addresses or prefixes, such as [10.0.0.0/24], of load balancers that may state a client's address.
load_balancers:
  # These must start each client, RTMP and RTMPS connection with a PROXY protocol header, version 1 or 2.
  proxy_protocol:
  # These are HTTP proxies that set X-Forwarded-For.
  forwarded_for:
