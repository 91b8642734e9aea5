# A table that was dropped while it was `pending` announced no gap

**Found by** an outside tester who checked a record of writers and consumers, in a random run of partitions that came and went.

**Seen.** While the node was down, a partition was dropped, made again, written to and dropped. Its inserts had no events, and no report had a gap.

**Cause.** [The earlier fix](failed-then-dropped-had-no-gap.md) covered only failed lanes, as a plain drop leaves a lane `pending` too, and must be no gap.

**Fix.** A lane remembers whether it stopped because its table left the name, with nothing missed. Any sign that a table has had the name since undoes that. All other lanes announce a gap when they retire.

**Cost.** A table that is renamed and then altered or dropped before it retires gets a gap, though only its new name has missed anything. So may one whose drop was under way at the upgrade.

**Test.** `ConsumerFactsTest`.
