# Changing `decimal_strings` failed every table with a decimal

**Found by** an outside tester of the operator's tools, and by one of the clients.

**Seen.** After the restart each such `debezium` table failed with "what was emitted cannot be read back", and its later changes had no events.

**Cause.** The start counted as a repair, which read the old records with the new setting. Had that worked, a later delete would have named a row that consumers never had in that form.

**Fix.** A change in how any column is written ends the old output, as a change of format does: its rows are deleted as they were emitted, and then copied. Changes go to `early` meanwhile.
Before, a change of format from `debezium` had a gap for that time.

**Cost.** A delete and a read for each row of those tables.

**Test.** `ChangedSettingsTest`.
