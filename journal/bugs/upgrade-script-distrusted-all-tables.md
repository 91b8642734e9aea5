# The script for an upgrade from 0.4.0 cost every table a gap

**Found by** a run of an outside tester's random upgrades. No release had it.

**Seen.** The script warned that Tidemark "could not follow this command". Every table then got a gap and was read again.

**Cause.** The script drops objects of 0.4.0, which fires the new trigger. That called `announce_lost_grants`, which the script made only later. A trigger that fails distrusts all tables.

**Fix.** The script makes that function before the trigger's own.

**Cost.** None.

**Test.** `InstallationUpgradeIT.theScriptKeepsTheSlotAndWhatTheLogHolds`.
