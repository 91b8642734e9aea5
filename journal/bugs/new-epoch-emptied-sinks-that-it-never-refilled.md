# A new epoch had sinks emptied that it never refilled

**Found by** an independent tester (a model), with the config of the handover from Debezium.

**Seen.** With `copy = false`, `new-epoch` refused until every sink was emptied, and listed the table as copied again. It was never read, so the sink got none of its 1,000 rows back.

**Cause.** `Survey` took every included table for one that is copied, and asked about sinks by the format alone.

**Fix.** It asks the rule by which the lanes get their debts, and lists tables with only an events topic apart. It asks for no emptying if nothing is copied. Otherwise its question exempts the sinks of events topics, and has the tables moved aside that no copy refills.

**Cost.** None.

**Test.** `StreamingIT.aNewEpochAsksToEmptyOnlyTheSinksThatItRefills`.
