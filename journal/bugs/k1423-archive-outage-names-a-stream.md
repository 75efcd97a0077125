# K1423: an outage of the archive made `declare-lost` name an intact stream

**Found by** a tester (a model), who read the runbook. The command exited with 1, and named an archived stream as having no complete copy. An operator who deleted it lost it.

**Cause.** A repair copy took every failure of a source for "no source has the next chunk".

**Fix.** The target of the copy asks the archive again. The copy counts as stalled only if the object is missing, or the chunk is missing or corrupt. Otherwise repair retries, and the command waits.

**Test.** `TestOutageOfTheArchiveNamesNoStream`, which replaces the case "unavailable store" of `TestSegmentThatTheArchiveDoesNotReturnIsNamedAndSalvaged`.
**Cost.** Two requests for each failed copy. An object that S3 returns truncated looks like an interrupted transfer, so the command waits for it too.
