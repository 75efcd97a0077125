# K811: the nesting limit of RTMP commands skipped their first value

**Found by** an independent tester (a model). Its probes took 271 MiB without a credential.

**Cause.** K155's limit counts the markers after the name. If the first value was an array, its count was read as the name's length,
and up to 16 KiB were decoded as the header.

**Fix.** A command that does not start with a string is ignored without decoding. It had no name before either.

**Test.** `TestNestedValueInPlaceOfACommandNameIsNotDecoded`. **Cost:** none.
