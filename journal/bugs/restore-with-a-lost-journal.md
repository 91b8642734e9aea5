# A restore went unnoticed if the journal was lost too

**Found by** the simulator, and shown on real processes by an outside tester of histories.

**Seen.** The shard stayed `live` with the old rows, far ahead of the source's log.

**Cause.** An empty journal has nothing to compare, so the epoch stayed, and the merger dropped every batch as a repeat.

**Fix.** The binding names the run of the source that was last compared. If a shard has no batch and the run is another, the epoch rises.

**Cost.** If one shard's journal is lost while the source restarts, all tables are copied again.

**Test.** `RestoreDetectorTest`.
