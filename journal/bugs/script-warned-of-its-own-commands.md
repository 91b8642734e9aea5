# The set-up script warned of its own commands at an upgrade

**Found by** an independent tester (a model). No release has it.

**Seen.** Over an earlier release's objects, it said that it could not follow a command, as `vouch_for` did not exist.

**Cause.** The script drops old functions, which fires the triggers. Those had been replaced by then, but a function that they call came later.

**Fix.** That part now comes first.

**Test.** `InstallationUpgradeIT.theOldTriggersFollowTheScriptItself`.
