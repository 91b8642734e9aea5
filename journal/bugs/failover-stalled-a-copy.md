# A copy stood still after a failover that lost no event

**Found by** an outside tester (a model), on PostgreSQL 18 with a synced slot.

**Seen.** The primary died in mid-copy while the standby was 62 MB behind. Changes flowed, but the copy stood still until other writes took the log past its old end. `status` blamed the nodes.

**Cause.** The standby lacked the readers' last marks, and no relay had seen them, so there was no gap and no new generation. Four places waited for the merger to reach such a mark's position:
a finished task, a scan that was ended for lag, a read of many chunks, and a command that waits for the output to catch up. The coordinator's waits end with its session.

| option | verdict |
|---|---|
| Drop all tasks when the merger sees another run of the source | A new merger can pass that change before it hears of a task from the old run, and then adopts it. |
| Tag each task with its run | Runs have no order, so a task of the next run looks like one of the last. |
| Pad the log up to its old end | Nobody who is still alive need know that end. |
| **Write one more mark (chosen)** | A later mark lies higher unless the earlier is gone. It needs no clock and no memory. |

**Fix.** After five seconds of waiting, a planner has a reader write a mark that closes no window (`UndoneMarks`), and a read of many chunks writes one itself. A command starts again when the relay binds another run.

**Cost.** While a merger lags by over five seconds, one mark each five seconds for its shard, and one for each waiting read.

**Test.** `UndoneMarksTest`.
