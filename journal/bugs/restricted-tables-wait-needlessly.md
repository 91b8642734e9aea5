# Restricted tables wait needlessly in a later epoch

**Found by** the simulator's narrower `ArrivalOracle`, in seeds 20521, 64303, 89059, 95191 and 97399 of 2e519acf. **It is open in part.**

**Seen.** A new table waited for `allow`, so its first changes had no events. Each had an announced gap, and no row was wrong.

**Cause.** There are three.

| seeds | cause |
|---|---|
| 64303, 95191, 97399 | The source crashed before the pipeline's first entry, so the relay began another epoch. A sight of a table [vouches for nothing there](tables-with-no-gate-went-by-names.md), so the first tables waited, and new ones with them. |
| 89059 | A table was made under a name for which an earlier epoch had left a gate. `GateRules.first` adopts that gate, also where the log shows the table's birth. |
| 20521 | A lost journal had shut the gates, and a table was made before they were open again. That is the listed limit of a table that appears in a gap. |

**Fix,** of the first. Sights outlast an epoch that a relay begins in place of a first start's, on the same database and with no halt or base. They are then worth as much as those from before any binding.
The leaks came from trusting a sight after `new-epoch`, which still voids them. A birth could overrule a former gate, but a restore from a dump shows births too, and has the old values. We did not try that, as a mistake would be a leak.

The oracle excused such a wait after any loss in 0.6.0, and then only after an expiry or a failed trigger. It now also does after a lost journal, and after `new-epoch` while its own or another gate is shut or another waits. A first form excused every wait in a later epoch. A review rejected that, as it hid the second cause, for which a seed can fail.
In seed 70099 an expired log had shut the gates, and two tables swapped names before the coordinator had opened them. Their gaps were announced, and the oracle allows that too.

**Test.** `NeedlessWaitsTest` has the first two. `aFirstTableOutlastsARestartOfTheSource` and `aFirstTablesSecretStaysOutUnderAnotherNameAfterARestartOfTheSource` failed without the fix, and the second cause is marked.
