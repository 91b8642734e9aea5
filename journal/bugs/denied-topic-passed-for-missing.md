# A denied topic passed for a missing one

**Found by** an outside tester of the operator's tools.

**Seen.** With no right on a table's topic, `destroy --yes` deleted the catalog, left the rows and exited 0. A search of the code then found that `tail` left out such a partition of a table, and that `check` was silent about a denied internal topic.

**Cause.** Looking up topics left out the denied ones, as Kafka's own list does.

**Fix.** The look-up fails and names the topic. That also covers `purge`, the test for a lost catalog and the reading back of output. Only the periodic reviews and `check` pass over a denied topic, and `check` reports it. A topic whose settings cannot be read is no longer adopted as if they were right.

**Cost.** `destroy` deletes no topic until it may see all that the pipeline has taken. One that was denied from the start does not hold it up.

**Test.** `DeniedTopicsIT`, for `destroy`, `tail` and `check`.
