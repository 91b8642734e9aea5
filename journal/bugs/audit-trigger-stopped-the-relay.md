# A user's DDL audit trigger stopped all output

**Found by** an outside tester of the fix for [lost requests](request-lost-in-a-gap.md), which had brought it. No release has it.

**Seen.** After one `pause`, someone added an event trigger that writes to a table which it names without a schema. From its next start on the relay failed, while tables showed `live`.

**Cause.** Requests were kept in a comment, and each relay rewrote it. `COMMENT` fires event triggers, and they inherit the bare `search_path` of Tidemark's functions.

**Fix.** Requests are kept in an unlogged table, which takes no DDL. Two more places had the same mistake. A relay that replaces the slot now writes the guard only if it has changed, and one that cannot note its role's new name goes on.

**Turned down.** Catching every error around the comment, as no request would be kept under such a trigger. A logged table, which a publication of all tables would send to its subscribers. A large object, which would fail the dumps of other roles.

**Cost.** One more table. A crash or a failover empties it, so a waiting request is lost if the slot is lost as well (`KeptRequestsIT.oneOutlastsACrashAndTheSlot`).

**Still open.** Some DDL cannot be left out: storing new `include` or `exclude` patterns, accepting a new guard, and publishing a table. Such a trigger fails those, as in 0.4.0, and the first two stop the relay.
No fix was tried. Going on with the old patterns would publish partitions that are now excluded, and a wider `search_path` would let users run code as the administrator (`KeptRequestsIT.norARelayWithNewPatterns`).

**Test.** `KeptRequestsIT.aFailingEventTriggerStopsNeitherARequestNorANewSlot` and `norARelayWhoseRoleHasANewName`.
