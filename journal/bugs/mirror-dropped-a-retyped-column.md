# A new type cost the mirror's users their indexes and grants

**Found by** two independent testers (models).

**Seen.** The source renamed an enum label, or gave a decimal more digits. Every index and grant on that column of the mirror went with no word, and the column moved to the end.

**Cause.** The `alter` record lists such a column under `drop`, as its values are void until a repair. The mirror dropped it and added it again.

**Fix.** A column whose id stays is emptied in place. Rows are removed by their other columns first, so that only the rows which the repair left alone have to be emptied. An index that cannot take the new type blocks the table.

**Cost.** A new type rewrites the table, and builds users' indexes again.

**Test.** `MirrorTablesIT.aColumnWhoseValuesTheSourceRewritesKeepsItsPlaceItsIndexAndItsGrant`.
