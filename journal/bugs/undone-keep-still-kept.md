# A table that was dropped just after `"keep"` was undone kept its rows

**Found by** an outside tester of the fixes.

**Seen.** `on_drop` went from `"keep"` back to `"delete"`, and the table was dropped before its next start. Its rows stayed downstream.

**Cause.** [An earlier fix](drop-just-after-keep-was-set.md) let the config overrule a lane's last start in one direction only.

**Fix.** The config now gives one of three answers for a table that is gone: keep, delete, or as its last start said. The relay writes the first two into the drop's entry.
The coordinator goes by the same answer when it retires the table, or starts a namesake.

**Still open.** A parent's `"delete"` does not count. A partition that was detached keeps its `"keep"`, and PostgreSQL does not say whose partition a dropped table was.
Going by its first parents would empty such a table, however long ago it left them. Noting each detach in a start mark would cost a repair just before most drops.

The rows also stay if a restore or a loss in Kafka comes between the table's last start and its drop, as that lane does not trust the coordinator's reason for emptying it.

**Cost.** A drop's entry in the journal has one more field, which is absent unless a section says `"delete"` for the table.

**Test.** `KeptRowsIT`, `KeptRowsTest.soDoesOneWhoseKeepHasBeenUndone`, `TableReconcilerTest.aTableThatIsGoneObeysADeleteThatNoStartHasBrought` and `soDoesOneThatIsReplaced`.
`OnDropTest.itTakesItsParentsDelete` shows what is open.
