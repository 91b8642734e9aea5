# A second reading of the tests that changed after 0.8.0

A test that is replaced must be as strict as the one before, in the judgement of someone who did not write the change. A developer (a model) who had written none of these read them between fc9b421c and 635d9220.
The verdicts come from reading the tests and the code beside them. No fault was planted to prove a looseness.

## The simulator

| change | verdict |
|---|---|
| `Oracle.healed` accepts that a replay has made a `debezium` lane's lost records again | The reason is sound, as a sink then holds nothing that the topic lacks. **Too loose, and tightened.** It compared only the last lost record. And a lane kept only its latest loss, so a second power loss that took less could hide the first. Each loss is now kept, and all its records must be back. |
| `Oracle.mayJumpEarly` lets a gap record have a base itself as its `seq` | **Wider than its reason, and tightened.** It is for a table that ends with a lost history, whose gap begins at 0. It must now begin there. |
| `FamilyOracle.checkEvents` allows a gap from 0 where a name's events change partition | The gap is held to that very position. **But it was too loose, and is tightened.** An undisturbed table used to have no gap, so each of its changes had to be an event. The new gap covers everything before the move, and so excused an event that the former topic had lost. Such a table's gaps now excuse nothing. |
| `FamilyOracle` lets a former placement's gap record have a lower `seq` | As strict for consumers. It holds only for a gap record that says no more than one which the same topic has had, so skipping it loses nothing. |
| `FamilyOracle.isInAShardsGap` | The same condition, moved into a method. |
| `MovingEventsOracle` and `requireWordOfAStop` | Only new checks. `checkRoots` is left out after a lost history if leaves may await a move, so nothing checks that case. It had no check before either. |
| `POWER_LOSS` meets only faults that lose nothing | Nothing is excused, but one seed in 17 no longer has the faults that lose data. No seed has a power loss together with a second kind of loss. |
| `REPLAY_WHOLE_WINDOW` is planted at `test` in place of `sees` | The same shortcut: every change of the window counts as unseen. |
| `JUDGE_ALL_PAGES_BY_THE_FIRST_TOKEN` is planted at the lookup by page | The same shortcut: the high mark's token judges every page. |

With the three tightenings, seeds 0 to 3,199 passed, and so did 500 seeds that all had `RESTORE_KAFKA`. Of 500 that all had `POWER_LOSS`, seed 484 failed in `ArrivalOracle`, which none of this touches.
There two tables that had not started swapped names while a column was in doubt, and a change just after had no event. It was not traced further.

## Other tests

| test | verdict |
|---|---|
| `WorkingCopiesIT.aCopyThatHasOutlivedItsOriginalIsCapturedUnderAnotherName` | As strict. It asserted the leak: a copy of an excluded table came out after any rename. That very sequence must now stay out, and the replacement shows that a name in `include` still releases a copy. |
| `ServerChecksIT.notesBeforeAndAfterTheSetUpThatAPlainOwnersDumpNeedsAnOption` | Stricter. It asserted a warning about a fault that is now fixed. `StrayGrantsIT.theDatabasesOwnerMayReadAllThatADumpDoesButNotTheSecret` locks and reads all that a dump does, as that owner. It does not run `pg_dump` itself, and nor did the old test. |
| `LargeRowsIT.purgeDeletesTheBlobsOfAColumnThatIsExcludedLater` | Stricter. The secret's blob must still be gone. `verify` must now pass with no `resnapshot`, and an event's blob must stay. |
| `MovesTest.aTableThatFailedBeforeItHadAnEventsTopicBeginsThatWithAGapAfterItsMove` | Stricter. It has four cases for two, on a real merger's report. The case that turned round had asserted a missing gap. |
| `EventsWriterTest.eventsGoOnWithNoGapOrJumpWhenTheTablesOwnTopicIsLost` | As strict. It still lists every record. The jump that it now expects is in the manual, and its gap is empty. |
| `CopyingTest.aParkedTableKeepsItsRunsWhileAnotherIsScanned` | Renamed, with the same assertions. A parked table now gives its runs up, which a new test asserts. |

## Two later changes

These were only read.

| change | verdict |
|---|---|
| `FamilyOracle` accepts the gap that stands for a partition's truncate | As strict about lost changes: an undisturbed table's gaps excuse none, so each change must still be an event. Slightly looser about needless gaps. It takes the record's word that there was a truncate, and does not look that up in the source. |
| `SimulatedSource.pages` takes no time once the faults are over | As strict about what is emitted. **Less strict about healing,** as it changes the test's timing: a relay that made too many look-ups would now heal all the same. The reason, batches of one row, holds for only half of the seeds, and the change is for all. It has since been confined to those. No test here shows that a real relay keeps up. |

## A marked test that showed something else

`MirrorIT.aParentByInheritanceHasItsChildrensRows` was marked as a known issue, and did fail. But its tables lacked `REPLICA IDENTITY FULL`, so it never reached the query that it was about. `@KnownIssue` accepts any failed assertion.
