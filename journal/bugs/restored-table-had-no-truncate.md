# A dropped table that a restore brought back had no truncate

**Found by** an outside tester of restores.

**Seen.** Its `pos` fell at a plain `read`.

**Cause.** Its lane had been forgotten, so the new epoch never reached it, and a tombstone held only seqs.

**Fix.** A tombstone has the epoch of its last report. A table that goes on from one of another history begins with a `truncate`. Those of 0.4.0 count as of the first epoch.

**Cost.** A new field in tombstones, and one needless `truncate` of an empty topic where an old one is of a later epoch.

**Test.** `OtherHistoryTest`.
