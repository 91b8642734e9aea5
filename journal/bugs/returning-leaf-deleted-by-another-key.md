# A kept partition returned, and deleted its rows by another kind of key

**Found by** an independent tester (a model).

**Seen.** A root lost its key, a kept partition was detached, the key came back, and the partition was attached. Its old rows were deleted by records with no key, which stopped a JDBC sink. In the reverse case the sink was exact, and `verify` said that it was not.

**Cause.** The note of the rows that a table has left had their columns, and not their former key. In the reverse case, keyed rows got deletes with the header `former_key`, which `verify` reads as keyless.

**Fix.** The note has that key, and the deletes are of the kind that the rows' records were.

**Cost.** One more field in such a note.

**Still open.** A partition forgets its former key when it moves to another topic, as when its root is renamed, and then has none if it comes back. Nor has the successor of a root's only partition, if that was detached. To keep it through every move would lend it to the siblings in a root that never had a key, and copy them all again. We did not build a narrower rule.

**Test.** `FormerKeyTest.aKeptLeafThatReturnsWithAKeyDeletesItsRowsByTheFormerOne` and `oneThatReturnsWithoutItsKeyDeletesThemAsKeyedOnes`. `aLeafKeepsItWhileItsRootHasAnotherName` is marked.
