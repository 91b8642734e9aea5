# A rolling restart wrote an excluded column to the journal

**Found by** an outside tester of the operator's tools.

**Seen.** The coordinator had a config that included a table and excluded a column, and the relay had one with neither. Every value that was written reached `_journal`.

**Cause.** The relay routed whatever a mark named, but left columns out by its own config.

**Fix.** The coordinator writes [the record of withheld columns](../withheld-columns.md) before it publishes the table, and the relay reads it at the table's marks.
The reverse case was closed with it: a coordinator with the old config ends no exclusion while any node has other lists.

**Cost.** Taking a column off a list has its effect only after the last node's restart. A beat has one more field.

**Test.** `MixedConfigsIT`, `ExclusionReviewTest`, `RandomExclusionsIT`.
