# Families: a key passes between partitions only in their table's own topic

## The problem, and how we knew

Exactness was kept for each physical table, but a stock sink sees only a topic and a key. 0.5.0 read the topic back after every late
delete to see what it had broken (`KeyCheckJob`, `SharedKeys`, `Handovers`), guessed which tables were siblings from their columns, and guessed swaps from
tombstones. Known issues 3 to 12, 21 and 72 were its counter-examples, each found by hand.

## The design

A root's key includes its partition columns, so only DDL hands a key over. A *family* is the `debezium` leaves in a topic that `{root}` or a section gives.

1. **Attachment.** Each description and each listing has the root, a stamp, whether the leaf is a catch-all, and whether the root has a key.
   The stamp is the `xmin` of each `pg_inherits` row above the leaf.
2. **The merger** freezes a leaf at the entry that shows another attachment or its drop, and the family's catch-alls with it. Events go to `early`.
3. **A move** (`Moves`) is a new placement version in the record, then `Retire(old)` and `Created(new)` in one transaction.
4. **The barrier** (`FamilyBarrier`) holds a start while a departed leaf has rows, and a new leaf's while a catch-all is behind.
5. **`Departures`** has a catch-all leave and join again if the log did not freeze it.

## What was tried or weighed

| option | outcome |
|---|---|
| Compare bounds, as the review proposed | Misses a leaf that is detached, written to and attached with the same bounds between two lists. The stamp sees that, and needs no parser of bounds. |
| Poll only, with no word in the log | My first design. A detached table has no constraint, so until the next list it can write and delete a sibling's key in the family's topic. With the nodes down that is hours. Hence 2. |
| The relay moves the table at the DDL | It must then decide alike when it reads the log again, and a gap needs the coordinator's path anyway. |
| A new mark `Move` | Two existing marks in one transaction do the same. The new lanes follow a tombstone, as after a namesake with kept rows. |
| One version at a time: retire, then place anew | No two lanes of a table at once, but the events in between are a gap, for as long as the deletes take. |
| The catch-all always leaves and joins | Correct, but a daily drop would take its rows from the sink for the length of the deletes. It is now only the fallback. |
| Several shards write one Kafka partition, so that nothing moves | Saved offsets and takeover assume one writer. |
| All formats on the root's shards | Puts a partitioned giant on one merger. Only `debezium` needs it. A switch of format is a move within the topic. |
| Seqs that begin at 1 again | A consumer that skips seqs it has passed would drop a table that comes back to a topic. So a placement has a base, 10^10 to 2·10^10 above. |

A move waits until both placements' shards have passed a mark that followed the list. Otherwise a relay that reads the table's creation again names the new lanes while the old have had it,
and the events between are repeated. `DETACH CONCURRENTLY` counts as done from its first commit, or `"keep"` would see a leaf that was attached anew, and delete its rows.

## What the simulator found

`FamilySimulation` runs on every fifth seed. It came after the mechanism, and found four bugs in it, all fixed:

- A move's `Created` raced a rename, so events were invented or repeated. It now names the watch that it follows, as a start does.
- A `Revive` ahead of the join counted as the join.
- A second DDL during a move led to a `Refuse`, not to a join.
- Two dropped catch-alls froze each other for good.

| what was removed | seeds of 150 that fail |
|---|---|
| The wait for departed leaves (now in `ShortcutsTest`) | 4 |
| The merger's freeze of a catch-all | 3 |
| The wait for a lagging catch-all | 0 |
| The coordinator's fallback for a catch-all that the log did not freeze | 0 |

So the last two rest on the argument above. A new epoch is not simulated with families.

## The edge, patterns and upgrades

Testers then found five wrong answers ([their steps](outside-check-0.6.0.md), [the invariants](keyed-sinks.md)).

**The edge.** The merger froze only `debezium` leaves, and a `TRUNCATE` or a rename still disowned a frozen lane's rows. Now a placement records whether its topic depends on the root (`Placement.tie`).
Where the log shows such a table under another root, its rows are noted as a dropped table's, and nothing that it does later touches them.

| option | outcome |
|---|---|
| Freeze every table whose attachment changes | Each detach under the default topics would read the table again, and a detach and drop under `"keep"` would end with an error. |
| A new state of `Rows` for a table that has left | It would have the transitions of `DROPPED`. |
| Let `Rows` say whether a truncate may pass | My first try. 15 of 200 seeds failed, as a lane that has no rows yet has no drop to note. The two captures say it. |

**Patterns.** `"public.scans_*"` also matches a detached table. It now gets the topic of `[output]` (`Tie.ASIDE`), once the catalog has a leaf which that section put there.

