# K136: the documents contradicted each other

**Found by** a model that listed every promise. In most of the 14 pairs, a summary omitted a condition that another page gave.

| Subject | What holds |
|---|---|
| Refused resumes | Measured load refuses none. The limits on connections and streams do, since memory and descriptors are finite. |
| A reboot while a site is down | It blocks shared open segments at any site count, and shards below five sites. |
| A process restart | It blocks nothing with a witness. Without one it cannot be told from a reboot. |
| Regions of a sealed segment | Three: `planRegionSpread` restores them. The count and the simulator wait for two. |
| Deletion on full disks | It works, from a reserve that only other programs can take. |
| Freed space | Within a minute, except for space that retained chunks share. |
| URLs of removed segments | They fail within 10 s. Their lifetime is now [limited](k27-segment-urls.md). |
| An incomplete count | Never 0: unknown, or a lower bound. |
| The agent | It loses nothing that it has received and that fits its buffer. See also [K9](k09-srt-recovery.md). |
| `baton bench` | It fails on the promises about data, and reports the times, which depend on its host. |
| Two alerts | Their summaries name every cause. |
| Clocks; following a missing stream | One site's clock may be [wrong](k201-token-expiry-clock.md). The API refuses, and the Go client retries. |
| Standby connections | They get no heartbeat, and each `Watch` restarts the 10 s. |
| A damaged spool | It fails a run only if the cluster lacks those chunks. |
