# A journal write that lands after the source has restarted

## The problem
The outside check crashed the source while a broker was frozen. One shard announced a gap of four seconds and repaired
its tables, although the source had lost nothing.

A restarted source may have been restored, so a new relay reads each shard's last batch and checks that the source still
has that transaction. But Kafka shows a batch only once every replica in sync has it. With a follower frozen, the old
relay's last writes lay unseen in the leader's log, and appeared after the new relay had looked. The merger then held
entries that nobody had compared, and its only safe answer was a gap. We had taken this for a race of milliseconds. It is
open for as long as Kafka takes to give a broker up.

## Options
None was timed, as the cost is a few bytes in each batch.

| | |
|---|---|
| The relay writes an empty batch to each shard, and compares what lies before it | It flushes what the leader holds, but not what a frozen relay sends when it wakes. |
| Mergers drop the batches of an earlier run of the source | Runs have ids, not an order. A wrong guess would drop the living relay's batches for good. |
| Ask the broker for the log's end, as a replica would | Hosted brokers need not answer that, and it has the first option's hole. |
| The merger compares (chosen) | Each batch names the last transaction that its relay gave the shard before it, and the merger saves the last one that it took. |

If both name the same transaction at the merger's cursor, the two logs are the same up to there, and neither has anything more
for that shard. That holds whichever relay's batch comes last. If they differ, the gap is real and is announced as before.
`SequencerTest` has both kinds of case. Journal batches became version 3 for this.
