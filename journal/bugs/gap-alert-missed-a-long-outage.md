# `TidemarkGap` stayed quiet after a long outage

**Found by** an outside tester of the operator's tools.

**Seen.** After 40 minutes with no node, a real gap fired no alert.

**Cause.** The rule compared with the sample of exactly 30 minutes before, and there was none.

**Fix.** It takes the last sample before then, within 15 days, or else the lowest since.

It still misses a gap that ends below an earlier one, as can happen after a restore.

**Cost.** A subquery over 15 days of one series for each pipeline.

**Test.** `AlertsIT`, on `promtool`.
