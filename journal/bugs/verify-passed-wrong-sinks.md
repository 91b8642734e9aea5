# `verify` said exact where a sink was wrong

**Found by** independent testers (models), beside five other bugs.

**Seen.** It exited 0 where a kept table had come back and counted twice, where rows had changed partitions, where a sink rounded keys, and in some runs where a staging table had deleted a partition's rows.

**Cause.** It excused every row under `on_drop = "keep"`, read each partition by itself, and looked at no keyless record before `first_seq`. It kept a plain table's keys apart from a family's for as long as that table was reported.

**Fix.** It reads `schemas` for what came before the present copy.

- `LeftRows`: rows are kept only of a table that is gone. If a later lane has the relation of a last report, that report's rows must have been deleted, by key or by count.
- `MovedRows`: no row may have earlier records in another partition, under its Kafka key or the columns of an earlier key.
- A table whose keys lack a decimal's precision is named, with its remedy.

We first meant to demand that all keyless records below `first_seq` add up to nothing. But `resnapshot --fresh --emptied` leaves them standing on the operator's word, and it is the remedy.

**Cost.** A topic with several partitions and more than one copy takes a second sort of its keys.

**What remains,** by reading. A restore from a dump gives a table another relation, so rows that 0.6.0 doubled across one pass for a namesake's.

**Test.** `SinkAuditTest`.
