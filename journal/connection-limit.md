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
