# After a lost batch, a gap reached back to an old fork

**Found by** the simulator, in one seed of over 100,000.

**Seen.** A restart had cost a gap, and the table was live again. Much later Kafka lost a batch of the journal, and the new gap began where the old one had. So it took in changes that had events.

**Cause.** Each batch of a relay names its fork. A merger passes over that once it has entries of the same run of the source, but it forgot that it had any when it answered the loss.

**Fix.** It remembers that until the next batch counts, unless an earlier owner's records go beyond its own place.

**Cost.** None. No format changes.

**Test.** `LostFailoverTest.aLostBatchDoesNotBringBackTheForkOfItsOwnRun`.
