# Migrations left consumers with rows that the source never had

**Found by** a review (a model) of what the manual itself admitted.

| migration | seen | fix |
|---|---|---|
| A default or a rename in a keyed `debezium` table | No record. The sink's older rows had NULL there for good, and `verify` passed. | The rows are altered only as far as a sink can know, and a repair sends the rest. |
| A new column with a dropped one's name, in such a table | The sink showed the dropped column's values. Found while fixing the first. | The lane remembers the names that it has dropped, and a repair updates every row. |
| Most new types in such a table | Every key was deleted, with all that cascades from it. | One `u` for each row, whose `before` has the old value in its old type. |
| A new type in `json` or `arrow` | The column was NULL in every row until the repair. | The old values stand. If their kind changes, the table is copied again. |

**Cause.** An alteration was whatever the log said, whether or not a consumer could learn it, and NULL stood in for any value that did not fit.
[Keeping a sink's keys](../keyed-sinks-and-migrations.md) has the options and the cost.

**Tests.** `MigrationsIT` no longer runs a default or a rename in the sink, and allows no deleted key. `EvolveIT` counts the records, and `FormerTypesTest` compares a `before` with the earlier `after`.
The simulator's `Alterations` refuses any alteration of which a sink cannot know.
