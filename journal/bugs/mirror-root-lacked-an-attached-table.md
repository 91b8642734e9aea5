# A root was exact without a table that had just been attached

**Found by** an independent tester (a model).

**Seen.** One transaction moved rows into a table and attached it, which gave the table a primary key or another topic. The mirror's root added up to 4,950 for 5,000 until the new copy was whole, and was exact at first.

**Cause.** The lane did write a record to `schemas` at that commit. But it described the rows in its topic, and took `parents` from the same old shape.
The client had a second fault of this kind: it ordered a moved table's records as it read them, although its placements can lie in different partitions.

**Fix.** A record takes `parents` from the table as it is now. The client goes by the highest placement that has spoken.

**Cost.** None.

**Test.** `ConsumerFactsTest.anAttachThatBringsANewCopyNamesTheParentsAtItsCommit` and `RootsTest`.
