# The outside scripts after the redesign

Testers of 0.4.0 and 0.5.0 left a script for each bug that they found. Each starts real processes, and shares no code with Tidemark. All must pass, or have a copy that is as strict.
Two are exempt, as later issues own their bugs: `field/migrations-resend-rows` and `field/scan-fails-index-build`. Both still fail.
The code's authors had adapted 27 files. A tester who wrote none of the code judged those, and ran everything.

## The count

The one whole run was at 8dcb411c: **119 of 130 passed.** Thirteen of the 130 are scripts of this round. The other eleven:

| scripts | cause | now |
|---|---|---|
| The two exempt ones | | Fail |
| `kafka/clean-stop-outlasts-retention` | A regression. An orderly stop left aborted records, which expired and then counted as a hole, so a table failed. It did in 2 of 2 runs. | Fixed; 3 of 3 pass at 28228886 |
| `new/detached-partition-changes-kept-rows`, `new/moved-partition-keeps-rows-at-new-epoch` | [Known wrong rows](outside-check-0.6.0.md#earlier-checks) | Fixed; pass at 88103013 and 28228886 |
| `new/outside-changes` | [A needless gap](outside-check-0.6.0.md#finds) | See there |
| `field/silent-walsender`, `operator/upgrade-keeps-exclusions`, `new/exclusions-through-failover` | Faults of the rig or the script | Pass |
| `clients/j3-bookmark-stuck-after-lost-topic`, `restore/upgrade-during-repair-fails-shard` | They expected what was decided away | Their copies pass |

The 23 scripts about losses passed again at 28228886. At 141d5591 there was time for 28 scripts of the areas that had changed, and all passed. **The whole set has not been run on a later commit than 8dcb411c.**

The set that was judged has 133, as the command that runs it leaves out the two exempt ones and takes in the three recorded runs. Two are new:
`mended-topic-stays-slow` and `short-lived-tables-have-no-gap`. Other testers have since added 15, which this review neither ran nor judged.

## What was changed

| script | change | is it as strict? |
|---|---|---|
| Twenty that lose a history: 9 in `restore/`, 4 in `operator/`, 3 in `history/`, 2 in `clients/`, and one each in `brokers/` and `kafka/`. The next three are among them. | They wait for the stop and run `new-epoch`. | Yes. `status` and `--wait-live` must exit 1 and name the command, and the old checks then judge the whole record. The review added that `/healthz` gives 503 with the remedy. |
| `brokers/truncated-catalog` | The same | The authors' copy still accepted "stopped and said so" after the remedy. It now demands exact tables. |
| `restore/failover-to-sibling-timeline` | The same | A new epoch made its only check trivial. It now compares the rows too. |
| `history/kb5-clock-reuses-ids` | The command gets the fast clock as well. | Yes, as the command now chooses the base of `seq`. |
| `brokers/truncated-output` | It runs `resnapshot --fresh`. | The authors' copy was **weaker**: it ran the remedy before the inserts, so nothing could land on the hole. The inserts now come first, and the end must be exact. |
| `clients/j3-bookmark-stuck-after-lost-topic` | A topic that is deleted by hand stops its table, so it sees that and runs `resnapshot --fresh`. | Yes. The consumer keeps its old bookmark, and must end equal. |
| `operator/restore-empties-kept-tables`, `restore/pg-upgrade-wipes-kept-rows` | `forget_dropped_tables` is gone. | Yes. The same rows must stay. |
| `operator/unexcluded-column-never-copied` | It runs `allow`. | Yes |
| `postgres/narrowed-grant-loses-rows`, `postgres/writers-wait-behind-a-pinned-page` | One more connection, which the relay now takes | Yes. That keeps the number of readers, on which they depend. |
| `restore/upgrade-during-repair-fails-shard` | It runs `upgrade`, which the authors' copy left out, and adds the connection only then. | The end is the same: no gap, truncate or failure. But `upgrade` **refuses** 0.3.0 in mid-repair, so the script follows its remedy and lets the old nodes finish. |
| `history/history-run` | `transactions = "always"`. If the slot was dropped and the source had a fault, it may run `new-epoch --accept-gap` once. | Yes, by the fault model |
| `new/exclusions-through-failover` | It runs the `allow` that `status` names, with its column. | Yes |
| `new/ended-table-holds-new-ones-back` | It allows a restricted table that was made in a gap. | **No.** That table now waits, as its columns may have been renamed unseen. The decision on exclusions lists no such wait. The script's own subject, that no other table then waits, is checked as before. |
| `operator/upgrade-keeps-exclusions`, the rig | Defaults for its arguments; the system's PostgreSQL 15 is found by its folder. | No check changed. |

## The year's checker

The authors let `year_check.py` excuse two gaps.

- **`CREATE TABLE AS`** is the named remainder of known issue 37, so it is allowed.
- **A table that is filled while unlogged** is in no decision, and the original checker fails on it. But those rows are in no log, so they are no saved changes, and the gap tells consumers the truth. The excuse holds only if no logged change is in the gap. We kept it.

The original was too lenient for 0.6.0, as it excused any change in a gap from 0 or beside a rename, and all those of a short-lived table.
A change in a gap now fails unless a switchover lost the slot, or it is an insert of the transaction that ran `CREATE TABLE AS`.