| option | outcome |
|---|---|
| Leave it in the topic, and trust the Owner rule | That saves the drop, but its own updates and deletes still hit its successor's keys. |
| Qualify its keys | A stock sink's table then has rows that the root lacks, under another key. |
| Shut every plain table out of a family's topic | `"public.*"` with one topic would lose all its plain tables. So a pattern that matches the root without spelling its name makes no family. |

**Upgrades.** `upgrade` cannot ask the source whether a root has a key. It records that a leaf's keys are bare, and the first list moves it if the root has none. The Owner rule covers leaves that left under the old release.
Having all their siblings leave and join would also mend rows that the old release had already lost, but would copy a whole table for one old detach. `upgrade-partitions.sh` passed on 0.5.0's topics, and with the remedies of 6 and 12 on 0.4.0's.

**Parents at a drop.** A logged attachment has its parents' names, and a dropped table's lane reports them. The relay could have written them to the catalog, but it reads old log again, and would put older parents over newer.

**Gaps in a move.** DDL after the `Watch` voided the `Created`, but not the `Retire` beside it. A lane that awaits its table now keeps the log's last word on it, and applies that after the `Created`.
A namesake's `Created` also tells the former lanes, which took its rename for missed changes.

**Pauses** go by name, in every shard. Having the coordinator copy a pause to the new lanes would race a `resume`.

## A detach that the log does not show

A gap can hide one, and the triggers of earlier releases log none. The table's later changes, truncates and renames then hit kept rows, or a sibling's keys.
Now nothing of such a table touches its topic until a mark has confirmed its attachment (`LaneState.mayHaveLeft`). After a gap that mark is the start, which was due anyway.
After an upgrade it is `Attached`, from the first list, or else a start. 11 of the 14 cases of `UnseenDetachTest` that need no new mark failed before.

| option | outcome |
|---|---|
| The upgrade makes every leaf pending | It would read all of a partitioned table again. Now only the leaves that are written to before the first list are. That is the price. |
| `upgrade` asks the source | The old triggers run on after it, so its answer can be stale. |
| The doubt begins at the checkpoint | The old release's last records must come out alike. So it begins where the rehearsal ends. |
| The doubt begins at a merger's first new record | A successor would replay otherwise. |
| The mark gives the capture its attachment | A leaf with none counts as an heir. That is what stops it while the deletes of a leaf that left under the old release are out. |

If the table was still attached at its truncate, and leaves under `"keep"` before its start, its rows stay, with the warning for a table that was not live. A truncate within the gap does the same.

`detached-partition-changes-kept-rows` seemed to hang. Its rig starts brokers from `target/app`, does not build that, and waits for them with no limit. In a built checkout it passes in 32 s.

## Rare seeds

| seed | cause | outcome |
|---|---|---|
| 2211 | A new epoch cut a move short. Its second `Created` had no base, so early seqs were used again. | It has the epoch's base, as a relay's has. |
| 2230 | A new epoch buried a renamed table's former name. A late mark gave that a lane, which stayed pending while the table existed. | A buried name's idle lanes are always forgotten. |
| 2274 | After one shard's loss, its blank lane remembered kept rows, for which the other lane was emptied again and again. | Such rows no longer count as written. |
| 344271 | One shard's loss buried a table that was moving there, so its old lane in another shard got no mark. | It is buried only with all its placements' shards. |
| 367596 | After one shard's loss, a new leaf waited for a catch-all with no rows, which waited for that leaf's deletes. | Only a catch-all with rows can lag. |
| 284956 | The simulator's view kept a blank lane that had been forgotten, which the real one drops at a full report. | The model was wrong. |
| 162596 | A catch-all was detached under `"keep"` as it left and joined. Its rows went, and nothing said so. | It now ends with an `error`, as a drop does, and the oracle demands that. The rows still go. |
| 344296, 3795 | The same, as it paid its debt after a new epoch. | Open, and the seeds fail. Ending the deletes at the detach would save only some rows. To save all, the copy must be read first, and outlive the detach. |
| 244616 | No leaf had ever matched the pattern, so a plain table got its topic. | The last point below. The workload no longer has it. |

## What remains

- **3.** If only the leaves have a key and a sink strips `__dbz__physicalTableIdentifier`, it can lose a row: two rows hold one id, the source's last word on that id is a delete, and the sink has one slot, so no order of true events leaves the other row there.
- **7.** In a topic of unrelated tables, nothing is promised across tables: two of them may hold one key at once, and no source enforces otherwise. The remedy is `{root}`.
- **6 and 8** stop if an earlier release left the leaves in different Kafka partitions, as Kafka has no order across those. A new `topic` moves them.
- Bounds are not compared, so a departed leaf whose deletes have failed holds up every new leaf of its family until the remedy. Their events are in `early`.
- Without event triggers, a detached table that is given a sibling's key before the next list can still delete it.
- Under a pattern, tables that are in the topic before its first leaf are unrelated tables until they move out.
