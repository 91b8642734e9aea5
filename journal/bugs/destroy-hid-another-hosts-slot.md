# `destroy` left out a slot on another host

**Found by** an outside tester of the operator's tools.

**Seen.** With several hosts in `source.url`, `destroy --yes` exited 0 while one of them kept the slot, or exited 1 without naming it.

**Cause.** It trusted a standby's copy to go by itself, which it does not if the standby no longer follows. It passed over a slot in another database of another host. And a failure on the primary, or the lack of one, hid what the other hosts had.

**Fix.** It waits for each copy to go, and names every slot that remains or may remain, beside any other failure.

**Cost.** It waits up to 35 s for a standby's copy. Another pipeline's slot of the same name on a listed host makes it exit 1.

**Test.** `DestroyLeftoversIT`: `aStandbysCopyOfTheSlotIsNamedUntilItIsGone`, `aSlotInAnotherDatabaseOfAnotherHostIsNamedAndKept` and `noOtherFailureHidesAHostsSlot`.
