# Losing the catalog and `progress` stopped the pipeline

**Found by** a review of the manual's limits.

**Seen.** The nodes asked for a new name, though the checkpoints still knew every table.

**Cause.** Only the journal and the reports were searched for placements, and no merger can report without the catalog.

**Fix.** A shard with no full report gives its tables from its checkpoint.

**Cost.** The rebuilding may wait for an open transaction to time out. If the checkpoints are lost as well, the pipeline still stops: `schemas` lacks some of a placement.

**Test.** `WentBackIT`.
