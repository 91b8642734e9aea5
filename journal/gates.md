# Gates: an allow-list of column numbers that changes only in the log

## The problem, and how we knew

0.5.0 kept a deny-list of names, and tried to follow values through it: aliases, suspects, heirs, origins and former names, across tables,
histories and releases. That took 21 files. An edit took effect at each node's restart and not at one place in the log, so the relay and the lanes
disagreed, and two more classes reconciled them. Fourteen known issues came of it (36, 38, 39, 43, 50 to 52, 54 to 58, 73, 95), and the simulator had no
exclusions, so each had been found by hand.

| option | verdict |
|---|---|
| Masking | Keeps the shape, but does not say which column is the secret. |
| The publication's column list | PostgreSQL refuses updates under `REPLICA IDENTITY FULL`. |
| An allow-list of names | `DROP note; RENAME pan TO note; ADD pan` gives the same names and types, with the secret under `note`. |
| A filter in the relay, above sources that deliver whole rows | One place for the cutting too. But an excluded value would count against the row's size, fail the table if it is bad text, and reach the spill file. So `core` decides, and the source skips the cells. |
| An edit as a plain mark | Needs no SQL. But a table's first gate needs its columns as they are at that very position, and only a lock gives that. |
| **Numbers, changed only where the log defines the table (chosen)** | Fails closed. An edit is DDL, so it costs no gap. |

## The mechanism

`Gate` has a state for each column id. `GateRules.next` makes the next gate from the last, a definition and the config. `LogGates` applies it along the log, and
all three sources ask it. The coordinator (`GateKeeper`), `allow` and the sessions run the same function on the present, to know what the relay will decide.

- **The record is the relation's, not the name's.** The plan had it as a field of the table's record. But a gate follows a rename, exists before any placement, and is written
  by the relay while the coordinator writes the rest. So it has its own record and version in the catalog.
- **First word.** The relay stores a transaction's gates before it journals it. A successor follows that word whatever its config says. A relay that loses the race restarts.
- **Steps.** A record keeps a gate for each stretch that the slot has not passed. Steps of another run of the source that no journal has are dropped and made again.
  Those beyond a failover's fork shut the gate (55).
- **An edit** is a message and an announcement in one transaction, under `ACCESS SHARE`. All DDL on columns needs `ACCESS EXCLUSIVE`, so the stronger lock
  of `publish()` would only have waited for autovacuum.
- **Every table has a gate** once the pipeline has an exclusion. Gates for restricted tables alone would be fewer, but then "has no gate" could not mean "appeared unseen" (56),
  and a new epoch could not tell an old table with an honest `pan` from a copy.
- **Readers** go by the ids and the omitted names in their start mark, and no longer ask the catalog before each read. The relay drops a start that would read a denied column.
- **A rename of a denied column** stops the table by a refusal mark. Its rows go on passing by number, so there is no gap (39).
- **`purge`** goes by one recorded position, `purgeBelow`, which a finished purge clears. It reads no schemas. It lists every ended topic, and not only those from before the exclusion,
  as positions do not cross epochs (51, 52, 95).

## What the simulator and the old tests found in the first design

A third of the seeds have secret columns, which migrations rename, drop and disguise. The first 900 seeds gave 42 failures.

| found | fix |
|---|---|
| In one gap, `pan` is dropped, added and renamed. The new number has an unlisted name, and was let in, as the review proposed. | After a gap, new columns are doubted if a denied name has been free. |
| A new table with a section was judged while its original's gate was shut, by stale names. | Such gates are opened first. A table that is born meanwhile waits. |
| The relay compares a restarted source's log on a tail of its own, which stored gates, and never started again. | That tail only skims. So does the one that passes over a failover's lost stretch. |
| A table is renamed with its section in one stop, and gains a listed column under its old name. | In a restricted table with no section, a listed name is denied. |
| A copy has a section, but its original denies a name that no section lists. | Such names hold back sectioned tables too, and outlive a table that is dropped while stopped. |
| A successor read rows again from before a table's first gate. The table had a route by then, which passed for "captured before any exclusion". | The first step records whether the rows were passing. |
| A held-up coordinator added a route after a new epoch had voided the gate behind it. | Only the routes that a relay finds at its start count, and it checks the epoch when it reads gates. |
| A relay read the journal's heads, its predecessor went on, and the difference passed for a gap. | It reads them again. |
| A table that could not be locked waited for its edit for ever, and never said why it failed. | Only the first edit is waited for. |
| A table was renamed aside, and its former name was listed later (`operator/purge-misses-renamed-table`). It is live, so no rule for ended topics applied. | `purge` names it. |

Two more concern a new epoch.

| found | fix |
|---|---|
| A restricted table is back under another name in a new epoch, and a pattern's section fits it. | While a gate of the last epoch is unclaimed, a table whose section lists columns waits. |
| A copy was born in a new epoch before the restricted tables had been looked at, and went live. | The last epoch's gates are stored shut, until they are claimed or every table has a gate. |

## Grants

- **57.** `lost_grants.sql` rebuilt access lists under the command's snapshot. Now a `REVOKE` that has narrowed the role's rights logs a bare flag, and that transaction's changes
  to a table that it drops, moves or narrows are a gap. A flag at every `REVOKE`, as proposed, would have given a gap to any migration that revokes from `PUBLIC` and drops a column.
