# The roll call took a dropped table's failure for its successor's

**Found by** an outside tester of the clients.

**Seen.** A failed table was dropped, and made again in a transaction that moved rows into it, while its shard was behind. Exact cuts lacked those rows.

**Cause.** A `failed` report accounted for any table of that name, however old the report was.

**Fix.** Like any other, it accounts only for the relation that it names. A table that failed before it was started names none, and so is `absent`.

**Cost.** While ten such tables exist, `absent` is full, and a subscription that names a retired table gets no exact cut.

**Test.** `RollCallerTest`.
