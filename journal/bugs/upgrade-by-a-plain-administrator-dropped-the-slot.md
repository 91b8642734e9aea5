# An upgrade by an administrator who is no superuser dropped the slot

**Found by** an independent tester (a model).

**Seen.** The script left some triggers to a superuser. Once they were made, the first relay took them for tampering, and the changes of the stop had no events. It was seen from 0.4.0, and this release's new triggers would have brought it to 0.6.0.

**Cause.** The script accepted the new guard only in its own transaction, when it was still incomplete.

**Fix.** The script accepts the hash of the parts that are there. What it prints for the superuser is one `DO` block, which accepts the whole guard if that hash still holds.

**Cost.** The block must be run whole. The tester's script ran only its lines that begin with `DROP`, `CREATE` or `ALTER`.

**Test.** `InstallationUpgradeIT.triggersThatAreLeftToASuperuserCostNoGap`.
