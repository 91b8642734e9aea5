# The first hour and the upgrades, on 0.8.0

The question was whether the README, the quick start and the upgrade work as written. A model followed them on real processes, once each, on five cores of a machine whose load average was 50 to 110.

## Upgrades in mid-copy

Each pipeline had two nodes, an embedded broker and 18 tables: in each of the three formats a keyed one, one with duplicates, one with no index, a small one and two partitions.
pgbench changed them all from before the old nodes started until the new ones were live, and also moved rows across chunk boundaries. `max_read_mb_s = 1` kept the copy going.

| from | to | PostgreSQL | at the stop | result |
|---|---|---|---|---|
| 0.7.0 (9e0c30da) | 9ae76826 | 18 | 11 tables copying, 83% | exact |
| 0.5.0 (35a32f09) | 9ae76826 | 15 | 12 tables copying, 39% | exact |
| 0.7.0 | 04f326d7 | 14 | 13 tables copying, 41% | exact |

`verify` ran under the writes and after them. A script that shares no code with Tidemark also summed the `json` and `debezium` topics through kcat, and compared them with the source.
It found no hole in `seq` and no truncate. `arrow` was judged by `verify` alone. The old `status` then refused the pipeline, and named the step.

**The manual misled.** Its second step was to wait for every table to be live, which in a first copy can take days. None of these runs waited, and the step now says so.

These runs did not cover events in `early`, three brokers, or an upgrade by an administrator who is no superuser. [An earlier check](outside-check-upgrade-0.8.0.md) has kept rows and old clients.

## The quick start

It ran from the release archive on PostgreSQL 18, as a database's owner with `CREATEROLE` and `REPLICATION`, and ended exact.

| find | change |
|---|---|
| The removal left Tidemark's three large objects. | The page's `sed` takes that line of the undo too. `QuickStartIT` now looks for them, and fails with the former page. |
| The page did not say that the script hands two steps back to such an administrator. | It lists them. |
| Until a superuser had made the event triggers, `check` said only to run the script again. | It names the superuser's step. Its last line, "check source.url", is still beside the point. |
| `destroy` said that only a superuser may drop the rest, though that administrator could. | It names both. |

## The demo

From a fresh clone at 9ae76826 it **gave up**, after its five minutes for the copy, at 87%. It sizes its load by the cores that it sees, and the five were shared with builds and a sweep of the simulator.
At 04f326d7, on the same cores, it ended exact after 174 s.

## The list of open bugs

A script compared the tests marked `@KnownIssue` with those that the README, the open bugs and the limits name. Each marked test is named, and each named test exists.
The named ones with no mark are those that the pages say pass. Some entries still have no test, and say so.
