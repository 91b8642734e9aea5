# Nothing noticed that `schemas` was deleted

**Found by** an independent tester (a model).

**Seen.** `status` was silent. The next DDL made the topic again with one table's record, and then `verify` passed too, though consumers lacked every other table's columns.

**Cause.** A commit saved the offsets of the tables' topics and of `early`, but nothing of `schemas`.

**Fix.** A commit's place says how far the shard's partition of `schemas` reaches. `SchemasWatch` compares that at a takeover and every 5 s, and a partition that ends short halts its shard. `new-epoch` then describes and copies every table again.
Writing only the present columns again was turned down: older records would be read by the wrong ones, and dropped tables' last reports would be gone with no word.

**Cost.** Each shard asks for one partition's offsets every 5 s.

**Still open.** Only the end is compared. That misses the deletion of the oldest records, and a topic that is made again and filled to its old length between two looks.

**Test.** `LostHistoryIT.stopsWithoutItsSchemasUntilANewEpochDescribesEveryTable`. `UpgradeIT` goes on from places that lack the field.
