# Topics that users name

## The problem
A team that came from Debezium could not keep its topics' names. Each daily partition got a new topic, which every sink had to discover, and dropping
an old partition deleted its rows from the warehouse.

## One topic for several tables
`topics = "shared"` already had a layout for that: a partition for each shard, with the table in a header. A named topic reuses it, so repair, `verify`,
`tail` and the client needed almost no change.

- **Merge the partitions into one logical table,** with one `seq`. A dropped partition could then not be a truncate, and one merger would carry them all. Not built.
- **Make every named topic shared.** It is the simplest rule, but `"cdc.{table}"` would cost eight partitions for each table, and rule out compaction and `purge`.
- **Decide from the config (chosen).** A name that singles a table out is that table's own. Any other is shared from the start, as the layout cannot change when a second table comes.

A partition takes `topic` and `on_drop` from its parent's section, because that is where users write them. The relay places a new partition before the
coordinator has seen it, so the event trigger's message names the parents. The other keys are not inherited: a detach would then change a table's format or columns.

## A changed template
- **Move the table.** Consumers of the old topic would wait for ever and see no error.
- **Apply it to new tables only,** as `topics` does. Tomorrow's partition would go where nobody reads.
- **Refuse to start (chosen),** as for `partitions`. The placement records the parents, so a later attach or detach is no change of config.

A table that is seen before it is attached keeps the topic that it got then, and `check` has a note. Moving a table that has not started would mend that, but
the catalog's first word would no longer stand, and a late start mark could split the table.

## Two pipelines, one name
A default name begins with the pipeline's, and a template's need not. A topic with records was already refused, but an empty one would have been taken by both
pipelines and deleted by either's `destroy`. Kafka keeps no owner for a topic, so a pipeline reads the other catalogs that it can see before it adopts such a topic.

## Keeping dropped rows
The merger truncates when it meets the drop, so the choice travels in the start mark, and changing it costs a repair. Partitions are often detached first, which
takes them out of their parent's section. So a table keeps its value while no section sets one.

`debezium` has no truncate, and a forgotten lane has no shape with which to delete rows. So a later table of the name begins as after `resnapshot --fresh`.
