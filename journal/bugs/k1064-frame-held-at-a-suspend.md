# K1064: the agent dates the last frame before a suspend after it

**Found by** an independent tester (a model): 5 of 600 clips by time lacked their last frame. In a grid of three kinds of publisher and pause,
only a SIGSTOP of the agent showed it. A clip that ends inside the pause lacks one frame, and one that starts there has it. No byte is lost.

**Cause.** The chunker holds a frame until the next one or for 200 ms, so that it shares a chunk with the audio that follows. The client dates
a chunk when it gets it. `baton publish` flushes a pipe after each read, and is not affected.

**Considered, not built.** A flush after each RTMP frame gives audio its own chunks, which about doubles their number, and does not cover SRT. Passing
the time of receipt needs a new parameter in the public client, on its clock that counts a suspend. Neither helps the frames that are inside the encoder
at a real suspend, which look the same.

**Closed** as part of [the definition](../chunk-times.md): the time is that of the write to the publisher, and docs/http-api.md names this case. The behavior is unchanged.
