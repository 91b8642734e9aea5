# A scan lost rows when the grant changed under it

**Found by** an outside tester of PostgreSQL.

**Seen.** During a keyless scan, the grant on the table was replaced by one on its columns. The table went live with 83,616 of 250,000 rows, marked `exact`.
Granting `ctid` in mid-scan counted rows twice.

**Cause.** Each reader decided for itself how the table was cut. One with no right to `ctid` read the whole table as piece 0, and gave every other piece as empty.

**Fix.** The scan's extent, which its first reader takes and all share, decides. Zero means one piece. A reader that cannot cut by any other extent fails, and the
scan starts over. The right to `ctid` is now always asked for. It had been inferred from the right to lock, which `UPDATE` gives too, and such reads failed for ever.

**A slip.** That query had run only under column grants. It gave `to_regclass` a name in the `U&` form, which that does not parse, so for a while no table with
a control character in its name could be read. `SetUpIT` caught it. The server now quotes the name.

**Looked at too.** Row security raises an error, a table that was rewritten before the lock is noticed, a `COPY` that fails ends no table of a batch, and a missing run
gives the scan up. None of these passes for "no rows".

**Cost.** One more query of the catalog for each snapshot.

**Test.** `ChangingGrantsIT`.
