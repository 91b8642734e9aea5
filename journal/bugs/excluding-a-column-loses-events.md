# Excluding a column of a captured table loses events

**Open.** Found by an outside tester of the operator's tools.

**Seen.** A column was added to `exclude_columns`, and the nodes were restarted in turn. 208 of 1,870 inserts had no event, and with `down` and `up` 285 of 332. The gap was announced, and the rows ended right.

**Cause.** A relay with the new list leaves the column out at once, in its backlog too. The lane learns the narrower shape only from the start mark, which is later in the log. Until then `LaneMerger.row` cannot decode the rows, and stops following.

**Considered.** Each was traced through the code, and none was built.
- **Keep the column until the start mark,** as is done when one is let in. Values that were written after the restart would reach Kafka.
- **Send NULL in its place.** Events would state a value that the row never had, and deletes would not match the emitted rows.
- **Have the merger work the shape out.** A row has only its layout, a hash over type ids that a shape does not hold.
- **Have the relay insert an `Altered` before the first such row.** Entries are numbered within their transaction, and a successor resumes by that number. One with another config or another starting point would count differently, and drop or repeat a row.
  The log's description of a table also lacks the key and the kinds that a shape needs.

What may work is a new, unnumbered journal entry that names the withheld columns, from which a merger narrows its own shape. That changes the journal's format and the sequencer, and must fit `on_schema_change = "stop"` and kept rows.

**Test.** `MovingExclusionsIT.aColumnThatIsNewlyExcludedCostsNoEvent`, marked as a known issue.
