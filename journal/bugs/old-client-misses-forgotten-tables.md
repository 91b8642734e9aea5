# The 0.3.0 client misses a table that was dropped and forgotten

**Found by** the project itself, when 0.4.0 began to forget dropped tables.

**Seen.** A 0.3.0 consumer that is down from a table's drop until the table has left the reports never gets its last records, and no error.

**Cause.** That client learns of tables only from `progress`, and does not know `last_report`.

**No fix here.** The fault is in a released library, and the client has been right since 0.4.0. A pipeline that 0.3.0 began forgets no table unless its operator sets
`output.forget_dropped_tables`, so no upgrade sets it off. It takes that setting, or a new pipeline, together with the old library. The pipeline could make that library stop only by raising the version of its records,
which would stop 0.4.0's consumers too.

**Test.** None, as the build does not have that library. The README lists it all the same.
