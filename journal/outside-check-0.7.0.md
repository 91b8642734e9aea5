# Outside checks of 0.7.0

Independent testers (models) read the code and ran it on real processes. Each fixed find has its file in [bugs/](bugs), and the others are in the [known issues](../docs/known-issues.md).

| part | commit | minutes | finds | what held |
|---|---|---|---|---|
| The core, with a record checked against the promises | 79975cd0 | 45 | 7 | Seven recorded runs, with 1.3 million records |
| Clients and connectors | 79975cd0 | 45 | 5 | Clients beside three brokers; a `{root}` topic in a real sink |
| The operator's tools | 79975cd0 | 55 | 7 | A killed `upgrade`, failovers with a synced slot, rolling edits |
| The fixes for sinks, configs, names and the store | 44c8c3ed | 25 | 8, most of them caused by those fixes | An upgrade with numeric keys |
| The fixes for torn commits | 493562f1 | 30 | None, but it could run almost nothing | An upgrade from 0.6.0 in mid-copy |
| The fixes for kept rows and lanes | 455bae87 | 30 | 2, both open | Returns with no loss; a stored copy through an upgrade |
| The fixes for rights and arrivals | 91234269 | 20 | 6, five of them caused by those fixes | The upgrade from 0.6.0, on PostgreSQL 14 and 18 |

The machine was overloaded for much of that time, so none of them judged lag. No fix's cost in speed has been measured.
