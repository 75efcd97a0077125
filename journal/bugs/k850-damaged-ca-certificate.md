# K850: a damaged CA certificate was skipped

**Found by** an independent tester (a model), as other instances of [K781](k781-skipped-pem-blocks.md). With a missing base64 line, a missing
first line or a leading space, step 1 of a CA rotation passed. The first node of step 2 was then cut off. 39bfb1f does the same.

**Cause.** K781 checks only the PEM framing. The standard library also skips a block that is no valid certificate.

**Fix.** `baton init` and a node require one parsed certificate for each `END CERTIFICATE` line of the peer CA file. A client's `--ca-file`
is not checked so: it may be a system bundle with certificates that Go does not parse, and a failure affects only that client.

**Test.** `TestDamagedCertificateInTheCAFileIsRefused`. **Cost:** a node that ran with such a file does not start until it is corrected.
