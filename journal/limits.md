# The limits, judged again

A review found that only two of 0.6.0's fourteen limits were shown to be beyond any fix. This page says where each stands, with some other cases that the journal had admitted.
Most proofs give two histories that leave Tidemark the same bytes, of which one must go on by itself. "Left to try" means that nobody has built it, so the case is a bug and no limit.

## Fixed or narrowed

| case | see |
|---|---|
| A secret takes a captured name in a dump or an upgrade | [The gates' fix](bugs/tables-with-no-gate-went-by-names.md) |
| Kafka and the source are restored to one moment | [A running node stops it](bugs/both-restored-under-a-running-node.md). With none, [the proof](restores.md#what-no-design-can-close) stands. |
| A reader of the secret forges an upgrade's backlog | [It is refused](bugs/forged-backlog-was-believed.md). |
| A forgotten table returns with fewer lanes | The manual's Python mirror had 146 rows for 100 on real processes. It now follows the rule for epochs, and had 100. |
| An idle partition loses its last records | It was fixed meanwhile (`RefilledHoleTest.aRunningOwnerEndsAtAnIdlePartitionsLoss`). |
| A failover goes back to before an upgrade | [Debuts](undone-tables.md#tables-of-earlier-releases) cover it. We did not run it again. |
| A forgotten name counts from 1, a keyless `debezium` table's loss shows only in `fresh_seq`, and `verify` proves the output right | The manual was wrong in all three, and is corrected. |
| A dropped slot hides a restore of Kafka | [It stops](bugs/dropped-slot-hid-a-restore-of-kafka.md). An expired log still hides one. |
| After an upgrade from plain batches, an idle partition loses its last records | [`upgrade` saves its end](bugs/upgrade-left-plain-partitions-unwatched.md), but not for 0.3.0 and earlier. |
| A hole in `early` concerns a table that has left the reports | It had been fixed (`HolesTest.aForgottenTableGetsThatGapInANewLastReport`). |
| Two lanes truncate one partition in mid-move | It is scripted, and no row is wrong. |
| A kept table is made again during a halt | [It asks](bugs/namesake-in-a-halt-took-kept-rows.md), but for two cases after a restart of the source. |

## No fix is possible

An independent reviewer (a model) read the arguments for all 22 limits. It accepted 12, and found the others unbuilt in whole or in part, so those are now among the README's bugs.
More arguments are in the pages on [consumers](consumers-limits.md), [faults that ask](healed-faults-that-ask.md), [torn commits](torn-commits.md) and [intents](intents.md#what-is-left).

| case | why |
|---|---|
| A sink strips the table's identifier | [Two rows have one slot](families.md#what-remains). |
| Kafka and the source both forget the pipeline | That is byte for byte a first start. Only an `allow` for each restricted table of every new pipeline could stop it. `NewTablesTest` has a marked test. |
| A lost base came from a fast clock | [Any base may be the lost one](restores.md#what-no-design-can-close). To refuse while the two clocks differ would hold up a recovery, and miss a single machine's clock. |
| A dropped kept table's unread rows | They exist nowhere. It is announced. |
| A replaced output function, or a catalog that is edited and put back | Neither the log nor a later look shows it. |
| `destroy` beside a node that reaches neither Kafka nor the source | A stopped node looks the same, and the command must work when Kafka is gone for good. |

## What PostgreSQL's log lacks

These were judged for 0.8.0, by reasoning unless numbers are given. A fix counts only if it neither blocks nor fails the application, and takes no excluded row out of the server. `SourceLimitsIT` has a passing test of each.

**Hidden DDL.** [Two histories leave the same bytes](bugs/hidden-ddl.md), and one must not stop. A look at the catalog would only narrow the window.

**A writer outlasts a `GRANT` or a schema's rename.** Its earlier updates and deletes were logged while the table was unpublished and, as a rule, had no full identity. So the decoder skips them, and the old rows are in no log.
They commit after the table has become included. Only making the `GRANT` wait for that writer, or fail, puts them before it. Publishing every table beforehand would send the excluded ones.
So a gap is certain. Its length is not shown to be the least: the table stays unpublished until a node takes it in, as the writer's rows would pass for whole ones.

**`CREATE TABLE AS`.** At `ddl_command_start` the table does not exist, and at `ddl_command_end` its rows are logged. The decoder goes by the publications as they stood at each row.
- A publication of all tables or of a schema covers them. It needs a superuser, and sends the nodes every insert into excluded tables.
- The trigger could write all rows to the log again. That holds the application's command up for a second pass over a table of any size, and doubles its log. This is ruled out by its harm, and not by logic.
- Under `EXPLAIN ANALYZE` no trigger fires at all, so only the first would help.

**Over 32 open migrations.** [A reserve has fixed that](bugs/over-32-migrations-cost-a-gap.md), but for the time in which it is too young: after an upgrade that adds it, or after the server's settings are raised and more migrations are open than the former ones allowed.
From 15 on, adding a table locks its publication until the commit, and only a superuser can write the catalog instead. So each open migration needs a publication, and waiting for one blocks.
A stream must name its publications when it starts, and before 18 it ends at any change from before a named one existed. So a publication serves only once the slot has passed its making, and Tidemark cannot know of a new setting before the server has it.

**A change that cannot be sent.** [Other tables now keep their events](unsendable-rows.md). That page has the argument for those that still do not: tables that are younger than the transaction, and partitions on 14.

**Decoding fails because of the catalog.** Such an error can come before the output plugin is asked, so no choice of publications avoids it. The transaction can only be passed over whole, with its messages about DDL.
Take two histories in which it is equally unreadable. In one it has moved an excluded column to a captured name, or rewritten a table, and in the other it has not. Later changes look the same in both, so to emit them would leak or be wrong in the first.
They can pass again only once each table has been described and read anew, which is the present gap. Where nothing is excluded, [they now pass](bugs/undecodable-commit-took-later-ones.md).

**A right goes and comes back.** What is committed without the right must not be emitted, so a gap is certain. If the right returns with a membership or an attribute, no event trigger fires, and the log does not show where. Only a node's later look can end that gap.
After a plain `GRANT` the trigger announces the table, and [the gap ends there](bugs/gap-outlasted-a-grant.md). That was built after the check below, as was a test of the membership.

### The independent check

A reviewer (a model) that wrote none of the code judged these arguments. It built no fix either. It accepted three whole, and rejected the other four in whole or in part.

| case | verdict | why |
|---|---|---|
| Hidden DDL | Accepted | The two histories are alike in the log and in every later catalog. The tests cover a rewrite and a detach. [The few cases](../docs/schema-changes.md#if-the-triggers-are-off) that only `verify` finds do not end exact by themselves. |
| A writer outlasts a `GRANT` or a rename | Accepted | The old rows were never logged. The rest of the gap is forced too: a full identity needs a lock that the writer withholds, and no code of Tidemark runs at that writer's commit. Opposite orders of locks withhold the same lock. Only the rename is tested. |
| `CREATE TABLE AS` | Accepted | Each way either sends excluded rows or holds up the application's command for a time that grows with the table. Writing small tables again would only move the limit. |
| Over 32 open migrations | **Rejected** on 15 to 17 | It was first accepted, as spares are finite. But so are open transactions, and one spare for each would do. Only a later rise of the server's settings would be left as a limit. |
| A change that cannot be sent | Accepted for the failing table, as a change of over 1 GB fits no message. **Rejected** for the others. | It was first accepted before 18. But three spares for each table need no late publication, so they might serve any version. A second reading in binary, which might save a deep `tsquery`, was not weighed either. |
| Decoding fails because of the catalog | Accepted for that transaction, and for pipelines that exclude something. **Rejected** for later commits in others. | There nothing can leak. After a rewrite, changes go to `early` as true events that claim nothing about the rows, and these could too. Whether the slot can be moved past just that transaction was not tried. The entry's other half, an unsendable change that is older than the spares, has no argument of its own and no test here. |
| A right goes and comes back | Accepted for a membership or an attribute. **Rejected** for a plain `GRANT`. | The known issue was the gap's length, and the argument grants that this could be mended. Its test takes the plain `GRANT`, so the accepted case has none. |

What was rejected stays a bug. The last two cases have their marked tests again: `UndecodableLogIT.andCostsNoLaterCommit` and `UnlockedArrivalsIT.aGrantThatComesBackEndsItsGap`.

`SourceLimitsIT` proves exact rows by `verify`. It took any gap for the announcement, even one elsewhere in the log. It now demands one that reaches the lost commit.
All nine of its tests then passed once on PostgreSQL 17 and once on 18.

### After an undecodable transaction

Both of those tests now pass, the first as `anUndecodableCommitCostsNoLaterCommit`. [The second check](#the-second-check) judges these remainders.

| case | argument | test |
|---|---|---|
| The lost transaction made, renamed, reshaped or granted the table. | An event needs its table's key, column ids and grants as they stood. Only the lost message had them, as the server's own description has none. Take two histories in which that transaction gives a new table different keys, and a later one drops the table: the readable log and the catalog are alike. Where no later DDL follows, the present catalog would serve. To know that takes a second reading of the whole backlog, and each relay could find another answer. **That was not built, and is not shown impossible.** | Since replaced. |
| The role has lost a right since the slot's `restart_lsn`. | This is the accepted case of a pipeline that excludes something. The lost transaction may hold the `REVOKE`, and a later `GRANT` wipes its trace from the catalog. | Since replaced. |
| A sound commit lies between two failing ones, on 15 or later, and nobody has `pg_read_all_stats`. | A stream does not say which commit failed, so two look alike. A copy of the slot now tells them apart, so this is left only where no slot is free. [To do without one](bugs/undecodable-commit-took-later-ones.md) was not built, and is not shown impossible. | `LaterCommitsIT.whatASearchMissesBetweenUndecodableTransactionsLiesInTheGap` |
| It follows over 32 failures in a row, and precedes another. | Each failure costs three streams, which read the log from `restart_lsn`. After a move to another tablespace every unread commit fails, so one by one all output would stand still for a time that grows with the square of the backlog. This is ruled out by its harm, and not by logic. | The same test, which has such a run. |
| A `GRANT` is prepared before its table closes, or before that moves into the granted schema. | No trigger runs at that commit. DDL and restarts [no longer matter](bugs/gap-outlasted-a-grant.md#a-prepared-grant), but the message cannot name such a table, or lacks what came while it was open. **That was not built, and is not shown impossible.** | None. `RegrantsIT` has the cases that were fixed. |

### The second check

Another reviewer (a model) that wrote none of the code judged what the fixes had left. It built none of the fixes that it names.
It accepted a case if no fix can close all of it, though one might narrow it. It rejected a case if it saw a whole fix that neither blocks nor fails the application, and leaks nothing.

| case | verdict | why |
|---|---|---|
| Over 32 open migrations beside a reserve that is too young | Accepted | A transaction that is older than a publication cannot be read by it before 18, and nothing can be made before the upgrade or the new setting. The window could end with the last such transaction, and not only when the slot passes. |
| Beside an unsendable change: a younger table, before 18 | Accepted | One transaction can make more tables than any publications that were made beforehand, and one of them can be the failing one. To name the spares that lack the failing table too would save most such tables. |
| The same: a table that had no single at the time | Accepted | The decoder goes by the catalog of that time. The check added the test of exact rows, which was missing. |
| The same: a partition on 14 | **Rejected** | A reading for each partition is safe, but does not scale: one that passed a row of 540 MB took 2.3 to 3.2 s on a busy machine, so 2,000 would stop all tables for over an hour and could cost the slot. That rules out only this fix. Version 14 locks no publication, so each partition could join one for each bit of its number, and a dozen readings would save all but a failing one. Or one reading could name them all, and be repeated if a publication changed meanwhile. Neither was tried. |
| The same: over 200 younger tables on 18 | **Rejected** | Readings of 200 names each keep the server's log linear. No test shows exact rows either. |
| An undecodable transaction has made, renamed, reshaped or granted the table | **Rejected** | The two histories are alike only because the trigger keeps its message nowhere else. A copy in the database commits with the DDL and can be read by a query, as the ledger's receipts are. |
| The role has lost a right since `restart_lsn`, or the pipeline excludes something | **Rejected** | Now one `REVOKE`, even a readable one, or one pattern in `source.exclude` costs every table all later commits. That copy would show whether the lost transaction had any DDL, and on which tables. This overturns the first check, which took the triggers as they are. |
| A sound commit between two failing ones, without `pg_read_all_stats` | **Rejected** | `upto_lsn` places the first failure after the confirmed position exactly. To confirm each failure's mark before the next search needs no second slot. |
| The same after over 32 failures in a row | Accepted | The server ends a stream at each failing commit, so finding every sound one takes a stream for each. Failures can come faster than streams can start, and output would then never catch up. Another bound would only move the limit. |
| A prepared `GRANT` that DDL or a relay's restart overtakes | **Rejected** | The message could name just the rights that it gives, by column id. The relay would apply those to the gate as it stands at the commit, with no description that can be outdated. |
| A right returns with a membership | Accepted | As before, and it now has its test. |
| The application copies excluded values into an included table | Accepted | It can read them and insert them, which the log shows as any other insert. That is no gap, so nothing can be announced. |

[Copies of the messages](message-copies.md) have since closed the two cases of lost DDL. [Groups](unsendable-rows.md#groups) have closed the two cases beside an unsendable change. Without `pg_read_all_stats` and a free slot, the relay now [stops rather than search](bugs/undecodable-commit-took-later-ones.md).

Two corners of [a short membership](bugs/short-membership-went-unseen.md) had no argument and no entry. They have since been fixed.

## Left to try

The README names their marked tests.

| case | silent? | the fix, and its cost |
|---|---|---|
| A client of 0.3.0 misses a dropped table's end | Yes | A higher version in the reports stops it, but also every library up to 0.6.0. To keep dropped tables would let the reports grow for ever. |
| A stock sink skips Debezium's truncate event | Yes, unless it has the manual's `truncate.enabled` | Always stop for `--emptied`, which would take healing from every sink that obeys the event. |
| Aborted records come again with other headers after an upgrade | Only to readers of uncommitted records | Refuse an upgrade after an unclean stop. |
| A kept table is attached and detached between two lists | Yes; its rows stay in its own topic | Move by the log, and not by the list. |
| A kept table's `TRUNCATE` in a gap, and its changes in `early` | No | A trigger on each kept table, and a replay of `early` that [may go negative](bugs/kept-table-lacked-its-last-rows.md). |
| Keys that a detached partition overwrote under an earlier release | No | Emit them again from the topic, while it has their records. |
| `purge` of a shared topic [with other rows in the way](bugs/purge-refused-every-shared-topic.md) | No | Copy all its tables afresh, and cut before the first copy. |
| A waiting request goes with a crash and the slot | The command has exited 1 | Keep requests in the catalog. |
| A reader of the secret repeats a waiting request | No | The same. |
| No command takes the rows of a table that has left the reports | No | A mark that brings its lane back. `LeftRowsIT` tests the way around. |
| An heir's delete leaves a kept row, before its move or its repair | Yes | [The other cases are fixed.](bugs/heirs-early-delete-leaves-a-kept-row.md) |
| Kafka loses records and their intent | Yes | [A write to the source](intents.md#what-is-left) before each transaction of output. Output would then stop when the source does. |
| A table appears, or takes a kept one's name, in a gap | No | The triggers run in a gap too, and could record that in a table. |

## Contradictions in the manual of 0.6.0

| it said both | now |
|---|---|
| No lock blocks a write, and the set-up and a trigger take exclusive locks | **Open.** A superuser's triggers no longer do. The set-up script and another administrator's still do. |
| Any DDL heals, and some gives a gap or waits | **Open** for the cases in the README. |
| PostgreSQL enforces `max_connections`, and a waking relay passes it | [A limit](bugs/unlimited-role-passes-max-connections.md), which both pages name. |
| A broker's death heals, and can stop a shard | A takeover mends a torn commit. |
| Two rows never share a key, and some types' keys can be alike | That was so only before 0.6.0, as the page now says. |
| A table has one partition by default, and several | A large one has several. |
| The config moves no table, and more `partitions` do | Only a new `topic` by itself moves none. |
| A restore stops the pipeline, and is repaired unasked | The second holds for a recovery to a point in time, as the README now says. |
