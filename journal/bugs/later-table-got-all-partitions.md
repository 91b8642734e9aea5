# A later table was sized as if it were the only one

**Found by** the full test run.

**Seen.** A table of 4.5 GB beside 70 GB got 32 partitions instead of 2. It was never released.

**Cause.** The fix that lets the relay place a brief partition first filtered the list of tables, from which `Sizing` and `ShardChooser` also take the whole load.

**Fix.** They get the whole list again.

**Cost.** None.

**Test.** `SizingIT`
