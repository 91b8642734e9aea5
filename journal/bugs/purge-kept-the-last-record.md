# `purge` kept the last old record

**Found by** an outside tester of the operator's tools.

**Seen.** A table with `on_drop = "keep"` was dropped, and made again with an excluded column. One old row outlived `purge --yes`.

**Cause.** The record before the first clean schema was taken for a truncate. Here the truncate comes after the schema.

**Fix.** That record is read, and stays only if it is a truncate. The search also steps over stray records, which could have ended it early.

**Test.** `PurgeAfterMigrationsIT`.
