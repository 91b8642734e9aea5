# BillingMirror stopped once a table had had 1,600 columns

**Found by** an outside tester of clients and connectors.

**Seen.** A table of 400 columns was dropped and made again with new names, three times. The mirror ended with "tables can have at most 1600 columns", also after a restart.

**Cause.** The mirror altered one table for ever, and PostgreSQL counts dropped columns.

**Fix.** It drops columns before it adds any. If there is still no room, `ColumnRoom` makes the table anew with its rows, indexes and grants, in the cut's transaction.

**Cost.** That copies the table under an exclusive lock. Triggers are not carried over. A view on the table makes it fail, as do [policies and grants on columns](remade-mirror-table-opened-up.md).

**Later.** BillingMirror gave way to [the mirror](../mirror.md), which holds a lane's rows as text until all lanes agree. It does not make a table anew by itself, but loads one again that the user drops.

**Left open then.** A table that needs over 1,598 columns at once, beside the mirror's own two. Making it anew frees nothing there, and the old columns cannot go while another lane's rows may need them.
That would take a table for each lane.

**Test.** `MirrorTableIT.aTableIsFollowedThroughAnyNumberOfColumnNames` and the two after it, of which the last is marked.
