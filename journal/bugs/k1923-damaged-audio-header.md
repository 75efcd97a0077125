# K1923: one damaged audio header changed the format of its track

**Found by** a developer (a model), by flipping each bit of a header. MP2 became MP3 for one frame, which would refuse the whole MP4 file as a change of codec. AAC lost its program config element.

**Cause.** The demultiplexer trusted every header, also one that it found in other data after a loss.

**Fix.** `track.confirmHeader` accepts a new format only if the next frame has it too, or if the frame is a whole PES packet.

**Test.** `TestNoDamageToAnAudioHeaderChangesTheFormat`.

**Cost.** A real change at the last frame of a longer PES packet loses that frame.
