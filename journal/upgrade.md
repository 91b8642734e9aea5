# `tidemark upgrade`: old releases live in one package

## The problem, and how we knew

Up to 0.5.0 a new node opened the old checkpoint and replayed the old journal, and had to make the old release's records. So every fix to the merge
kept its old branch: `journalIsCurrent` was on 26 lines in 11 files, and 47 files named a release. Fourteen files in bugs/ are about an upgrade.

## The design

Nodes open only version 5 of the catalog and of checkpoints. The command reads the old ones as JSON trees, has each `Step` change them, and runs the
*present* `ShardRunner` on the result, through a `ShardMirror`, up to the old last commit. The replay must use as many seqs as the old one did.

| option | why not |
|---|---|
| Keep the old merger's classes in the upgrade package, and drain the journal by the old rules | 5,000 lines, frozen for ever, and the slot's backlog would still have old marks. |
| Demand an idle, drained pipeline | Users cannot stop their writes. |
| Map old records with the old Java types | Five people changed those types in the same hour. Trees let each add a step in a file of their own. |
| **Trees, steps, and a replay by the new rules (chosen)** | DDL in the last two seconds can change the count. The command then refuses, and the old nodes run ten seconds more. |

Batches, marks, reports and `schemas` are not migrated, and stay readable: one shard may have obeyed an old mark that another has yet to get.

**Order of writes.** An empty catalog record of version 5 shuts old nodes out. Then each shard gets one Kafka transaction. The catalog's snapshot comes last,
and new nodes refuse a log that has an old record with no snapshot after it. Nothing old is trimmed before that, so a second run reads the same input and skips finished shards.
My first plan had the snapshot first, as `KafkaShardLog` needs the catalog. A second run would then have found a mix of forms, and new nodes would have needed a flag to wait for.
The mirror needs no catalog, so that went.

**Tails.** 0.4.0 wrote plain batches beyond its last commit by default, and nodes no longer know of them. They end at different positions in different partitions, so no checkpoint fits them.

| option | why not |
|---|---|
| Refuse, and have the user run 0.4.0 with `transactions = "always"` first | Two rounds of restarts for every user of the default. |
| Leave them out at `Output` | A repair's rows get their seqs only after `OutputSplitter` has reordered them, and a change of key is three records under one seq. |
| **Decode the mirror's batches, drop what the topic has, and send the rest with a stock producer (chosen)** | About 150 lines, none in a node. |

Such a shard saves [its partitions' present ends](bugs/upgrade-left-plain-partitions-unwatched.md).

**The embedded broker.** `up` does not upgrade by itself, as there is no way back and the set-up script must follow. `upgrade --dir D` starts the folder's broker,
and refuses a folder that has none, which would get a new, empty one.

**A loss in the stop** would be hidden by the snapshot, so the command refuses a catalog that disagrees with its receipts, a shard in another epoch, and a partition that ends too early.

## Plain keys (issue 84)

Deletes are encoded from images, so the old key encoding must exist until a table has been emptied under it. It is now one stored fact, `plainKeys`, which no config asks for,
so the ordinary rule for changed settings rekeys the table. The step sets it only where bytes differ.

| option | why not |
|---|---|
| Rekey every table whose key's type *can* differ | `(id, created_at timestamp)` is the usual key of a partitioned table. All would be emptied downstream for the year 294200. |
| Switch those types silently | A row whose key is `Infinity` would be stranded under its old key. |
| Ask the source | It no longer has a row that the backlog deletes. |
| **Read the topic's keys for those types (chosen)** | One pass over those topics. It misses a key whose records have all expired. |

## Keys that a detached partition overwrote

0.5.0 left a detached partition in its root's topic, where its changes hit its successor's keys. `OverwrittenKeys` replays each family's topic as `verify` does, and marks the lanes that have lost a key.
That includes the detached table, which lost its keys rightly, and the command does not ask the source which is which. So the fresh copy begins only when a mark confirms the lane's attachment.

| option | why not |
|---|---|
| Refuse, until the old release has copied the table afresh | It needs the source to tell the two apart, and the old release goes on doing the damage. |
| Send the successor's last record again | A `seq` would come twice. |
| Give the lane up in its checkpoint | The replay must first make the old release's last records. |
| Have the coordinator write `FreshCopy` | A gap can lose that mark. |
| **A fact in the lane, which `Attached` or the next start settles (chosen)** | One more field, and one pass over those topics in the stop. |

Where records have expired there is no evidence, so the command asks for `--yes`. It cannot mend a successor that was itself dropped or detached under `"keep"`, as the root no longer has those rows. So it names every kept table that has lost a key, and asks.
Records that the replay adds beside a tail of `"auto"` cannot be searched, so it asks then too.

## Tables that the old triggers missed

A plain table that is made and dropped under the old triggers leaves nothing in the log or the catalog, and no old release stored a counter to compare with. So nothing can tell such an upgrade from any other.

| option | why not |
|---|---|
| Install a witness trigger before the stop | One more step, with a superuser, before the old nodes stop. |
| The script logs relation 0 | That opens the gap at the script, not before the stop. |
| **Each shard's own gap is open from 0 (chosen)** | Every upgrade has it. No started lane gets one, but a first table that has yet to start does. |

It is from 0 because old releases also missed such tables between two lists. The backlog has old roll calls, which must not end it, so the field has a new name in the mark and theirs count as none.
A transaction can make a table before the script and commit after the first roll call, so a gap from 0 also waits for a barrier. The client library had no word for a shard's gap, and now has `Cut.gapPos`.

## Wrong guesses

- `KafkaProducer.close` waits its whole timeout for an open, empty transaction. At 5 s for each of a shard's two ids, the first real run took over a minute.
- I expected to wait for the merger's first commit. An idle merger makes none until a transaction begins, so a shard with no tail gets the mapped checkpoint as it is.

## Tests

`UpgradeIT` restores the topics that each real release left when its nodes were killed under writes (`save-release.sh`), upgrades, merges the rest, and compares each record's bytes
with those that the old release went on to write. `upgrade.sh` runs the real releases under 1,000 writes a second.

## The runs before 0.6.0

At 52f3375c, on PostgreSQL 18, each run once:

| from | `json` | `debezium` | `arrow` | `upgrade-partitions.sh` |
|---|---|---|---|---|
| 0.5.0 | passed, 80 s | passed, 71 s | passed, 70 s | `keys` passed |
| 0.4.0 | passed, 80 s | passed, 75 s | passed, 64 s | `apart` passed |

`UpgradeIT.outputGoesOnAsThatReleaseWouldHave` passed for 0.1.0 to 0.5.0 after feb1f0e2. It now also asserts that an upgraded pipeline does not size its tables.
Not run: the six upgrades after the change for [torn commits](torn-commits.md), `pg-upgrade.sh`, a large table in an upgraded pipeline, and the client library of 0.5.0 on this output.

## Two limits that were none

Both are now open bugs with marked tests.

- **Forgery in the backlog.** The first relay could refuse while `keyless_pos` is 1, the slot exists and `ServerChecks` finds a reader of the secret. The remedies would be to accept `secret_readers`, or to drop the slot for a gap and a repair.
  That is not built. Only a role that has since lost its membership would then be left, as that leaves no evidence.
- **Kept rows after a lost swap and a drop.** The topic had them, and Tidemark removed them. [Replacing rows in place](kept-rows.md#options) would keep them, and is no small change.
