# A user's DDL audit trigger stopped all output

**Found by** an outside tester of the fix for [lost requests](request-lost-in-a-gap.md), which had brought it. No release has it.

**Seen.** After one `pause`, someone added an event trigger that writes to a table which it names without a schema. From its next start on the relay failed, while tables showed `live`.

**Cause.** Requests were kept in a comment, and each relay rewrote it. `COMMENT` fires event triggers, and they inherit the bare `search_path` of Tidemark's functions.

**Fix.** Requests are kept in an unlogged table, which takes no DDL. Two more places had the same mistake. A relay that replaces the slot now writes the guard only if it has changed, and one that cannot note its role's new name goes on.

**Turned down.** Catching every error around the comment, as no request would be kept under such a trigger. A logged table, which a publication of all tables would send to its subscribers. A large object, which would fail the dumps of other roles.

**Cost.** One more table. A crash or a failover empties it, so a waiting request is lost if the slot is lost as well (`KeptRequestsIT.aRequestOutlastsACrashAndTheSlot`).

**Other DDL.** 0.4.0 had three more commands that such a trigger fails. If the comment with a new guard is refused, a sequence holds the guard, which is now a number. If that with new patterns is refused,
an unlogged table holds them, and a sequence says so. After a crash the triggers then capture no new partition until a node connects. A table that cannot be published fails alone, with the error.

**Still open.** A table cannot join or leave the publication without DDL. An excluded one stays in it, and most errors there hold up the coordinator's other work on tables.
A wider `search_path` would let users run code as the administrator, and `session_replication_role` would hide Tidemark's DDL from a trigger that is there to see it. Neither was built.

**Test.** `KeptRequestsIT.aFailingEventTriggerStopsNeitherARequestNorANewSlot` and the four after it. `anExcludedTableLeavesThePublicationAllTheSame` is expected to fail.
