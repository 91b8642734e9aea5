# An upgraded server was refused once `source.url` had been edited

**Found by** an outside tester of restores.

**Seen.** A standby was added to the URL. After a later `pg_upgrade` in place, every node ended, saying that the name captures another database.

**Cause.** The binding kept its first address for ever.

**Fix.** Each relay records its address. Changes within an epoch are ordered by a revision.

**Cost.** Another database at the source's old address is now refused.

**Test.** `RestoreDetectorTest`.
