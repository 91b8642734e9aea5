# A renamed label was missed for a table that another transaction had just attached

**Found by** an outside tester of the core.

**Seen.** One transaction attached a live table to a parent, added an enum column to the parent and filled it. Another renamed a label before that committed.
The topic kept the old label, and a later delete removed a row that consumers never had, marked `exact`. `INHERIT` did the same, and so did a change to the attached table's row type.

**Cause.** The first transaction claimed the type for the parent alone, and for nothing if it had created the parent. The second could not see the uncommitted link to the child.

**Fix.** A transaction also claims the type for each table that it has attached below the altered one.

**Cost.** One more look at the family of an altered table. Making and attaching 600 partitions in one transaction took 10.9 s, against 10.1 s without it (one run).
Attached tables count towards the 32 claims, beyond which a rename may copy too many tables again.

**Test.** `OverlappingDdlIT.aTypeThatJoinsThroughANewParentIsNotMissed` and `aRowTypeThatIsChangedThroughANewParentIsNotMissed`.
