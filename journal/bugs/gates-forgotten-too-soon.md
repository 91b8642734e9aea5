# Records of excluded columns were forgotten too soon

The simulator found each of these once in about 80,000 seeds. Each let a renamed secret through.

| cause | fix | test |
|---|---|---|
| A first table was sighted and then dropped, and its sight went at once. The source was restored to before the drop, while no relay had begun, so nothing noticed. The table then went by its names. | A sight ends as a gate does: once the relay has passed the drop, and with a note of what it withheld. | `EndedGatesTest.aSightOutlastsADropThatIsUndoneBeforeTheRelayHasBegun` |
| A restricted table left its name to another, unseen, before a new epoch. The namesake took the old gate over, and that ended the search for restricted tables. The first table then went by the section of its new name. | Only the gate's own relation ends that search. A namesake leaves the record that a lost catalog leaves, which lasts until every table has a gate. | `LogGatesTest.aTableWaitsUnderItsNewNameThoughANamesakeHasTakenOverItsGateOfTheLastEpoch` |
| The same, but both tables' gates had that name when the epoch began, and were merged. The namesake passed for the only owner. | A merged record has no relation if the other gate denied a column. | `LogGatesTest.aTableWaitsUnderItsNewNameThoughTwoGatesOfTheLastEpochHadItsOldOne` |

The second fix has a price. After a restore from a dump no relation is its gate's own, so a table that is made in the first seconds of that epoch waits for `allow`.
