# Short denials added up, and failed a table

**Found by** an outside tester of the operator's tools.

**Seen.** A table's topic was denied for 2 s at a time, with all caught up in between. The sixth denial failed the table.

**Cause.** A shard had one count of the time that it had waited, which only ten quiet minutes cleared.

**Fix.** Each topic has its own count. It ends once the shard has committed all that it had emitted when it was refused.

**Turned down.** Ending it at any commit. A run can commit what precedes the refused record, so a lasting denial might never fail its table.

**Cost.** Each topic that stays denied holds up its shard for 30 s, unless it is [denied together](denied-topics-waited-in-turn.md) with another.

**Test.** `DeniedTopicsIT`.
