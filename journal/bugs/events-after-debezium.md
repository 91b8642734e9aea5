# A table that once had the `debezium` format stopped every consumer of events

**Found by** a tester of the client, in the code.

**Seen.** After a change from `debezium` to `json`, a new consumer of events called the old records damaged. A dropped `debezium` table stopped every subscription to all tables for good.

**Cause.** The client went by the lane's present format.

**Fix.** It looks up each record's format in `schemas`, passes over those that it cannot read, and gives them as a gap.

**Cost.** None.

**Test.** `EventsTest`.
