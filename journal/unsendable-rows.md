# A row that PostgreSQL cannot send

The server ends a stream at a change that is over 1 GB as text, is nested too deeply, or has a character that UTF-8 lacks. It does not say whose change that is, and can resume only at a commit.
The relay used to read that transaction again by an empty publication. So its changes to all other tables were lost too, and every table was repaired.

## The options

A stream can leave a table out only by naming no publication that had it at the time. To save one table whichever others fail, some publication must hold it alone.

| option | why not, or why |
|---|---|
| Read again in binary, or unconverted | Neither helps a change of over 1 GB. Only the server can turn binary values into text. |
| Each table in its own three of the 32 spares | It is sure to save the others only when one table fails. A long migration would lock a spare that a tenth of all tables must leave before their identity can change. Not built. |
| A publication for each table, which every stream names | The decoder goes through all names for each table. After a `CREATE SCHEMA`, one row in each of 20,000 tables took 2.9 to 3.1 s against 0.17 to 0.23 s. Before 18 a stream cannot name a new table's at all. |
| **A publication for each table, which only a second reading names** | The usual stream and the marks know nothing of these. Making one locks no other publication. |

The code calls such a publication a single.

## Why it is right

- **A table joins and leaves its single in the transaction in which it joins and leaves the usual publication.** The coordinator adds one that is missing, under a name that says it is late.
- **Which rows come depends only on the log.** A relay may die with half of the transaction in the journal, and the next must count the same entries. So the relay names every single that passes alone, and a single is dropped only once the slot's `catalog_xmin` has passed the time at which it was empty.
- **A table is spared the gap only on evidence.** The mark lists those whose single was read, and is untouched in the catalog. A lane of any other table takes the gap, so a missing or altered single loses nothing in silence.
- **A single must be older than the transaction's first change,** unless the server is 18 and the table was published with it. Those of later transaction ids are left out unasked, and the server names the rest in an error or a warning.

The server describes a table before its first row, so the failing table is among those described. Trials split that set. With one described table there are three trials, and then the reading that counts.

## Groups

Two kinds of table could not go by their singles. A review proposed several readings for both, but those only spread the harm. Each now also joins a publication that it shares with others, in the statement that makes its single.

| tables | the trouble | the group |
|---|---|---|
| On 18, those of a large migration | The server warns of each name that it lacks yet, again after each new table. That was 8 MB of its log for 200 tables, and grows with the square. Readings of 200 names each would give the same sum. | A migration makes one for every 64 tables after its first 64, so it locks nobody out. A stream names it in place of its singles. |
| On 14, partitions | Given several names, the server can forget which of them had a partition, if any publication changes at that moment. A reading for each of 2,000 partitions could take over an hour. | The set-up makes 64, and a partition's id picks one. A trial by one group's name counts the changes of all its partitions. |

- **A group changes no outcome.** One that fails by itself is replaced by its singles, so the rows are still those of every single that passes alone. A group that has been touched is not used.
- **On 14 the reading that counts has several names, and is checked.** The fault can only leave changes out. So the reading is delivered only if it has each partition's count, and is repeated otherwise. It names only partitions that have changes. To merge the single-name readings would have put excluded values on the node's disk.

With 2,000 tables of which two fail, `SendableTablesTest` needs at most 64 names in a trial on 18, and 160 trials on 14. Publications that change without a pause can keep a reading on 14 from ever passing, which holds output up and loses nothing.

## What it costs

The backend's CPU in ms, on PostgreSQL 17 on a busy machine. "Before" lacks the [reserve](bugs/over-32-migrations-cost-a-gap.md) too. The runs at 1,000 tables alternated, three of each. Those at 20,000 were one each.

| | 1,000 tables, before | after | 20,000 tables, before | after |
|---|---|---|---|---|
| `CREATE TABLE` | 12.9 to 15.7 | 11.5 to 17.1 | 12.2 | 13.5 |
| `ALTER TABLE … ADD` | 6.2 to 7.3 | 4.9 to 8.0 | 6.0 | 4.2 |
| `DROP TABLE` | 3.2 to 4.6 | 2.8 to 5.2 | 2.9 | 3.3 |
| The guard, as each mark takes it | 0.50 to 0.68 | 0.47 to 0.93 | 0.73 | 0.41 |
| A session's first `UPDATE` of a table | 0.15 to 0.21 | 0.22 to 0.28 | 0.18 | 0.47 |
| The coordinator's look, once a minute | | 12 to 20 | | 140 |

Only the first `UPDATE` stands out from the noise. PostgreSQL scans `pg_publication` for it from 15 on.
One transaction that made 1,500 tables took 22 s in two runs, against 12 s in one without. Functions that had not changed were 1.5 times slower in those two, so much of that was the machine.

In a transaction with an unsendable row, the mark is repeated after each DDL message, and has 7 bytes for each table. That was not measured for a large migration.

## What is left

These tables get the gap and a repair too, and `SourceLimitsIT` shows them ending exact. [A check](limits.md#the-second-check) accepted both as limits.

| table | why |
|---|---|
| Before 18, one that was published after the transaction began | A stream ends at the transaction's first change if it names a younger publication, and cannot start inside a transaction. Singles that were made beforehand would serve some, but one transaction can make any number of tables. |
| One that had no single at the time: after an upgrade or a restore, or while the administrator lacks `CREATE` on the database | The decoder goes by the catalog of that time. The script cannot add them all, as it would have to lock every table at once. |
