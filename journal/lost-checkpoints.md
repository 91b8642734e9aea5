# Losing checkpoints and journal together

## The problem
A shard without checkpoints truncates its tables, at a position beyond the journal's end. With the journal
gone too, it had only its last progress report, and a report can be 200 ms behind the output. A new relay
sends that stretch again, so the truncate came at a `pos` that records had passed. The gap also began at 0:
the source's run was unknown, which passed for a restart that no relay had compared.

The [outside check](outside-check.md) found both.

## Options
- *Take the first batch of the new journal.* It starts where the source was last told to forget, which is
  below the output.
- *Report with every commit.* Exact, but up to ten times the reports, for a case that may never come.
- *Ask the source where its log ends.* A merger has no connection, and batches would need a new format.
- *Read the last committed record of each partition.* Chosen. It is what consumers have seen, and costs
  nothing until checkpoints are lost. A record counts only if its `seq` is beyond the report: an idle
  `debezium` table, or `early`, can end with a position from before a restore, which the source may never reach.

An unknown run is now no reason for a gap. Every table is emptied anyway, and has a gap from the last report on.

The simulator got a fault that loses both and kills every node. Without the fix, 20 of 1,500 seeds fail.

## What is left
If `progress` is lost as well, nothing says which history a record's position belongs to. A table whose start
mark is still in the journal then gets its truncate at that mark.
