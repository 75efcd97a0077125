# Diagnostics never block

**Problem.** With a full stderr pipe, the agent and a node committed nothing for a new encoder, while `/readyz` stayed 200.
Both log on the goroutine that accepts it, and a node also logs inside its event loop.

**Choice.** Every command writes to one queue in front of standard error, and so does the `log` package. Moving the two
known calls would have left every other one. `O_NONBLOCK` on the descriptor would apply to the shell that shares it, and
tears lines. A short wait before queueing still stalls the event loop behind a reader that is merely slow.

**Cost.** A SIGKILL or a panic loses the lines that are still queued. Beyond 4 MiB, lines are dropped until the queue
is empty, and one line reports their count. A panic's own trace is written directly.
