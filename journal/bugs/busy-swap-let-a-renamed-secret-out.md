# A swap that met a lock let a renamed secret out

**Found by** an independent tester (a model), attacking the fix for tables that have no gate.

**Seen.** A table whose excluded column had been renamed was swapped in from an excluded schema, while another session analyzed it. It went live with all 50 values.

**Cause.** The relay holds such a table back if it arrives as renamed. A trigger that gives up announces it as late instead.

**Fix.** The trigger then says separately that the table may have been left out before.

**Test.** `UnlockedArrivalsIT.aSwapThatMeetsALockLetsNoRenamedSecretOut`.
