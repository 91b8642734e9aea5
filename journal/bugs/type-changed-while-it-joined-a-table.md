# A label was renamed while another migration added a column of its enum

**Found by** an outside tester of PostgreSQL.

**Seen.** The topic kept the old label for good, and a later delete took away a row that consumers never had, marked `exact`.

**Cause.** Changing a type locks no table, and adding a column does not lock its type. The trigger looked for the type's tables when the command ran, and saw neither an uncommitted
column nor a later one. Composite types, and tables made meanwhile, had the same hole.

**Fix.** Whichever comes second finds the first (`types.sql`). A table is refused while an open transaction has replaced a catalog row of one of its types, and goes on by itself afterwards.
A transaction that adds a column holds a shared advisory lock for the type and the table, which the trigger of a later change reads from `pg_locks`. Neither waits.

**Turned down.** Looking again at the commit leaves a window, and a long one for a prepared transaction. Waiting for the other transaction would hold writers up.
We expected `ADD COLUMN` of a composite to overlap an open `ALTER TYPE` too, but PostgreSQL makes it wait.

**Cost.** A table that is altered, created or first described during such a change is `failed` until that ends, and has a gap, even if the change is rolled back. A command that alters columns reads `pg_locks` once.

**Test.** `OverlappingDdlIT`: `aTypeThatIsChangedWhileItJoinsATableIsNotMissed` and the three after it.
