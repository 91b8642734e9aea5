# A quota on reads ended nodes

**Found by** an outside tester of brokers.

**Seen.** Under `consumer_byte_rate`, every node exited within seconds.

**Cause.** A throttled fetch is answered with no partition, and two places took the first.

**Fix.** Such an answer is waited out. If it lasts, the role starts over and names the quota.

**Cost.** None.

**Test.** `PassingRefusalsIT`.
