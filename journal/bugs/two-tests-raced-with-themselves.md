# Two tests raced with themselves

**Found by** the full test run, on an overloaded machine.

**Seen.** `MovedTablesIT`'s detach met a deadlock. `KafkaGoesBackIT`'s `allow` found no node.

**Cause.** By reading; neither was repeated. The first test's own writer locks the partition and then its parent, and a detach takes them in the other order. The second took a killed node's report for a sign that the new one had joined.

**Fix.** The writer locks the parent first. `allow` waits for the nodes.

**Cost.** None.

**Test.** Those two, with their assertions unchanged.
