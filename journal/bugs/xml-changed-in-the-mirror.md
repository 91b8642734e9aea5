# XML changed in the mirror

**Found by** two independent testers (models).

**Seen.** A document lost the blank line after its declaration, so `verify --target` failed for good. One with a control character, which `xmlelement` stores, blocked its table.

**Cause.** PostgreSQL drops a leading newline each time that it prints `xml`, and does not read all that it prints.

**Fix.** Such a column is `text` in the mirror. Putting the newline back would not have helped the second case.

**Cost.** Queries that use XML functions need a cast. A mirror of release 0.8.0 changes these columns at its first cut, which a view on one of them blocks.

**Test.** `MirrorTablesIT.xmlKeepsTheTextThatTheSourcePrints`, and `MirrorUpgradeIT`.
