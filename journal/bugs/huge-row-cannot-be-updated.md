# A row of over 1 GB could not be updated after set-up (partly open)

**Found by** an outside tester of PostgreSQL.

**Seen.** Its updates and deletes failed with "invalid memory alloc request size", even with the large columns excluded.

**Cause.** Under `REPLICA IDENTITY FULL`, PostgreSQL gathers the whole old row in one allocation, whatever is published.

**Fix.** `check` and the printed script name each table with over 1 GB out of line, before anything is changed. The script looks for such a row by the stored sizes, and leaves that table alone.

**What is left.** A row can grow that large later, and the script looks only through a table's first 4 GB. No fix is possible for the first: the error comes before any code of ours could run,
short of a trigger on every write, and Tidemark needs the old row. A scan of terabytes at set-up, with no brake, would harm more writers than it saves.

**Cost.** The script reads up to 4 GB of each such table, once.

**Test.** `HugeRowIT`, whose second case is expected to fail.
