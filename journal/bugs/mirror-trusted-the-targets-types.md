# The mirror deleted the wrong row, and cut text

**Found by** an independent tester (a model).

**Seen.** Two `citext` keys differed in the source's locale and were equal in the target's, so deleting one deleted the other. In a `SQL_ASCII` target, a `varchar(10)` held `Düsseldor`. Both tables were exact.

**Cause.** A keyed row was found by the target's `=` alone. That encoding was allowed, and counts bytes. An explicit cast to a type with a length cuts in silence.

**Fix.** Keys are compared byte for byte as well. The target must be UTF8. Casts leave out a string's length, so that the column refuses what is too long; that also holds for a kept partition that follows a new type.

**Cost.** A mirror in a `SQL_ASCII` database must move to another.

**Test.** `MirrorTablesIT.ofTwoKeysThatAreEqualInTheTargetOnlyTheOneWithTheSameTextIsRemoved`, `aValueThatIsTooLongForItsColumnBlocksTheTableAndIsNotCut`, and `MirrorIT.aTargetThatCountsBytesForCharactersIsRefused`.
