# K72: a running publisher never reconnected after a CA rotation

**Found by:** an independent tester (a model).

**Symptom:** After the runbook's three steps and a node restart, every reconnect failed with "certificate signed by
unknown authority".

**Cause:** `--ca-file` was read once.

**Fix:** `Config.GetTLS` is called for each handshake. Every client command reads the file there, and keeps the last
valid content while it is being replaced.

**Tests:** `TestLivePublisherWaitsForATrustedCertificate`.

**Cost:** One file read per TLS handshake.
