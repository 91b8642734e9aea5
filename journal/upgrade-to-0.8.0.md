# Upgrading a pipeline that has kept rows

## The problem

0.8.0 has no `on_drop = "keep"`, and none of the state that served it. A stored checkpoint still opens, as unknown members are ignored, and that is the danger:
a lane in the middle of a swap would go on as something else, and a table that was dropped in the stop would lose what may be its only copy.

## Decisions

**The catalog of version 5 is added up by the present code,** with each record converted as it is read. A second fold over trees, as for 0.5.0, would have repeated the rules of gates and topics.
It also gives the set of topics that have had keys, which the fold collects.

**Settings.** A coordinator restarts a table whose reported settings differ from the config's, and it can act before any new merger has reported.

| option | why not |
|---|---|
| Let it restart them | Every table under `"ignore"` would be repaired, with its changes in `early` meanwhile, and a drop in the stop would emit deletes. |
| Have the rehearsal's merger commit a full report | It merges on before its first commit, so the upgrade would emit rows, past any parked ones. |
| **Change the checkpoint, and repeat the last report with the changed lanes (chosen)** | |

**A drop in the stop.** The command asks the source which kept tables are still there, and wants `--yes` for the others, while the old nodes can still run.
A flat refusal would also stop a table whose keeping mark is only unread, and a pipeline whose source is down.

**Torn commits.** With a manifest the command asks `Finisher`, without writing, and refuses, as 0.7.0 finishes the commit itself.
Without one, a refusal at any aborted tail would stop every killed pipeline. But each record has a `pos`, so an aborted one at or below the checkpoint's position belongs to the last commit.
In a topic of rows that is refused. In `schemas` a refusal has no remedy, as the old release never misses those records, so they are written again.

The upgrade's own commit has no manifest either. A second run used to skip a shard that had the new state. It now does the shard again, and leaves out what the topics have. Only a node's claim makes it skip one.
No test tears that commit.

**Whether an earlier release began the pipeline** is not recorded. A later default can do as `History.sized` does: only `History.FIRST` sets the flag, so its absence says so.

**Keys that a sibling overwrote under 0.5.0** are not mended. Sending a record again would repeat a `seq` out of order, and a refusal with no way past it would lock the pipeline out for good.
The command stops, names the tables and wants `--yes`. It used to miss a topic none of whose leaves had a lane left, and a leaf that only the new config makes keep its rows.
Nor could a resend be right: 0.5.0 logged no detach, so a successor's rightful records look just like a detached table's. The operator can tell, and `tail` prints a gone partition's own records, so the manual has that as a step.

## What is left

- A lane knows below which `seq` an earlier release has kept rows, and a tombstone does not. So if a namesake that was started above kept rows is dropped and emptied, a fresh copy of the next table of that name would delete them. This was read, and not run.
- No test upgrades a shard with parked records. Its saved offsets and backlogs are carried over as they are.

## Tests

`UpgradeIT` has the topics of real 0.6.0 and 0.7.0 nodes, with dropped and detached partitions, and the journal up to a keeping mark that no merger has read.
`upgrade-kept.sh` runs the manual's steps under writes. The clients of 0.3.0 and 0.7.0 stopped with "upgrade the client", both when they ran through an upgrade and when they began after it.
