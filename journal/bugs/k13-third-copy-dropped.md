# K13: a third copy was dropped just after another was corrupted

Found by the simulator (seed 450934599074), and shown on real nodes by an independent tester (a model).

**Symptom.** An archived segment was reduced to two copies, one of which a read had reported corrupt. The loss of the other's
site, with the archive, lost half the stream.

**Cause.** The swap trusted verifications of any age, and the dropped node checked no other copy.

**Fix.** The coordinator audits both copies again before the swap. The dropped node has both read before it deletes its own, and
lists itself again if one is damaged. Any superseded copy is deleted only while two listed ones are complete.

**Tests.** `TestDroppedCopyIsListedAgainIfTheOthersAreDamaged`, and a mutant. The oracle no longer excuses the corruption, so
another site may lose data in that window. It counts the dropped copy while that is on its disk, and checks again at its deletion.
`TestCopyThatIsCorruptedAfterItsVerificationIsRestored` expected one intact copy after the drop, and now expects none to be lost.
The seed passes, but any change of the code changes its trace.

**Cost.** Both remaining copies of an archived segment are read once more.
