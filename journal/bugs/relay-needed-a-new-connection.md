# The relay ended when PostgreSQL had no free connection

**Found by** an outside tester of the fixes.

**How it showed.** The application held all of `max_connections`, and an excluded column was renamed, or its table got a partition. The relay ended and could not open again, so every table stalled until a connection was free. Nothing was lost.

**Cause.** Since [an earlier fix](lost-kafka-lost-the-exclusions.md), the relay stores the catalog's reach over a new connection before it confirms. A refusal ended the relay, though only the confirmation depends on it.

**Fix.** If the source has no free connection, the relay goes on without confirming. It asks again about twice a second, and does not wait for a place. The first round after the reach is stored confirms all that came before.

**Turned down.** Going on after any failure. A server that does not answer would hold the relay for seconds at each try, and a failover would be noticed late. So other refusals, such as of a changed password, still end the relay.

**Cost.** The source keeps its log from that change on until a connection is free. If `source.url` also lists a host that is silent, each try holds the relay until that one times out, so tries are spaced to take under a tenth of its time.

**First try.** A node takes its relay's confirmations as proof that it reaches the source. Without them it was soon taken for cut off, and the relay moved to a node that got no connection either. Now a confirmation that is put off counts too.

**Test.** `KafkaGoesBackIT.aRelayThatGetsNoConnectionForItsProofGoesOnWithoutConfirming` and `GatesTest.aRelayThatPutsOffItsConfirmationStillReachesTheSource`.
