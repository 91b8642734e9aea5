# A table's second gap hid its first

**Seen.** Old reports are trimmed, and each had only the latest gap. A consumer that was away over two never learnt of the first (`GapsTest`).

| option | verdict |
|---|---|
| One gap that covers all | No new field. But after one gap from 0 every later one would be from 0, and the checker and the simulator would excuse any lost event. |
| A record in `schemas` for each gap | Exact, but one lost slot adds a record for each table to a topic that is never trimmed. |
| **`gap.earlier`, with the oldest joined beyond four (chosen)** | Bounded, and `from` and `to` mean what they did. Joining only widens, so no lost event is ever outside. |

The simulator now demands that a lane's report covers each gap of its last. Gaps that an earlier release had overwritten cannot be brought back.
