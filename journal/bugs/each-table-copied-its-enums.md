# Ordinary enums in 1,000 partitions ended a node of 256 MB at every start

**Found by** an independent tester (a model).

**Seen.** Each partition had columns of three enums with 1,028 labels in all. The node died three times with under 200 tables live. With a larger heap it held 218 MB.

**Cause.** Each role had its own copy of every label for every table. The coordinator also asked for 500 tables' labels in one query, and logged them in one transaction, in marks of 2 MB that every shard holds at once.

**Fix.** Equal lists of labels, and equal labels, share one instance. A query asks for 50 tables, a transaction logs about 50,000 labels, and a mark of several tables has at most 256 KiB. The same node now holds 50 MB.

**Cost.** A round of 500 tables' fingerprints takes ten queries. Checkpoints and the journal still have each table's labels, so they grow with tables times labels.

**Test.** `SharedLabelsTest`.
