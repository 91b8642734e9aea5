# A denied topic made a new epoch fail

**Found by** an independent tester (a model), who reviewed the [salvage of parked records](new-epoch-discarded-an-ignored-tables-parked-rows.md). No release had it.

**Seen.** An excluded table had parked records, as an ACL denied its topic. `new-epoch` halted every shard, and then failed at each try to read that topic.

**Cause.** The salvage looks for the last record that was delivered, and did not expect a denial.

**Fix.** A denied topic counts as showing nothing, so the backlog begins above the reported `seq`.

**Cost.** If a part of that backlog had been delivered before the denial, it comes again, with the same ids and content.

**Test.** `DeniedSalvageIT`.
