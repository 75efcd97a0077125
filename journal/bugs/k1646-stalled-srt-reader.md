# K1646: a stalled SRT reader stayed connected

**Found by** a tester (a model). An ffmpeg whose output was blocked held its slot after 55 s, and after the deletion.

**Cause.** `sender.handleReplies` reset its timeout at any packet, and libsrt kept sending keepalives.

**Fix.** The connection also ends once no packet has been acknowledged for 10 s while one is outstanding. That applies to the targets of `baton forward` too.

**Test.** `TestReaderThatAcceptsNothingIsDisconnected`.

**Cost.** None.
