# K781: a CA rotation silently dropped a certificate

**Found by** an independent tester (a model). `cat new/ca.crt old.crt` put a byte order mark before the second certificate. The first node that reloaded it lost its quorum.

**Cause.** Only a leading mark was removed, and `pem.Decode` skips what it cannot decode. So it did after a missing final line break,
and with UTF-16 appended to UTF-8.

**Fix.** `ReadTextFile` removes every mark, and refuses a file with more PEM headers than blocks.

**Test.** `TestConcatenatedPEMFileLosesNoBlock`. **Cost:** a file with a damaged block beside usable ones must be corrected before an upgrade.
