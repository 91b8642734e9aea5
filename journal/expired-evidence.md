# When a retention has deleted the evidence

## The problem, and how we knew

A takeover learns what Kafka has done from the markers in each partition. A retention deletes those. Two pairs of histories then leave the same bytes, and until 0.7.0 a successor took the harmless one for granted.
Each had a test that was marked as a known issue.

| harmless | harmful | what 0.7.0 did in the harmful one |
|---|---|---|
| An idle partition expires, and Kafka restarts. | The partition loses its last commit. An aborted write fills the hole exactly, and Kafka loses [its intent](intents.md) too. | It went on, and a consumer that had read to the end lacked the lost records. |
| A merger dies after its manifest, and the transaction is aborted. | Kafka [tears](torn-commits.md) that commit, and only this partition gets a commit marker. | It sent the records again, though consumers had had them. |

No record in Kafka can tell them apart, as any can be lost or expire. So the table now fails in both histories, and the work was to keep that stop narrow.

## The rules

`Takeover` counts a partition as a hole, and saves that for later owners, in two more cases.

1. Its last commit's marker has expired, and all of these hold:
   - No owner had seen it expire.
   - The checkpoints have had a new leader since their last commit. Otherwise no intent can be lost.
   - The time from that commit to the successor's claim, plus 30 s, reaches the topic's `retention.ms`. Otherwise a write after that commit would still be there.
2. The last transaction has a manifest, no marker shows a commit, and one of its records in this partition has expired.

Both times are brokers' timestamps in `_checkpoints`, so no node's clock counts. The 30 s are a guess at the brokers' skew and the takeover's length. A retention that cannot be read counts as reached.
The second rule needs no clock, as the expired record is itself newer than the last commit.

## Options

None was timed.

| option | why not |
|---|---|
| An expired marker and an election, with no clock | A broker's death ends some mergers. Any table whose last segment expired in those seconds would fail, and among thousands of topics some do. |
| The clock alone, with nothing saved | A long outage would also fail every table that had been empty for weeks, where no record was left to lose. |
| Spare a shard whose last commit says that it stopped in order | A later owner may have come, and its claim is lost with its intent. |
| Ask the transaction's coordinator whether a later owner has come | Its log is in the same Kafka, and forgets an idle id after a week. |
| A write to the source before each transaction | Output would stop whenever the source is down. |
| **The clock, and one saved bit for a partition that has expired whole (chosen)** | `IdleWatch` asks for the starts of idle partitions once a minute. The bit shares a byte with `isReleased`, so old checkpoints need no step. |

## What it costs

Stop the nodes for longer than a table's retention, and restart Kafka meanwhile. The table fails if its last records expired in that time, though nothing was lost. That includes `down` and a late `up` with the embedded broker.
`resnapshot --fresh` mends it. By default no topic has a retention.

Checkpoints of 0.7.0 lack the bit until the first takeover has looked.

## What the first rule does not see

- Records that someone deletes by hand, or under a retention that is raised again before the takeover.
- A partition that is denied to the successor, and expires while that one goes on committing.
- `retention.bytes = 0`. Any larger limit by size leaves the last segment.

Each still takes the lost commit, the exact refill and the lost intent as well.

## A lost report

A late marker can commit a checkpoint whose report was never stored. We planned to make a successor's first report full, and found that it already is: a new `ShardRunner` is overdue for a saved state and a full report.
Gaps are repeated in every full report, so nothing else is lost with one. `LostReportTest` now holds that.

## Checks

`RefilledHoleTest` has each condition of both rules. `PartitionGoesBackIT` plays the first harmful history on a real broker with a real retention, beside two tables that must be spared.
`TornCommitIT` plays the second, with and without a saved offset. The tests of the harmful histories fail when the two rules are taken out. The simulator has neither rule.

One test first passed without its rule. Its owner had skipped the takeover, and so saved no count of elections, which alone made the expiry a hole.
