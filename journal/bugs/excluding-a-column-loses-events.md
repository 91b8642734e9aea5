# Excluding a column of a captured table loses events

**Fixed** on PostgreSQL, but for [some cases](edited-exclusions-still-cost-events.md). Found by an outside tester of the operator's tools.

**Seen.** A column was added to `exclude_columns`, and the nodes were restarted in turn. 208 of 1,870 inserts had no event, and with `down` and `up` 285 of 332. The gap was announced, and the rows ended right.

**Cause.** A relay with the new list leaves the column out at once, in its backlog too. The lane learned the narrower shape only from the start mark, which is later in the log. Until then `LaneMerger.row` could not decode the rows, and stopped following.

**Fix.** A row in the journal carries a `Selection`: the name and type of each logged column, and whether it is excluded or once was. If exclusions alone account for the row's layout, `EditedExclusions` treats the column as dropped at that row, and events go on in `early`.
Any other difference is still a gap, as is a column that is withheld for want of a grant.

**Turned down.**
- **Keep the column until the start mark,** as is done when one is let in. Values that were written after the restart would reach Kafka.
- **Send NULL in its place.** Events would state a value that the row never had, and deletes would not match the emitted rows.
- **Have the relay insert an `Altered` before the first such row.** Entries are numbered within their transaction, and a successor resumes by that number. One with another config or another starting point would count differently, and drop or repeat a row.

**Cost.** The journal has a new tag. A table that has or had exclusions takes one more byte for each row, and in each batch 10 bytes and the name for each column, before compression. The time was not measured.
Earlier journals have no selections, and replay as before.

**Tests.** `MovingExclusionsIT.aColumnThatIsNewlyExcludedCostsNoEvent`, `EditedExclusionsIT` and `EditedExclusionsTest`.
