# A refused change passed for a rename

**Found by** an independent tester (a model), with random migrations on real processes.

**Seen.** One transaction wrote to a table, moved it to another schema, revoked Tidemark's right on it, and made a namesake. The writes had no events, and no gap was announced.

**Cause.** A change that may not be read is delivered as a refusal, with the name that the table has at the commit. The lane took a refusal under another name for a rename, which misses nothing.

**Fix.** A refusal that may stand for a change stops the lane that follows that relation, whatever name it has. Such refusals already say that images have changed, and a rename does not.

**Turned down.** Giving each refusal the name that its table had at that change. The log does not always tell it, and a wrong name would again be silent.

**Cost.** A needless gap for the old name, if one command both renames a table into a refusal and changes which of its columns are excluded.

**Test.** `EventsWriterTest.aRefusalUnderAnotherNameIsAGapOnlyIfItMayStandForAChange`.
