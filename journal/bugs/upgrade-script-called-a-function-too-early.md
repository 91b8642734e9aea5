# The set-up script had every table copied again at an upgrade

**Found by** an outside tester of the latest fixes, and a run of random upgrades. No release had it.

**Seen.** A plain upgrade from 0.4.0 gave every table a gap, a `truncate` and a new copy.

**Cause.** The fix for a right that is revoked and dropped in one transaction made `follow()` call a new function, which the script created later. In between, the script drops older objects. That fires the installed trigger, which failed, and so distrusted every table.

**Fix.** The new functions are in `lost_grants.sql`, which runs before `triggers.sql`.

**Cost.** None.

**Test.** `InstallationUpgradeIT.theScriptKeepsTheSlotAndWhatTheLogHolds` showed it, but had not been run with that fix.
