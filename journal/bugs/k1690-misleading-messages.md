# K1690: six messages misled

**Found by** a tester (a model). Each passed on the error of a lower layer, or named one of several causes.

| Mistake or event | The message now | Test |
|---|---|---|
| The link is down | Says so once, after about 3.5 s, and recommends no bitrate | `TestUplinkThatDeliversNothingIsReportedOnceAsDown` |
| `http://` for a node with TLS | Names `https://` | `TestErrorsNameTheirRemedy` |
| An unknown CA | Names `--ca-file` | The same |
| `7d` in any duration flag | Names the units | The same |
| A clip of a time without video | Says that the range has no bytes; a raw read warns | `TestReadOfATimeWithoutMediaSaysSo` |
| Full disks | Counts the reachable nodes whose disks are full or have failed | `TestOnlyReachableNodesCountAsUnwritableDisks` |

**Cost.** None.
