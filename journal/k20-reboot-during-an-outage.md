# K20: a reboot while a site is down blocks streams

Open. **Found by** the developers ([restart witness](restart-witness.md)); an independent tester (a model) reproduced it. With four of
five sites ready, 0 of 10 streams resumed or could be read for 30 s.

**Cause.** A rebooted node cannot show that its disk was not rolled back (S3, L5). With another replica down, too few replies are authoritative.

**A further route.** A takeover right after a crash can place its segment on the dead node, and rolls away at a later, jittered placement
check. If the successor dies first, the segment is blocked although the first node has rebooted. See [seed sensitivity](seed-sensitivity.md).

**Not tried**, for lack of time: removing the block where the survivors' evidence suffices, or excluding from the placement a node that has
not answered the fence. Nobody has shown that a safe fix is impossible.

**Tests.** `TestKnownIssueUnchosenSegmentSurvivesAnOutageAfterAReboot`, `TestKnownIssueSuccessorDiesBeforeItReplacesARebootedReplica`.
**Workaround.** Restore the site, or declare it lost.

`e2e/knownissues/testdata/record/k20_reboot_with_one_site_down_blocks_streams.py` shows what remains.
