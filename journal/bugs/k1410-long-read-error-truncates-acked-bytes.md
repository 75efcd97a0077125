# K1410: a read error of over 5 minutes sealed a stream without its acked bytes

**Found by** a tester (a model). All nodes restarted while reads of chunk files failed for 330 s. The stream then had 0 of its 1,200,000 acked bytes.

**Cause.** After 5 minutes `FindEnd` returned the short end without an error, and the recovery had a reply from every replica.

**Fix.** The error stays, and gains `ErrPersistentReadError`. The replica then replies with `HasUnreadableEnd`. Such a reply counts
only if fewer than W replicas are lost or sent one, so that a readable copy has every committed byte. Otherwise the fence is repeated.
Below the minimum release 0.5 the replica stays silent, because 0.4 would ignore the flag. Repair still treats those chunks as missing.

The rule only removes quorums. It is in neither the model nor the simulator, whose read errors never time out.

**Test.** `TestUnreadableEndsNeverDecideARecovery`. Three tests of the store required the short end without an error, and now require it with the error.

**Cost.** A recovery that permanent errors on two replicas block needs an operator. During an upgrade from 0.4, so does one that needs
a single such replica. An emptied disk that is not declared lost counts as readable, as in any reply from every replica.
