# A column that was widened during an upgrade from 0.3.0 had its table copied again

**Found by** an outside tester of the operator's tools.

**Seen.** A `varchar` got a higher limit while the nodes were stopped for the upgrade. Its table got a `truncate` and a new copy. From 0.4.0 it did not.

**Cause.** A fingerprint of 0.3.0 has only a hash that includes the limit. So the first new one seemed to show a change that the log had not announced.

**Fix.** When the log announces a new limit for such a column, the next fingerprint may have another hash for it. A rewrite still shows in the table's file.

**Cost.** None. If the change lies in a gap, nothing announces it, and the table is still copied.

**Test.** `EarlierFingerprintTest`.
