# A clean stop left a tail, which then expired

**Found by** an outside tester of Kafka faults.

**Seen.** After a stop that outlasted the output's retention, every busy table got a gap and a `truncate`.

**Cause.** A merger that was stopped made no last commit.

**Fix.** It commits its plain batches, and waits up to 0.8 s for that. With transactions, now the default, there are no tails.

**Cost.** A stop takes one commit longer. One inside a large transaction, or while Kafka is slow, still counts as a death.

**Test.** `CleanStopTest`.
