# `tail` printed an `arrow` alter as text

**Found by** two independent testers (models).

**Seen.** `"alter":"{\"add\":…}"`, where a `json` record has `add`, `drop` and `rename` as members. A script that followed the rules of `json` changed no row.

**Cause.** The batch's column `alter` was printed like any other.

**Fix.** Its members are printed in its place.

**Cost.** None.

**Test.** `ArrowCodecTest.aRecordPrintsAsTheJsonFormatsRecords` now has an alter, and failed with it.
