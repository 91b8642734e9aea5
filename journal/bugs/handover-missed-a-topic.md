# The handover's sink missed a table in silence

**Found by** an independent tester (a model), with Debezium's JDBC sink.

**Seen.** Beside a table `orders_events`, the events of `orders` went to `….orders.events-4f453aa8`. The manual's pattern did not match that, so the sink's `orders` stood still with no error.

**Cause.** Kafka confuses dots and underscores, so the later of two such names gets a suffix. If that is the neighbour's own topic, the suffix stands before `.events`, and the sink made a table with the suffix in its name.

**Fix.** Both patterns allow for a suffix in either place. Not reserving the own topic of a table with `copy = false` would have spared this suffix, but given one to that table when it is copied later.

**Test.** `HandoverPatternsTest`, on the manual's text.
