# A test's watch did not see the nodes after three brokers had died in turn (open)

**Found by** the long fault suite, in which it was the one failure of 46. It has been seen once, and was not run again.

**Seen.** On the store, after each broker had been killed and the nodes were being restarted in turn, the test gave up waiting for the third node to join. That node's log shows that it had joined within
four seconds, and a new `status` listed exactly the three nodes, with every table live.

**Cause.** Not traced. Only the test's long-lived `ClusterWatch` was wrong, so the fault may lie in its consumer, in the terms that it compares, or in the rig. The status page uses the same class.

**Test.** `OutagesIT.survivesTheDeathOfEachOfThreeBrokers`, under `-Plong`. It is not marked as a known issue, as it does not fail every time: its PostgreSQL case passed in the same run.
