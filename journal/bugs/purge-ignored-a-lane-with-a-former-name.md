# `purge` ignored a live partition that withholds an unlisted name

**Found by** an outside tester of the fix for [ended topics](purge-misses-an-ended-topic.md).

**Seen.** The partition `pay_1` was dropped. In one stop, `pay` and an unrelated table got `RENAME pan TO raw; ADD pan` and excluded `raw`, and the other table was renamed too.
`purge pay --yes` exited 0 and `check` had no note, though `pay_1` kept the values and `pay_2` had lived through it all.

**Cause.** `FormerColumns` took no lane with former names for a witness, as its schemas may be those of two tables. A name that is withheld but not listed counts as a former one,
and `pay_2` had [got `pan` from the other table](former-name-withheld-in-another-table.md). So `pay_1` was its own witness.

**Fix.** An ended lane's columns are traced a second time, with witnesses chosen among all lanes that exclude something. The two results are joined, so no suspicion is lifted.
The tester's script now passes: `purge` names `pay_1` and exits 1, and `check` has a note.

**Cost.** The needless exit 1 after a plain `DROP COLUMN`, which the earlier fix brought, can now happen in such a family too.

**Test.** `FormerColumnsTest.aLaneThatWithholdsAnUnlistedNameTellsToo` and `butItLiftsNoSuspicion`.
