# A late batch made a failover's gap begin at 0

**Found by** the simulator (seed 66930 of 63cd7cd5).

**Seen.** The two logs parted at 885, and the shard announced a gap from 0 to 1333.

**Cause.** A relay of the source's run before last had appended batches up to 1205, after the true head at 1333. A relay knows such batches by their lying below the slot, but a promoted standby's slot is further back.
So the new relay passed over too little of the new log, and the merger met that below its cursor with nothing compared.

**Fix.** After a fork, the relay also looks under a batch that is not of the bound run. The seed passes at 63cd7cd5 with this change alone.
We again turned down beginning such a gap at the fork, as the hidden batches may be of a timeline that left earlier.

**Cost.** If the source restarted and then failed over before a relay had written, up to 1,000 batches of each shard are read back.

**Left.** A late batch of the bound run itself can still give such a gap, which is too wide and hides nothing. The oracle allowed that before.

**Test.** `RestoreDetectorTest.afterAFailoverItIsFoundUnderThoseOfAnEarlierRunThoughTheyAreAboveTheSlot`.
