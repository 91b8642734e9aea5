# Nothing noticed that `schemas` was deleted

**Found by** an independent tester (a model).

**Seen.** `status` was silent. The next DDL made the topic again with one table's record, and then `verify` passed too, though consumers lacked every other table's columns.

**Cause.** A commit saved the offsets of the tables' topics and of `early`, but nothing of `schemas`.

**Fix.** A commit's place says how far the shard's partition of `schemas` reaches. `SchemasWatch` compares that at a takeover and every 5 s, and a partition that ends short halts its shard. `new-epoch` then describes and copies every table again.
Writing only the present columns again was turned down: older records would be read by the wrong ones, and dropped tables' last reports would be gone with no word.

**Cost.** Each shard asks for one partition's offsets every 5 s.

**A second fix.** At first only the end was compared, which missed the deletion of the oldest records. The place now has the start too. A blank shard takes it as it then is, and so does an upgraded one.

**Still open.** A topic that is made again and filled to its old length between two looks is missed.

**Test.** `LostHistoryIT.stopsWithoutItsSchemasUntilANewEpochDescribesEveryTable` and `stopsWithoutTheOldestOfItsSchemas`. `UpgradeIT` goes on from places that lack the field.
