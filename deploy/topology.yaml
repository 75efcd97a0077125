# An input for `baton init`. A cluster needs three sites, and tolerates more faults with five.

# Optional: DNS names that resolve to many nodes. Every node's certificate lists them.
client_hostnames: [ingest.example.com]

# name:   SITE/ID. A site is a city or data center.
# region: sites that can fail together. It defaults to the site.
# host:   stands for peer_address HOST:7000 and client_url https://HOST:7443.
nodes:
  - {name: ams/1, region: west, host: 192.0.2.11}
  - {name: ams/2, region: west, host: 192.0.2.12}
  - {name: mil/1, region: central, host: 192.0.2.21}
  - {name: sto/1, region: north, host: 192.0.2.31}
  - {name: mad/1, region: south, host: 192.0.2.41}
  - name: ist/1
    region: east
    peer_address: 192.0.2.51:7000
    client_url: https://ist1.example.com
