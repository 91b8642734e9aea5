# Tests that failed now and then

**Found by** full runs of the tests; a reviewer (a model) read the causes.

**Seen.** `DroppedPartitionsIT`, `StandbyTokenIT` and `KafkaGoesBackIT` each failed once. Only the second one's message was kept, so the other two causes are from reading.

**Cause.** The first counted on 210 tables being buried in one round, though their shards report one by one. The second met a null from `string_agg` when the last hundred transactions had inserted nothing. The third connected just after it had closed the connections that filled the server, whose backends end later, and left its relay unattended while it opened them.

**Fix.** The first drops the table that it asks about in an earlier group. The second takes no rows for an empty list. The third steps the relay while it opens connections, and waits for the backends to end.

**Cost.** `DroppedPartitionsIT` takes about ten seconds longer. No assertion has changed.

**Test.** Those three.
