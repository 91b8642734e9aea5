# `verify` failed just after a table was dropped

**Found by** a developer, with a test that drops a `debezium` partition.

**Seen.** `status --wait-live` had succeeded, and `verify` exited 1 with "it is retired, not live".

**Cause.** It leaves out the tables that are retired when it begins, but counted one that retired while it waited.

**Fix.** Such a table is left out too, if it leaves no rows.

**Cost.** None.

**Test.** `SharedKeysIT` meets this moment in most runs.
