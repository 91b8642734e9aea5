# A kept partition returned, and deleted its rows by another kind of key

**Found by** an independent tester (a model).

**Seen.** A kept partition was detached, it and its root lost their keys, and it was attached. The sink was exact, and `verify` said that it was not.
In the reverse case, it left with a former key and came back with a real one. Its old rows were deleted by records with no key, which stopped a JDBC sink.

**Cause.** Keyed rows got deletes with the header `former_key`, which `verify` reads as keyless. In the reverse case, the note of the rows that a table has left has their columns, and not their former key.

**Fix.** Rows that had a key are deleted as keyed ones.

**Cost.** None.

**Tried and undone.** We put the former key into the note, and the sink outlasted the reverse case. Another tester (a model) then had a successor take the partition's rows, and attached the partition for another range. The deletes took the successor's 100 live rows from the sink, in silence, which is worse than a stop.
`OwnedRows` spares a sibling's keys only for records that it reads as keyed. It would have to do so for former keys too, while it still counts rows that share one.

**Also open.** A partition forgets its former key when it moves to another topic, as when its root is renamed, and then has none if it comes back. Nor has the successor of a root's only partition, if that was detached.
To keep it through every move would lend it to the siblings in a root that never had a key, and copy them all again. We did not build a narrower rule.

**Test.** `FormerKeyTest.oneThatReturnsWithoutItsKeyDeletesThemAsKeyedOnes`. `aKeptLeafThatReturnsWithAKeyDeletesItsRowsByTheFormerOne` and `aLeafKeepsItWhileItsRootHasAnotherName` are marked.
