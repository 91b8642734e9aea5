# A table that was truncated every few seconds never went live

**Found by** an outside tester of PostgreSQL.

**Seen.** With `TRUNCATE; INSERT` every 3 s, beside write transactions of 5 s on another table, a `json` topic got only truncates, and a `debezium` topic nothing.

**Cause.** A truncate froze a lane that had no chunk yet, and every `debezium` lane. The next start then waited for all open transactions, and the next truncate came first.

**Fix.** The truncate begins the next generation itself, and keeps the barrier that the lane had. A chunk must also have seen the truncating transaction, which is all that a new barrier would add.

**Turned down.** Calling the lane live at the truncate. Only a read shows that its shape is still right, and a replay of 0.4.0's journal would have given other records.

**Cost.** A copy's saved state has one more field. A table that is truncated faster than it can be read once still does not go live.

**Test.** `TruncatedTableTest`.
