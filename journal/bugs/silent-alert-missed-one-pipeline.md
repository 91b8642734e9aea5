# `TidemarkSilent` missed one of two pipelines

**Found by** an outside tester of the operator's tools.

**Seen.** With two pipelines in the job, one lost its last node and nobody was paged.

**Cause.** `absent()` was asked of the whole job.

**Fix.** It fires for each pipeline that had a node in the last 15 days, and has no coordinator now.

**Cost.** A destroyed pipeline needs a silence for that long.

**Test.** `AlertsIT`.
