# The client kept every record of `schemas`

**Found by** an outside tester of clients and connectors. A consumer of one small table gained 28 MB at each repair of the others, and with 256 MB died after eight, and again at each start.

**Cause.** It kept the records of all tables, and each copy or repair describes its table again.

**Fix.** It keeps only those of its own tables, leaves out one that repeats the one before, and holds equal lists of columns once.

**Cost.** `Schema.pos()` no longer moves at a repair that changes no column. The client still reads the whole topic at each start.

**Test.** `HeldSchemasTest`.
