# `TidemarkGap` stayed quiet after a restore

**Found by** an outside tester of the operator's tools. Through a restore from a dump and a lost slot, `tidemark_last_gap_position` read 218141192, 218141192 and 26018152.

**Cause.** The rule needs the position to rise, and a restore takes positions back. A failed table also kept a gap of the former history, which hid those of the new one.

**Fix.** The rule also fires when the new metric `tidemark_epoch` rises. At a restore, a lane that has a gap announces one from 0 to the new position.

**Turned down.** Firing at any change would fire when the table with the latest gap is dropped. Folding the epoch into the position passes what a float holds exactly.

**Cost.** One more metric, and a field of `status --json`.

**Test.** `ConsumerFactsTest.noGapOfAFormerHistoryOutlastsARestore`, and `AlertsIT`.
