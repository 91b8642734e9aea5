# A lane with no rows asked about another name's detach

**Found by** the simulator (family seed 2317), once only half of its runs answered `--delete-rows`.

**Seen.** A kept partition was renamed just before its first start, and detached under the new name. A new partition took the old name, had to move, and stopped for `--keep-rows`.

**Cause.** The catalog had admitted the first table, though its start was void. So the move's mark told of a detach.

**Fix.** A lane that has never had rows, and follows a table that the log shows in its place, has nothing to ask. It still retires with an `error`.

**Cost.** None.

**Test.** `ReturnsTest.norIfTheDetachedOneHadLeftTheNameBeforeAnyStart`
