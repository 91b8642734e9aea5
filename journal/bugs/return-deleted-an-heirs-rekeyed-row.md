# A returning partition deleted a key that its heir had deleted already

**Found by** an independent tester (a model).

**Seen.** A kept partition was detached, and another took its rows. The root's key then gained a column. When the first came back, a JDBC sink that went by the old key had 1 row of 101.

**Cause.** Its deletes spared only the keys under which a sibling had left a row. The heir's last record under the old key was the delete before its new copy.

**Fix.** A returning table spares each key that has any later record of another table. A sink that goes by key has lost its row either way. After Kafka has lost records it deletes as before, as a sink may have got later ones of its own.

**Cost.** None.

**Test.** `OwnedRowsTest.itDoesNotDeleteAgainWhatItsHeirHasDeletedForAnotherKey`
