# A lowered limit on the journal stopped a shard for good

**Found by** an outside tester of Kafka's side.

**Seen.** With `max.message.bytes` at 1 MiB on the pipeline's topics, one row of 3 MB made the relay start over for ever. The other tables stood still as `live`.

**Cause.** The relay was told the limit that a new topic would get, not the one that the journal has.

**Fix.** Once the journal has refused a batch as too large, that process's next relay asks Kafka for the true limit. The change then costs only its own table a gap.
Asking before any refusal would make a gap of changes that compress to less than the limit. A node also fits its chunks to the true limit of `_staging` as it starts.
Below 768 KiB an ordinary batch has no room, so the relay still waits there, and `status` names the remedy.

**Cost.** Two more requests at a node's start.

**Test.** `SizeLimitsIT`.
