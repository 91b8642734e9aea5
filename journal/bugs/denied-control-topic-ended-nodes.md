# A right that was missing for a second ended nodes

**Found by** an outside tester of brokers.

**Seen.** Every node exited within that second.

**Cause.** The control thread let any refusal of its consumer escape. Two other callers of Kafka's client let its own exceptions pass for bugs.

**Fix.** The node keeps polling, logs the reason and gives it in `/healthz`. A node that is denied at its start still exits with the reason.

**Cost.** None.

**Test.** `PassingRefusalsIT`.
