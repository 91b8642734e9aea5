# Before PostgreSQL 18, listing a generated column refused every change of its table

**Found by** a developer, while reading the code.

**Seen.** With a generated column in `exclude_columns`, as `check` advises, the relay refused each row: the table "has no column" of that name.

**Cause.** The log of those versions has no generated columns, and the relay took the missing name for a rename.

**Fix.** The relay knows which columns the log leaves out.

**Cost.** None.

**Test.** `DisclosureIT.aGeneratedColumnMayBeListedItself`, which shows it only on a version before 18.
