# A table that `EXPLAIN ANALYZE` made could go without a trace

**Found by** an independent tester (a model), by reading.

**Seen.** If it was dropped before a node had listed it, its changes had neither events nor a gap.

**Cause.** PostgreSQL fires no event trigger for `EXPLAIN ANALYZE CREATE TABLE AS`.

**Fix.** A drop or a rename of a selected table with the default identity logs its name. The relay gives that name a lane, which announces a gap.

**Cost.** Dropping such a table makes the relay write to the catalog.

**Still open.** It has no events until the set-up script has run. The name is not logged while another transaction has refreshed Tidemark's views, as the drop would be refused.

**Test.** `ArrivalsIT.aTableThatExplainMakesIsAnnounced`.
