# A topic remembers that it has had keys

## The problem

A sink that goes by Kafka key stops for good at a record with none. 0.7.0 [kept a lost key](bugs/key-swap-stopped-a-sink.md) on the records of a keyless table, after a wait of a minute.
That left four known bugs: rows that came to share the former key, a key whose column went too, a root whose leaves all left the topic and took the fact with them, and keyless deletes when a kept leaf returned.

## The decision

A start that would give a `debezium` topic poorer keys than it has had is refused, with a retry. Keys rank as none, qualified by the leaf's name, and plain.
Only a start deletes rows after DDL, so the refusal comes before any delete. `TopicKeys` has the rule.

These options were weighed by reasoning, and only the chosen ones were built.

| where the fact lives | verdict |
|---|---|
| In the table's record, as before | A move to another topic clears it, which was one of the bugs. |
| In a catalog record of its own, written before each start | One more replicated write for each batch of starts, and an upgrade step to derive it. |
| Only in the `schemas` topic | Every keyless start would read that topic whole, and so would each retry. |
| **Folded from the starts' records, beside the topics' claims** | Chosen. It is atomic with the start's own record, and existing logs yield it as they are. Only a snapshot stores it. |

A snapshot drops the facts of the names that it archives, or they would grow with every partition that ever was.
For those names, and after the catalog's loss, `ToldKeys` looks in the `schemas` topic once.

## What the first sketch got wrong

- **The topic alone is the wrong unit.** Under `topics = "shared"` it would fail every keyless table beside a keyed one. So the unit is the topic only for a family, and else the topic and the name.
- **A root's lost key moved its leaves.** An attachment says whether the root has a key, so each leaf left and joined again, and its rows were deleted before any start could be refused. That one difference no longer counts as a move.
- **Some families are mixed.** Under a keyless root, some leaves may have a key and others none. The strict rule would fail the keyless ones at their next repair, in any topic. So a leaf that loses nothing may start where a keyless one already runs.
- **A new `topic` alone moves no table.** It now moves one that has failed for this reason.

## Cost

A table that stays keyless needs an operator, where 0.7.0 went on by itself. So does one whose key's column the config excludes.
The fact is recorded at a start, so it also holds for a table that never had a row.

## Whose key a leaf had

The `schemas` topic did not say whether a leaf's key was its root's, and it was not read for a leaf that had any key. So if the root lost its key while the catalog was lost, leaves with keys of their own started with qualified ones.
A leaf's record now has `qualified_key`, and a start with a qualified key looks there too. The richest key that any record shows counts, as in the catalog.

If no record says, as under earlier releases, the key counts as the root's. That stops a family which always had qualified keys, if it loses the catalog before any leaf has started under 0.8.0. It then needs another `topic`.
Reading the Kafka keys themselves would spare it, but takes a search of the topic, whose records may have expired.
