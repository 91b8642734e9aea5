# `purge` could miss a column that was renamed aside in the stop for an upgrade

**Found by** the developer of [an earlier fix](purge-missed-a-column-renamed-aside.md).

**Seen** only in a unit test: the record of withheld columns had no heirs, which alone lead `purge` to such a column if a gap hides the migration.

**Cause.** The first look after an upgrade recorded none, as every excluded column is new to it.

**Fix.** It records the names in the earlier release's last schema that may have passed to new columns, going by the columns' order and numbers.

**Cost.** 0.4.0 recorded no exclusions, so `id, pan, note` with `pan` always excluded looks the same as `note` renamed to `pan` and added again. After each gap, `check` has a note for such a table and `purge` asks for `resnapshot --fresh`.
`purge` also names the ended topics of its family. That takes an excluded column just before the last captured one, or one place further for each other dropped or excluded column.

**Turned down.** Trusting the source's word that a column was not altered. It says the same when the slot was lost, which is when a gap hides the migration.

**Test.** `UpgradedExclusionsTest.aCapturedColumnThatIsRenamedAsideAndExcludedIsKnownToPurge` and the two cases after it.
