# A `new-epoch` that was cut short forgot a renamed table's deletes

**Found by** the simulator, in seed 111061 of a02a452b.

**Seen.** Under `on_drop = "ignore"`, a `debezium` partition was renamed in a lost history, so its lanes owed their deletes. Before they were sent, another history was lost.
That `new-epoch` failed after it had started some shards blank, and was run again. One lane's rows then stayed in the sink, under no live table.

**Cause.** A blank shard's report had only the lanes that get a last report for consumers, and a lane with nothing but a debt gets none.
So the second run knew neither the debt nor its table's id, and took the missing name for a drop that was to be ignored. Checkpoints that are lost before the next report would do the same.

**Fix.** The blank report repeats such a lane's report, as it already kept a doubt. A second run then sees what the first saw.
The catalog also has the debt, in its tombstone, but not the table's id, and it may be lost too. So we did not go by that.

**Test.** `BlankShardTest.aShardThatBeginsAgainStillReportsADebtFromAnEarlierLoss` failed without the fix, and the seed passes with it.
