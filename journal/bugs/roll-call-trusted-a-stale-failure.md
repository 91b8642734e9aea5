# The roll call took a dropped table's failure for its successor's

**Found by** an outside tester of the clients.

**Seen.** A failed table was dropped, and made again in a transaction that moved rows into it, while its shard was behind. Exact cuts lacked those rows.

**Cause.** A `failed` report accounted for any table of that name, however old the report was.

**Fix.** Like any other, it accounts only for the relation that it names.

**Cost.** At first, tables that failed before their start [filled the roll call](failed-tables-fill-the-roll-call.md).

**Test.** `RollCallerTest`.
