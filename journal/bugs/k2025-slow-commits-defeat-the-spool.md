# K2025: a node that committed slowly lost direct input at a restart

**Found by** a tester (a model). Behind a congested peer link, a node ran past its `drain_timeout` until systemd's 30 s, and 191 of 405 received frames were stored. A node that was cut off lost none.

**Cause.** A direct session spools once its connection closes. A drain leaves those connections open, and the cleanup that closes them ran after the listener had waited for its sessions.

**Fix.** The end of the drain closes them. The node then exits after 15.2 s, and commits every frame after its restart.

**Test.** `TestStoppingNodeSpoolsTheDirectInputThatCommitsSlowly`. **Cost.** That input waits for the restart, where it could have been committed after the timeout.
