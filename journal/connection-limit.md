# Holding `source.max_connections` while nodes fail

## The problem
The outside check once saw 12 connections against a limit of 10. It did not recur in six reruns, so the
cause comes from reading the code. Nine were in use. If the coordinator and the relay were frozen, a new
coordinator, a new relay and a test connection could each take the one spare at once, which makes 12.
A backend also outlives its client: the coordinator's loop did so for up to 400 ms.

## Options
- **More spares.** Commands ask nobody, so no number is enough.
- **Count on connecting, and leave if there are too many.** The extra connection has been made by then.
  And in a rolling restart to a lower limit, a new relay would be turned away until the copy ends.
- **The role's `CONNECTION LIMIT` (chosen).** `InitializeSessionUserId` checks it before the backend
  shows under the role's name. Its race can turn two away where one would fit, but admits none too many.

## What a hard limit needs
| danger | answer |
|---|---|
| WAL senders are not counted. | The relay ends its predecessor from an ordinary connection, under a lock, and then connects. |
| Frozen nodes hold every place, so nobody can get in to end them. | Two of the coordinator's connections have `idle_session_timeout`. |
| `verify` holds the spare for minutes, and waits for a relay that needs it. | The coordinator takes a reader away for each command. |
| "Too many connections" looks like a lost source, and moves roles. | It counts as an answer. |
| The application logs in as the same role. | The script then sets no limit. |

No limit binds a superuser. For that case a new coordinator waits until the server shows room, a new
relay waits for the coordinator, and `client_connection_check_interval` ends a backend within 50 ms of
its client. docs/postgresql.md lists what can still coincide.

## Do the gates still earn their lines?
Once the server enforced the limit, the node's own `Gate`, with its two wrappers and `SourceHealth`, looked like 450 lines to delete. They do two jobs,
and we switched both off in a copy of 3a01c6d.

**Admission** matters where the server has no limit, as for a superuser. Three nodes copied from PostgreSQL 15 with `max_connections = 9`. Each was
frozen twice for 4 s, and two were then killed and started again. We counted the connections every 10 ms, about 7,800 times in each run.

| | most connections | samples over the limit |
|---|---|---|
| With the gates, two runs | 9, 9 | 0, 0 |
| Without, two runs | 11, 11 | 87, 64 |

**Noticing that the source is out of reach** is the other job. In `FailoverBenchmark /tmp store 20 500 cut-relay`, on three busy cores, the worst lag was
3.6 s with the gates. Without them the output had not caught up when the run was ended, almost two minutes later (one run each).

So they stay: without them P4 is broken for a superuser, and a relay that is cut off is not replaced.

## Details, as built

### Load on the source

The cluster divides `source.max_connections` like this:

| connections | for |
|---|---|
| 2 | the relay: one for the log, and one that watches its role's rights |
| 2 | the coordinator: one for heartbeat marks and watching the writers, and one for tables |
| 1 | the watchdog, which [ends reads that writers wait for](../docs/postgresql.md#locks) |
| 1 | a spare, taken in turns and never for long: a handover, a test connection, a command |
| the rest | readers, spread evenly over nodes |

A reader's connection is given to another node only after its holder has reported it closed, or the
coordinator has ended it. A command that runs for over a second, such as `verify`, takes a reader's
place, so that the spare is free again. A new coordinator opens one connection until its predecessor's
are gone, and no new relay starts before that.

### Connections

Nodes and commands together hold at most `source.max_connections`. The cluster [shares them out](../docs/cluster.md#load-on-the-source), and the server
enforces the limit. With the default of 16, the script gives the role a `CONNECTION LIMIT` of 15, and a node or command that finds it reached waits.

The sixteenth connection is the WAL sender, which PostgreSQL does not count. A new relay ends its predecessor's WAL sender, and sees it go, before it
opens its own. Frozen nodes cannot keep everyone else out, because the server closes a frozen coordinator's first connection after 2 s.

When you change `source.max_connections`, `check` asks for the new limit. While the role's limit is lower than that, or others log in as the role,
the copy gets fewer readers.

Some roles get no limit. PostgreSQL limits no superuser, and the script limits no role that owns objects, may write to tables, or is in use by
something else. The cluster then keeps to the limit by itself. It is a [known issue](../docs/known-issues.md) that it can pass it for a moment if two of these events coincide: a command starts, a node
makes a test connection, the relay or the coordinator moves, or the relay asks why its WAL sender is silent or a message is wrongly signed. With any role, a relay that is frozen
in the middle of connecting can add a WAL sender for a moment when it wakes.
