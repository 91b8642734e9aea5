# Tables with no gate went by their columns' names

**Found by** independent testers (models), in five scripts on real processes.

**Seen.** Every value of an excluded `pan` reached a topic, with the table `live`, in each of these cases.

| case | cause | fix |
|---|---|---|
| `RENAME pan TO old; ADD pan` while a new pipeline waits for its slot | The first gate is made in the log, which did not exist yet. | The coordinator records the restricted tables' column ids as soon as it runs (`FirstSight`). The first gate compares with those, as after a gap. |
| The same in an excluded schema, and the table is moved in | An arrival passed for a birth. | A table that was left out before is judged like one from a gap, if a list or a denied name concerns it. |
| The same, with all names left as they were, around a dump and restore | `adopt` took equal names for proof. | A restricted table waits for `allow`, unless the database, its id and its columns' ids and names are all as they were. |
| It trades names with an unrestricted table around a restore | It took over that table's open gate. | With no such link and no section, a denied name waits. |
| An upgrade from 0.4.0, of a table that was renamed out of its section | Only the present name's list was read. | The lists of all its routed names count. |
| The same upgrade, of a table with a route and no lane | It got no gate, and a routed table with none passes whole. | It gets a shut one. |

We found three more of the kind by reading, and closed them too.

- A partition leaves an excluded parent. Its arrival looks like `CREATE TABLE AS`, so the trigger now says which it is.
- A table comes in under no section, and is then renamed under one. That section no longer lets in the columns for which it waited.
- In the stop for an upgrade from 0.4.0, the secret takes a captured name and all names end as they were. The old triggers log each step, so a step that lacks a denied name now makes the table wait.

An independent tester (a model) then wrote three scripts against the fix.

- A swap met another session's lock, and the trigger's fallback hid that the table had been left out. It now says so.
- A partitioned table was swapped in, and the dropped one's partitions passed for its siblings, as roots go by name. A sibling must now have the same column names, and a drop takes the captured ones from its gate.
- A partition was made after the rename and before the slot. It now waits if its names differ from those of a sighted sibling.

The simulator found one more, in seed 13426. On a restored Kafka a coordinator sighted a table whose secret had moved, and the new epoch took that for a gate with its ids unchanged. A sight now gives no such link.

| turned down | why |
|---|---|
| A shut gate before the slot | While any gate is shut, every new table waits. That would have hit a job that makes partitions during a first start. |
| An open one | A relay that reads the log again would pass the rows from before the comparison. |
| A wait after every new epoch | We built that first. But after a loss in Kafka alone the ids still hold, and each table with an honest column of an excluded name waited too. |
| No wait for a table that is moved in empty | The trigger's size is an estimate. |
| A wait for every table after a dump | One exclusion would cost thousands of commands. |

**Cost.** One `allow` for each restricted table that is swapped in from outside `include`, and for each table with an excluded name after a dump or `pg_upgrade`, even under `on_lost_history = "restart"`.
Its changes until then lie in a gap, and other new tables wait meanwhile. A gate's record has two more optional fields; without them a table is judged as before, or waits.

**What remains.** In most of these, the source is byte for byte what it would be had the application copied the values, so only a wait for every table could tell.

- The secret arrives under a name that nothing denies, in a table that no section covers, from a dump or from outside `include`.
- It is renamed before any node of a new pipeline has run. That includes a pipeline of which Kafka and the source have both lost every record. The config is then the only decision there is.
- It is disguised while a first start waits for its slot, and a partition is made after that and before the first gates. This one is open, and no limit: its siblings could be read again. That was [fixed later](partition-went-by-names-before-first-gates.md).
- It is disguised in the stop for an upgrade from 0.4.0, and the slot is lost in that stop too. `upgrade` names the columns, and needs `--yes`. That was [fixed later](upgrade-trusted-ids-that-no-log-had-proved.md).

**Test.** `UngatedTablesIT`, `LogGatesTest`, `NewTablesTest`, `GatesFromExclusionsTest`. The simulator now moves and disguises secrets beside restores of either side and lost catalogs, and its operator no longer drops them before a new epoch.
