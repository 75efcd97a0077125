# Omitting the third copy

## The problem

Three copies send each byte between regions twice: 480 Gbit/s at Covey's peak. With an archive that
survives the loss of a site, the third is deleted minutes later.

## Options

| Option | Verdict |
|---|---|
| Two replicas ([copy-count.md](copy-count.md)) | A takeover that picks a dead second replica waits for a timeout, and so does each roll. |
| The third replica never gets payload | Not built, for the same reason. |
| Feed the third from the owner's disk when the second stalls | Not built. It needs the whole prefix, up to 128 MiB, before it can acknowledge anything. A roll sends only what is uncommitted. |
| Every segment starts on three, and the third gets no more once the other two have acknowledged (`archive.omit_third_copy`) | Built. It costs one round trip of payload per segment, and changes no protocol rule. |

Repair leaves a segment with two copies in two regions alone for 2 minutes, in which it is normally
uploaded. One with a single copy is repaired at once.

## Measurements

[The record of that time](earlier-figures.md#two-copies-until-the-upload) has the final runs. Other work kept
the load average at 100 to 300, on 32 threads.

The first storm gave streams that lost their second copy 619 ms at the median and 763 at most. Silence
is counted in sweeps of 100 ms, so 300 ms of it take up to 500. Two sweeps now suffice if the oldest
chunk is also 300 ms old: 470 to 563 at the median, and 694 to 728 at most. The rest is the age of that
chunk, the roll and the client's round trip.

An undisturbed run of 15 s sent 1.028 bytes between sites per acked byte. The first two runs of 10 minutes
sent 1.100 and 1.276, with no repair at all. The first guess, that the condition for omitting was too
strict, was wrong: the worse run followed its relaxation. The excess between sites was about twice that
on disk, which fits an owner without a copy of its own: a stall makes it roll away from its disk, and it
then sends three copies until the segment is full. It now rolls back once its disk is healthy.
The one run since sent 1.008. It had no reconnect, so it may also have met fewer stalls.

Those two runs also had 8 and 6 reconnects after stalls of the machine, where the run with three copies
had none. Without a third copy, nothing masks a stall of the second.

## The risk

When a site fails, each segment with a copy there has one copy left until repair or the upload: the last
1 to 6 minutes of its streams. At Covey, the loss of one of five regions leaves about 16,000 streams and
1.5 TB that way, and their repair starts 10 s later, in the middle of the storm. One bad block or one more
failed disk in that time loses acked video, which three copies would survive. `baton cluster can-erase`
also refuses a node for longer.

The reverse order is as bad, and the simulator found it: nothing scrubs an open segment, so a chunk that
is silently corrupted there has one copy until the upload, and an outage of that copy makes it unreadable.

## Choice

Three copies stay the default. The option halves the traffic, but it doubles the delay of a stream that
loses a replica, does not hold 700 ms in every run, and leaves no margin for a second fault.
