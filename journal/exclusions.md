# Exclusions that come late, or miss

## A column that is excluded after its table was captured
Its values stayed for good in the table's topic and in `early`. `PurgeIT` shows both, in each format, and that
the internal topics lose them by their own trimming. Only a pipeline with a new name was rid of them.

- **Delete the old records when the new copy starts.** A consumer of events that is behind would lose changes,
  and a `debezium` consumer would keep wrong rows, having missed their deletes. The Java client joins no group,
  so nothing says who has read what. Not built.
- **Delete them after a week.** The same loss, at a moment that nobody expects. Topics are promised to keep
  everything. Not built.
- **Leave the column out of `debezium`'s deletes.** A consumer that counts rows, such as Flink, could not match
  them. Each such value is in the topic already, in the record that the delete cancels. Not built.
- **A command, and a note from `check` until it has been run (chosen).** Only the operator knows when all have
  read. `purge` refuses while a consumer group is behind, which is all that it can know.

It goes by the `schemas` topic, and at first by names alone. So it missed the topic of a table's former name, and
records in `early` from before a column was renamed, or of a table whose own topic had been deleted.

A table in a shared topic cannot be purged: Kafka deletes only a partition's beginning, which holds the other
tables' rows.

## A pattern in `source.exclude` that misses
Excluding a partitioned table did nothing, as only its partitions are tables here. So did `public.Cards` for
`public.cards`, and Debezium's lists and regular expressions. The script from `check --sql` then granted those tables.

- **Leave such a table out.** It would silently end the capture of one that a running pipeline has, and a guess
  would decide the output.
- **Fail `check` for a pattern that matches nothing.** `public.tmp_*` rightly matches nothing most of the time.
- **Fail the table before it is first published (chosen).** Nothing is read, the error names both remedies, and
  tables that are captured already go on.

## A misspelt pattern
A typo looks like the name of a table that was dropped, or is yet to come, so nothing can prove it one. But holding a
table back costs a line of config, and letting it out cannot be undone. So a table waits if a pattern matches
nothing at all and is one slip from it. Two slips, digits and short patterns are left out, as they would stop honest
tables: `events_2025` once the excluded `events_2024` is dropped, or `emp_pay` beside `tmp_*`.

## A column that is renamed and excluded at once
`purge` looked for the excluded name in a table's past schemas. `PurgeIT` once found values left in `early` and in
a `debezium` topic after `purge` had exited 0. The run kept no logs. By the code, the nodes had restarted before any
schema had the column's new name, so nothing matched.

Making the test wait for the rename would have left the leak. Schemas give columns by name, so a rename cannot be
told from a drop. So if no schema has an excluded name, every column that the table has lost counts (013fcb2).
The price is that a column which was only dropped, from a table with an exclusion, is listed too.

## Details, as built

### purge

- `--yes` waits until the brokers have saved the deletion, as their crash would undo it before then. That takes 7 s on Tidemark's own broker. On others it takes
  2 s more than `log.flush.start.offset.checkpoint.interval.ms`, which is 60 s by default and if it may not be read, and as a rule at least 32 s. If the records have come back meanwhile, it exits 1.
  It also waits if it finds nothing to delete, as an earlier `purge` may have been interrupted.
