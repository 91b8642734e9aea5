# A bookmark's stale offset gave a false loss

**Found by** unit tests written for a lead about bookmarks whose topic was made again and has grown past their offset.

**Seen.** `MissingRecordsException` for records that were all there, for rows and for events.

**Cause.** The client searched the partition from its start only if the record at the offset was due, or there was none. If it lay beyond the cut, the search came
after other tables' later changes, or never. For events there was also no search if that record was the first after a truncate.

**Fix.** A partition whose head lies beyond the cut is searched at once if one of its lanes has a hole. For events, only a repair's truncate spares the search.

**Test.** `HoleAtCutTest.aStaleOffsetHidesNoRecord` and `aStaleOffsetHidesNoRecordThoughAnotherLanesRecordLiesThere`.

**Cost.** With a real hole beyond the cut, each round reads the partition again until one reaches the hole.
