# K950: the timeout ended the stream of an RTMP encoder whose frame was still arriving

**Found by** a tester of [K860](k860-timeout-ends-a-connected-encoder.md)'s fix (a model). With `broadcasts.timeout: 5s`, one message of a direct RTMP encoder
took 46 s, with bytes in every second: 60 of 120 frames were stored, in 2 of 2 runs. All are stored if it takes 20 s, and by 39bfb1f and ac7d09a.

**Cause.** A suspended owner has no open segment, and so no lease. `getReconnectWindow` assumed instead that an encoder without a chunk is disconnected
after 30 s, but each byte of a media message restarts those 30 s.

**Fix.** While its direct encoder stays connected, a suspended owner raises `RenewalCount` of its connection every 20 s, with a conditional takeover.
Each change restarts the 30 s and the timeout, on the coordinator and on every acceptor. An end by timeout is conditional on the record, so it cannot overtake a chosen renewal.
[K861](k861-idle-direct-close-not-recorded.md)'s correction is now conditional on the latest record that the owner has read, so it also follows a renewal or a trim.

| Other option, not built | Flaw |
|---|---|
| Ask the encoder's node before the end | One acceptor without a route to that node, or a short pause at that moment, would end the stream. |
| Count a partial frame as input | It omits the `interrupted` of a stream without video. |

**Tests.** `TestTimeoutSparesADirectEncoderDuringASlowFrame` and the four after it fail without the fix. On real nodes with a timeout of 5 s, a proxy
delivered one byte a second for 75 s: 66 of 150 frames were stored before the fix, and all after it.

**Cost.** One epoch per 20 s of an idle direct encoder, and an optional field in the record, which earlier releases ignore. A close within about 1 s of a renewal
is not recorded, so the status keeps `idle` and the broadcast ends up to 30 s later.
