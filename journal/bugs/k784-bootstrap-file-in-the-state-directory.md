# K784: the systemd unit hid the bootstrap file

**Found by** an independent tester (a model). With `data_directory: /var/lib/baton/disk1`, a new cluster did not form.

**Cause.** The unit moves the file to /var/lib/baton. The node looked only beside its initial map and in its data directory.

**Fix.** It also looks in `$STATE_DIRECTORY`, which systemd sets. Searching the data directory's parents was rejected, since nodes may share one.
The tester's script emulates the unit, so its copy now sets that variable. No real systemd was run.

**Test.** `TestBootstrapFileInTheStateDirectoryIsUsedOnce`. **Cost:** none.
