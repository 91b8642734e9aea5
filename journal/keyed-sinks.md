# What a sink holds is what its topic says

## The problem, and how we knew

After [the redesign](record-dont-infer.md), testers found eight ways to leave a sink that goes by key with wrong rows ([their steps](outside-check-0.6.0.md)).
In each, a lane took rows back by what it remembered: its columns, its key, its placement, or that it was alone in its keys.
A new epoch wipes that memory, and an earlier release never had it. The topic had the facts all along, as every record has its Kafka key and its table's name.

## The invariants

| | invariant |
|---|---|
| Owner | In a partition, a key belongs to the table whose record for it is the latest. A retraction deletes exactly the keys that its table owns, under the Kafka keys that they were written with. It needs no columns, no digest and no earlier checkpoint. |
| Debt | Every placement that has ever had a record stays in the catalog until a retraction or a `"keep"` has settled it. A new epoch settles them all by the same rule as a drop or a move does, whether or not the table still exists. |
| Edge | A placement's records end at the entry of the log that shows the table attached elsewhere, in every format and under every `on_drop`. |
| Doubt | Where the topic no longer shows a key that a sink may hold, the table says so and `verify` fails, until a truncate event or the operator has emptied the sink. |

`verify` is to judge a keyed topic as a sink reads it: all tables together, from the first record.
