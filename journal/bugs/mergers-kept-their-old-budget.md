# Mergers kept their old share of the heap after shards was raised

**Found by** a review of the journal. It was not run on real processes.

**Cause.** A merger got its budget as it started, so the old shards still had a quarter of the heap between them, and the new ones nearly another.

**Fix.** It gets its budget before each step, and spills the excess at once. To start the mergers again would have paused every table.

**Test.** `SpillManagerTest`.
