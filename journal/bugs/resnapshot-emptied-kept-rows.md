# A `resnapshot` emptied a kept table whose drop was lost

**Found by** the simulator, once it ran with `on_drop = "keep"`.

**Seen.** Kafka lost the journal with a table's drop. A `resnapshot` came before the table was retired, and its rows got a `truncate` that no copy followed.

**Cause.** The request sent the `truncate` that the lane had put off, though only a start shows that the table still exists.

**Fix.** Under `"keep"`, that `truncate` waits for the start. `resnapshot --fresh` still sends it at once.

**Cost.** None.

**Test.** `KeptRowsTest.aResnapshotOfATableWhoseDropWasLostKeepsTheRows`.
