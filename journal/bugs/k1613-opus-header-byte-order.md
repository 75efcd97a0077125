# K1613: the Opus header of RTMP was big-endian

**Found by** a tester (a model). A copy to Ogg had an input sample rate of 2,159,738,880, and GStreamer refused it.

**Cause.** mediacommon's `IDHeader.Marshal` uses the wrong byte order.

**Fix.** `demux.Format.EncodeRecord` writes it.

**Test.** `TestOpusHeaderIsLittleEndian`.

**Cost.** None.
