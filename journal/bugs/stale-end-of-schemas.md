# A deposed broker's end of `schemas` could give changes their former columns

**Found by** an outside tester of the clients, by reading the code. A scripted test shows it, and it was not seen on real brokers.

**Cause.** The client reads `schemas` up to the end that a broker names, and a woken former leader names an old one. A table's topic has `seq`s to check such an end against, and `schemas` had nothing.

**Fix.** Its records have the `layout` that reports have. If a lane's newest record has another than its report, the client confirms the end as it does a table's, once for each layout.

**Cost.** One more field. A subscription's first round takes three seconds longer while one of its tables was last described by a release before 0.5.0.

**Left.** A missed record that leaves the layout as it was goes unnoticed in that round: a `last_report`, or one that changes only the key or `early`.

**Test.** `SeemingLossTest`. Its `norDoesItGiveAnEarlyChangeItsFormerColumns` shows the case of `early`, and is a known issue.
