# Making `kafka`, `postgres` and `server` smaller

## The problem

The program had 71,788 lines, and was to have fewer than 0.5.0's 69,227. These three modules had 37,000, and were to give 2,000 with no change of behaviour.
**They gave 731.** Every main source was read, a scan of the bytecode looked for members that no main source uses, and another for repeated text.

The guess was that the mechanisms which 0.6.0 removed had left much behind. It was wrong here: the scan found one dead method and two values that nothing reads.
Almost every class answers one fault or one measurement. A helper for logic that was written three times often saved under ten lines.

## What went

| lines | what |
|---|---|
| 184 | One way to append, to fetch once, to ask each leader, to build a produce request, to read a header and to read a whole topic. Kafka's own `Problem`, `NonBlockingProgress` and `SequenceNumbers`. `CapacityCheck` and `DeletionDelay` became `BrokerConfigs`. The split of the catalog is in this figure. |
| 221 | `StandbySnapshot`, a wrapper for three differences. The separate query for generated columns, which is now a part of the three that need it. `Terminal` for all that commands print, `Polling` for five loops, `Database.row` and `Problem.sentence`. |
| 174 | `GatedSession` and `GatedTail`, which forwarded 37 methods by hand and had missed `request`. `Gated` uses the JDK's proxy. |
| 113 | `BatchRecords`, `Pipeline`'s forwarding for the tables' topics, and admin results that were awaited twice. About 60 of these lines only moved: starting brokers for tests went to `lab`, four calls that only tests make went to the tests, and a conversion that only `upgrade` needs went there. |
| 39 | `KafkaOptions.sharedTopics`, `Node.Health.id`, overloads for tests, a copy of every control message, and `PostgresAdmin`'s constructor. |

The proxy names six methods by strings, so `GatesTest` holds all but `confirm`. A call through it takes 21 to 33 ns, a fake's own proxy included.
The relay makes one for each poll of up to a megabyte, and none for a change.

Commands now replace control characters in every line of their messages, where each used to choose. Records, JSON and scripts are printed as they are.

## The catalog's jobs

`KafkaCatalog` had 507 lines. `CatalogReader` (170) now folds the log, `CatalogLog` (129) appends and notices a loss, and `KafkaCatalog` (217) says what is written.
Bringing archived tables back went to `DroppedTables`, and the records of a rebuilt catalog to `CatalogRecovery`.

## What stayed

The figures are estimates, as none of these was built.

| lines | what | why it stays |
|---|---|---|
| 170 | Kafka's stock consumer beside `BrokerClient`, for the journal, progress and the control topics | These are two mechanisms for one job. But the consumer fetches ahead on the merger's path, and the control topics decide how soon a death is noticed. It needs benchmarks and the fault matrix. It is the best next step. |
| 170 | Telling a quota from a dead node | Without it, `destroy` and `upgrade` take a throttled cluster for a stopped one. |
| 150 | Three ways to notice that the catalog went back | Receipts miss all of Kafka going back, the source's reach knows only of gates and epochs, and the comparison only of tables. |
| 110 | Classes with only final fields, as records | Shorter, and no simpler. |
| 100 | A macro for the planner's settings on each SQL function | It only joins lines, and the functions differ in which they need. |
| 65 | `PatientSelector`'s forwarding | It is on the path of every request. |
| 60 | `ShardMirror`'s likeness to `KafkaShardLog` | Only a base class would share it. |
| 60 | Marks without a key, and the secret of 0.3.0 | They can be in the slot's backlog, which `upgrade` cannot rewrite. |
| 55 | `LogTail`'s eight getters, as one value | It touches 25 files, the detection of restores among them. |

## A find on the way

`UpgradeIT` failed in one of two runs, with a failed lane. The saved catalogs of 0.4.0 on hold the ids that their topics had in another Kafka, so those topics were always refused.
The test passed only if no record was left to write after the upgrade's own replay. It now has the pipeline adopt them again, and asserts that none is refused.