- **58.** The proposal was a round trip before each flush. Blocking there caps the relay at one poll for each round trip, and a pipelined check needs a thread and a queue in the outbox.
  Instead the answer carries the server's position, read before the rights, and vouches for all the log below it. A relay that is behind asks once for its whole backlog.
  One that is current asks at most every 5 ms. The hash is kept in the source, so a loss while no node ran shows too.
  A check of the present grants at each start would have needed no stored hash, but made a gap of "stop, list the column, revoke it, start".
  One answer costs the server 0.045 ms with grants on 100 tables, and 0.46 ms with 4,000 (CPU time of 2,000 calls), as it looks through them for something owned. At 200 a second that is 1% and 9% of a core.
  What it adds to the lag has not been measured. It takes a sixth reserved connection, so the least `max_connections` is 7.
- **Not fixed.** A `REVOKE` does not say what it touched, so its trigger still tests every published table.

## What remains

[A later fix](bugs/tables-with-no-gate-went-by-names.md) closed 50, and has what is left.

- **50.** A secret that takes a captured column's name, with all names left as they were, during a dump and restore or in the stop for an upgrade from 0.4.0, is emitted, because the source's catalog is then
  the same as if the application had copied the values.
- **54.** A secret whose new name the config still lacks is emitted if Kafka and the source both forget the pipeline, because nothing is then left but the config. Its table is stopped until the config has that name, which bounds the time.

## A restricted table that no gate has known

Such a table went by its section alone. So `RENAME pan TO old; ADD pan` leaked if Kafka then lost the catalog, or if the table had been made in a gap.

| option | verdict |
|---|---|
| Keep a copy of the gates in the source | Needs no operator after a lost catalog, but is a second store, and knows nothing of a table from a gap. Not built. |
| Compare the listed column's `xmin` with its table's | Shows that the column has always had its name, until a dump and restore. That is inference. Not built. |
| **Its other columns are doubted until `allow` (chosen)** | One condition in `GateRules`. It costs a command for each restricted table after a lost catalog, a birth in a gap or a wider `include`. Tables with no section had that already. |

*Wrong at first:* that covered only the coordinator's edits. A table with no section, or one that arrived in the backlog, could still pass (read in `FirstGates`).
So `new-epoch` now stores a shut gate that no table claims if the config has exclusions and the gates are gone. A first exclusion that comes with a new epoch looks the same, and waits too.

First tables are exempt until a shard reports a gap, in which another may take a first name (seed 224047). So is a partition with a sibling whose gate denies no more than the lists, as partitions rename their columns together.
The simulator now moves secrets in every table but a first one that has no gate yet. It still removes disguised secrets, and those of tables with no gate, before a restore's new epoch (50).

### An arrival is not always a birth

A table that was made in a gap waited only if the coordinator's edit gave it its first gate. If a migration renamed it before that, the relay took the arrival for a birth and let it in by its section.
On real processes, `RENAME pan TO old; ADD pan` in the gap, and a rename of the table after it, put `old` in its topic and in `early` (`new/table-from-a-gap-is-renamed`).
The window is a second or two, and as long as the migration holds its lock.

| option | verdict |
|---|---|
| Doubt every rename of a table with no gate | A shadow table from an excluded name would wait, and lose its events. |
| A shut gate that no table claims, as after a lost catalog | Makes truly new tables wait, and its search does not wait for a locked table. |
| Go by the alteration that precedes a rename's arrival | Only a published table has one, and a `GRANT` has none. |
| **The trigger logs that the table had a selected name before (chosen)** | One short message for each such command. With no gate, the table is then judged as by the coordinator's edit. |

A column with no grant also gave such a table a first gate, which passed it as vetted. With exclusions, an alteration now gives a gate only to a table that is followed.

### More from real processes

`new/secrets-through-losses` moves secrets in a gap, and again as the catalog is lost. `allow` let in each of the 18 tables that it was run for, and later tables did not wait.

| found | fix |
|---|---|
| A shadow table waited for its `pan`, renamed that, gained another, and took a restricted name. The section let the renamed column out. This needs no fault. | A suspect that leaves a denied name is doubted, which no section ends. |
| A partition from a gap waited for `allow`. By reading, its edit came while its siblings were shut. | The relay passes over such an edit, and the coordinator sends it again. |
| That partition still waited. Two other tables from the gap had `id` and `note` doubted, and a new column with such a name was doubted too. | A name that is only doubted elsewhere does not hold back a partition whose sibling is captured with it. One that is denied still does. |
| The wait for reports before a first table's gate also delayed the first exclusion of a running table, so another mark stopped it first (`EditedExclusionsIT`). | Followed tables do not wait. |
| By reading: a `new-epoch` that is cut short after it has rebuilt a catalog with some gates left never notes the loss. | Every run after Kafka has gone back notes it. |

## Scripts that were copied

`operator/unexcluded-column-never-copied` now runs `allow`, as a config no longer lets a column in. `postgres/narrowed-grant-loses-rows`, `postgres/writers-wait-behind-a-pinned-page`
and `restore/upgrade-during-repair-fails-shard` have one more connection, and so the same number of readers.

## Details, as built

### A cell passes only an open gate

Grants are part of it. No trigger sees a membership go, so the relay journals a commit only once a second connection has vouched for its role's rights.
