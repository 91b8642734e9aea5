# A type's name ended every node

**Found by** an outside tester of clients and connectors, with a `debezium` column of the type `"import (20270107120000)"`.

**Cause.** `Encodings` took any number in brackets for a size, and this one is no `int`.

**Fix.** A size has nine digits at most. A user's type is always named with its schema, so it matches no built-in one and comes as text. The other readers of a type's name are `AmbiguousKeys`, `Capture`, `RecordLimit` and BillingMirror. The first three parse no number, and BillingMirror takes a name with a schema for `text`.

**Cost.** None.

**Test.** Two rows of `DebeziumCodecTest.valuesAreEncodedAndComeBackExactly`.
