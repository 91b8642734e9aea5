# A fresh `debezium` copy left deleted rows downstream

**Found by** a review of the manual against the brief.

**Cause.** After a loss `seq` jumps, and with no truncate a repair cannot read the topic back across the hole. `resnapshot --fresh` abandoned the old records, so a row that was deleted meanwhile never got a delete.

**Fix.** Before the copy, a reader takes the last record of each key from whatever the topic has, holes or not, and the lane deletes those rows. `fresh_seq` changes before these deletes, where `seq` may jump, and again after them.

**Cost.** A delete for each row, so a sink is empty until the copy has filled it, as after a `truncate`.

**Not possible.** If a key's last record has expired, nothing names the row any more. A table with no key is left as it was. Consumers of those need `fresh_seq`.

**Tests.** `FreshCopyIT`, `CompactionIT`.
