# A bookmark was stuck in a topic that was made again, or deleted

**Found by** an outside tester of the client, as two bugs.

**Seen.** After a lost topic and a `resnapshot`, an old bookmark threw for ever. After a dropped table's topic was deleted, every start ended with Kafka's own exception.

**Cause.** The saved offset was valid in the new topic, but lay beyond the truncate. Asking for the end of a missing topic failed the whole request.

**Fix.** Before it reports a hole, the client reads the partition from its start once. That also serves a Kafka that was restored from a backup, which a topic's id would not show. A missing topic counts as empty.

**First try.** Searching only when the exception was thrown delivered records after later ones of other tables, which the seeded test caught. The search now comes before anything else is delivered,
and what it finds too late stays lost.

**Cost.** A true hole is reported only after the partition has been fetched again.

**Test.** `SeemingLossTest`.
