# A topic that was used again had its tail at offset zero

**Found by** an outside tester of Kafka faults.

**Seen.** A takeover read the whole topic while its shard stood still. If old records had expired, the table's first events were lost to a gap.

**Cause.** An owner named a topic that was new to it with offset 0.

**Fix.** It names it with its end. A successor also starts at the end of a topic that no commit has named. With transactions, now the default, there are no tails.

**Cost.** Three small requests for each new topic.

**Test.** `TailsIT`.
