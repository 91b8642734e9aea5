# A table that took a dropped one's name caused needless stops

**Found by** the simulator, in nine seeds of 63cd7cd5.

**Seen.** After a failover a table stopped, as it "came in a part of the log that the source may have lost" (15571, 32471, 49771, 58995, 62603, 69355).
Or a catch-all stopped, as "another partition has left unannounced" (20176, 33606, 86151).

**Cause.** In the first, a lane that had never started asked about the rows of a forgotten namesake, which no answer could delete.
In the second, a dropped partition's lane had events again, those of the new table, and so passed for one that had missed the drop.

**Fix.** The first does not ask. The second's report says that it follows a namesake.

**Cost.** A lone lane's report has an `intake` meanwhile.

**Test.** `UndoneTableTest.nothingIsAskedOfTheRowsThatAForgottenNamesakeHasLeft`, and `FamilyBarrierTest`.
