# How a command knows that something has happened

## The problem

Scripts chain commands: `up`, then `status --wait-live`; or `resnapshot`, then `status --wait-live`,
then a comparison. The obvious test, "every table in the progress topic is live", is true too early in
three ways:

- Before the coordinator has listed the source, there are no tables, so all of them are live.
- Progress outlives the nodes. A cluster that is down looks live for ever.
- Just after `resnapshot`, or after `CREATE TABLE`, progress has not heard of the new work.

## Options

| option | first case | second | third |
|---|---|---|---|
| Progress alone | wrong | wrong | wrong |
| The coordinator announces how many tables it has listed | right | right | wrong for up to a second, until its next list |
| The command lists the source and writes a mark | right | right | right |

Only the last was built; the others were judged on paper.

## The choice

The command lists the tables itself, writes a heartbeat, and waits until every shard's committed
position has passed it. Then all that was committed before the command is in the progress that it
reads. Each shard must also be seen to move, because a restored source's positions can lie below the
old ones. `pause`, `resume` and `resnapshot` wait in the same way. `Session.mark` may return a position
just below its own marks, so they wait for a second mark.

It costs one connection for a moment, every five seconds, and `--wait-live` needs the source's
password. Plain `status` needs only Kafka. `CommandsIT` covers the second and third cases.

## Columns, and tables that have failed

`PurgeIT` failed now and then because `--wait-live` succeeded just after a restart with a new `exclude_columns`,
before the coordinator had started the table again. Progress carries a table's format but not its columns, only a
hash of them. The command now asks the source for the layout that its config gives each table, and compares the
two. It asks only once all else looks live, as describing thousands of tables is work for the source; that cost
was not timed. Calling `capture` for this was turned down, because it can alter the publication.

The command also ends early on a failed table. One that the nodes retry gets 40 s, because their longest pause
between tries is 30 s, and a user who has just mended the cause should not be told that it failed.
