# Two needless questions about kept rows

**Found by** independent testers (models).

| seen | cause | fix |
|---|---|---|
| A live partition was detached and renamed, and a new one took its name at once. It asked as if it had not been live. | A lane that follows a namesake was never whole, as that one may have gone unread. | It is whole if its rows were, and the move hands over a namesake that has never left the root. |
| A partition with parked records was dropped, made again and given `--fresh`. It asked about a failover. | Giving records up shared its code with a gap in the source's log. | Only such a gap can undo a table. |

**Cost.** None.

**Tests.** `ReturnsTest.nothingIsAskedIfANewLeafTakesItsNameAtOnceAndStays`, `UndoneTableTest.givingUpParkedRecordsUndoesNothing`.
