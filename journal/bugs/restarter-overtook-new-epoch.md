# The coordinator overtook an operator's `new-epoch`

**Found by** an independent tester (a model).

**Seen.** With `on_lost_history = "restart"`, `new-epoch --yes` on a running pipeline of 16 shards exited 1, and said to try again.

**Cause.** The command's first write is a halt. The coordinator answered that halt with a run of its own, and of two runs only the later has effect.

**Fix.** It leaves an epoch that has been begun alone, until its binding has stood still for a minute.

**Cost.** A run that is cut short, also the coordinator's own, is made again a minute later than before.

**Test.** `LateCommandsTest.aRestarterOvertakesNoOtherRunUntilThatHasStoodStillForAMinute`.
