# K783: `config check` accepted a data directory that cannot be created

**Found by** an independent tester (a model). With `data_directory: data` below a read-only /etc/baton, the check passed and the start failed.

**Cause.** A missing directory counted as empty, and nothing tested write access.

**Fix.** On Linux the check calls `faccessat` on the directory or its nearest existing ancestor. A missing /var/lib/baton passes, because
systemd creates it. A trial file was rejected: the check runs as root too, and must write nothing.

**Test.** `TestConfigurationCheckRefusesADataDirectoryThatCannotBeCreated`. **Cost:** the check must run as root or as the node's user.
