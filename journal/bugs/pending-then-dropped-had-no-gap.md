# A table that was dropped while it was `pending` announced no gap

**Found by** an outside tester who checked a record of writers and consumers, in a random run of partitions that came and went.

**Seen.** While the node was down, a partition was dropped, made again, written to and dropped. Its inserts had no events, and no report had a gap.

**Cause.** [The earlier fix](failed-then-dropped-had-no-gap.md) covered only failed lanes, as a plain drop leaves a lane `pending` too, and must be no gap.

**Fix.** A lane remembers whether it stopped because its table left the name, with nothing missed. Any sign that a table has had the name since undoes that. All other lanes announce a gap when they retire.

**What the fix broke.** At first any later DDL on the relation counted as such a sign, so a renamed schema gave a needless gap. An outside tester of the fix found that. Now only DDL that shows the name counts.

**Cost.** A table whose drop was under way at the upgrade may get a needless gap.

**Test.** `ConsumerFactsTest`.
