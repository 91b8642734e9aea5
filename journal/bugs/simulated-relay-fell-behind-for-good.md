# A simulated relay fell behind for good during a repair by page

**Found by** the simulator, in about one seed of 3,000. The fault was the simulator's.

**Seen.** A table did not go live within the two minutes after the last fault. Its shard was 28 s behind, and the gap grew.

**Cause.** Half of the seeds cut transactions into batches of 40 bytes, which is one row. While a table is repaired by page, the relay asks the source for the pages of each batch's rows, and that took 5 ms.
So it journaled 200 changes a second, and the application wrote 300. Those look-ups were 29 of 30 simulated seconds. A node's batches have 512 KB, so there one look-up serves thousands of rows.

**Fix.** In those seeds, once the faults are over, a look-up takes no time. During them it takes as long as before, and can fail. The time to heal, the application and the oracle are unchanged.

**Wrong guesses.** The copy's pacing, which was at its least allowance throughout, and the relay's dealing, which a table of one lane does not have.
