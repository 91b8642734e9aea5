# An upgrade believed log that a reader of the secret had forged

**Found by** a review of the limits.

**Seen.** A member of `pg_read_all_data` logged a mark under 0.4.0's objects, and the first relay after the upgrade delivered it.

**Cause.** 0.5.0 and earlier left no proof but the secret, so their backlog is taken at its word.

**Fix.** While such log is unread, the relay refuses to start if a role can read the secret, unless the risk is accepted. The other remedy is to drop the slot, which is an announced gap.

That first counted only roles with `LOGIN`, and the test's role was given that, which a reviewer (a model) rejected. Now any role counts, and the test has both.

**Turned down.** Passing over the backlog unasked, which would lose events for every user with an honest analyst. A refusal by `upgrade`, as the backlog grows until the first relay runs.

**Cost.** Such a pipeline needs a decision before its output goes on. `check` has already exited 1 for it.

**What remains.** A role that has lost its membership since it forged. Its messages are byte for byte those of the old triggers, and the catalog keeps no former memberships. So only a stop or a gap at every such upgrade would cover it.

**Test.** `InstallationUpgradeIT.aMarkWithoutAKeyThatAReaderOfTheSecretHasForgedDoesNotCount`. `aMarkWithoutAKeyThatAFormerReaderOfTheSecretHasForgedDoesNotCount` is marked.
