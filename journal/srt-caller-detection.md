# libsrt 1.4.1 was taken for gosrt

**Problem.** The listener tells a libsrt caller to keep every packet ([K9](bugs/k09-srt-recovery.md)). gosrt refuses such a listener, and was recognized by its
version, `0x010401`. libsrt 1.4.1 reports that too, and so dropped packets: 540 of 600 frames were stored across a 3 s outage.

| Option | Result |
|---|---|
| One reply for all callers | Impossible. gosrt's `dial.go` fails without `TLPKTDROP` and `PERIODICNAK`, and libsrt's `processSrtMsg_HSRSP` drops packets with the first. |
| Reply without the flags, and set them when the caller retries | gosrt does not retry. |
| The flags of the request | Chosen. libsrt 1.4.1 adds `SRT_OPT_FILTERCAP` to every handshake (`SrtVersionCapabilities`), and gosrt only with a packet filter. |

**Test.** `TestLibsrtWithTheVersionOfGosrtLosesNothingInAnOutage` lost 189 packets before, and none now.

**Cost.** A gosrt caller that asks for FEC, which Baton does not support, now fails its handshake.
