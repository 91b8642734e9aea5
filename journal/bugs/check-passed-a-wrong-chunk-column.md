# `check` passed a misspelt `chunk_column`

**Found by** an outside tester of the operator's tools.

**Seen.** A live table stayed live, and failed at the next gap.

**Cause.** Only a start looked at the setting.

**Fix.** `check` compares it with the table's columns.

**Test.** `ChunkColumnCheckIT`.
