# K1434: a missing archive object goes unreported while a site is down (open)

**Found by** the simulator, in seeds 106746 and 106760 at 31140df9.

**Cause,** from the traces and not confirmed by a fix. After the nodes stop, the survivors' agreed deletion policy has `has_archive=false`, and the audit of objects waits for it.

**Test.** None but those seeds.
