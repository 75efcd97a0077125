# K26: five observations that were never traced (open)

**Found by** models, each once, in earlier runs. None was reproduced or traced since, and none lost data or gave a wrong answer.

| Observation | What one machine can show | What it cannot |
|---|---|---|
| `no_quorum` before any fault, at a load average of 160 (promise-check.md) | The simulator has no such refusal without a fault. | Whether the host had stalled the acceptors, which to a node is a pause. |
| A refusal after 2.7 s, at a load average of 200 (independent-review.md) | The limit of 2 s in simulated time. | A limit on the real clock while six threads wait for each core. |
| 101 `lease_lost` in one storm (handoff-traces.md) | All groups were 1 s late in that run, which fits one stall of the host. | The storm without that common cause: all nodes share its CPUs. |
| A transport stress test timed out (transport.md) | Every process failed at the same moment, which again fits a stall. [K25](k25-handshake-gap.md) could also stop a link. | Which of them it was. |
| RSS rose by 1 MB a minute (memory.md) | Two bounded causes: stripes and pooled buffers. | A soak of several hours would settle it, and needs no second machine, but was not run. |

No test shows them, since no trigger is known.

An independent tester (a model) saw one resume that raced with an `end` get `unavailable` after 1.9 s, with no fault, at 511033d.
It resembles K25. 4,896 further races did not repeat it.
