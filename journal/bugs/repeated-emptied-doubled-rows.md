# One `resnapshot --fresh --emptied` doubled rows

**Found by** an independent tester (a model).

**Seen.** After a restore of Kafka, 7 of 60 kept `debezium` tables with no key had every row twice, and `verify` passed.

**Cause.** The command writes its mark again if a gap may have hidden it, and a lane's own start moves its gap. The second mark said again that the sinks were empty, so the first copy's rows got no deletes.

**Fix.** Such a mark always brings a base, and a lane whose `seq` has reached that ignores it. We left the command's repeats alone, as the source repeats requests too.

**Cost.** `--emptied` makes `seq` jump even in a table that has not failed.

**Test.** `RequestsTest.aRepeatedMarkDoesNotSayAgainThatTheSinksAreEmpty`.
