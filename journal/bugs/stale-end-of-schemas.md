# A deposed broker's end of `schemas` could give changes their former columns

**Found by** an outside tester of the clients, by reading the code. A scripted test shows it, and it was not seen on real brokers.

**Cause.** The client reads `schemas` up to the end that a broker names, and a woken former leader names an old one. A table's topic has `seq`s to check such an end against, and `schemas` had nothing.

**Fix.** A report says where the shard's partition of `schemas` ended when its merger took over, and how many records that merger has added. If the client has fewer, it confirms the end as it does a table's, and begins the round again.

**Failed attempt.** Comparing the `layout` of a lane's newest record with its report missed every record that leaves the layout as it was: a `last_report`, or one that changes only the key or `early`. A position in each lane's report was turned down, as several records can share one, and a forgotten lane has no report.

**Cost.** One more field in each report, and a takeover asks for one more partition's end.

**Test.** `SeemingLossTest`, from `aDeposedBrokersEndOfTheSchemasGivesNoChangeItsFormerColumns` to `aDeposedBrokersEndHidesNoForgottenTable`, and `OutputIT.aReportCountsTheSchemasOfItsOwner`.
