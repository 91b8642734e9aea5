# Publishing thousands of tables beside writers

It follows [brake.md](brake.md). The targets for `trial --rows 20000000 --rate 30000 --source-cores 10`, with the source's files in memory, were 40 s, and a p99 of the writers at most twice that while following.
Where they conflict, the writers were to win.

## The problem, and how we knew

On 32 cores, the coordinator spent 22 s of the trial in publishing and describing 4,003 tables. Before any row was read, that alone took the writers' p99 from 2.7 ms to between 6.5 and 13.

`pg_waldump` shows why. Each table's commit carries two invalidations of it: one from the main publication and one from [its own](unsendable-rows.md). PostgreSQL merges such messages only within one command.
For each, every other connection searches all its cached plans. So a table costs each writer the same time, however it is published.

## What was tried

**Fewer commands.** A batch of five is now one announcement and one `ALTER PUBLICATION`, and falls back to single tables if anything is in the way. Describing takes an array, as starting its query was two thirds of its time.
These are single runs on an idle PostgreSQL 15, in ms for each table. The tables have three shapes. Where all differ, each still needs its own announcement.

| | before | after |
|---|---|---|
| Publishing, five in a commit | 2.9 to 4.7 | 1.1 to 1.4 |
| Describing, which is done twice | 0.9 to 1.2 | 0.35 |

**That alone made it worse for the writers,** as the same cost came sooner. Four writers made 6,000 writes/s over 4,000 tables, on four cores that they shared with the server. No slot was read.
Each cell is a stretch of 400 tables, and the three settings took turns. With no publishing the p99 was 2.0 to 2.9 ms.

| rest after each commit | tables/s | writers' p99, ms |
|---|---|---|
| None | 350 to 480 | 221, 145, 779 |
| **Twice its time (chosen)** | 140 to 190 | 7, 29, 18 |
| Six times (chosen while writes take twice the usual) | 65 to 80 | 10, 17, 22 |

Longer rests did not help further, as one commit's own stall then sets the p99. The earlier wait, between batches of 500, came after the harm and is gone.

| option | verdict |
|---|---|
| Smaller commits at the same 167 tables/s | No better. One table a commit gave a p99 of 31, 43 and 441 ms, two gave 18, 82 and 304, and five gave 18, 39 and 238. The machine grew busier as they ran. |
| Commits so large that PostgreSQL resets each connection's caches instead | Not built. One would hold a thousand locks for a second, with the application's DDL and its writers queued behind it. |
| Give a table its own publication later | Not built. It only moves the cost out of the time that is measured, and until then a row that cannot be sent costs more. |

## Reads beside writers

With no publishing, the copy's p99 in a typical stretch was 5 to 8 ms, against 3 to 4 while following.

- **Too many readers at once** was the suspect, as tasks arrive in bursts and a cap is paid only after a read. [spacing-reads.patch](spacing-reads.patch) lets a node begin a read only once the cap has had time for a typical one.
  In one trial each, a typical second's p99 was 7.3 ms with it and 6.9 without, so it was not kept. The brake's cap is twice the recent peak, and at that rate the spacing allows nearly as many readers as there are.
- **The trial's own collector** was a wrong guess. Its writers pause for 4 to 34 ms every 10 s, and with ZGC the figures were alike.
- **The source stalls by itself.** In most runs the p99 was 40 to 90 ms for 3 to 10 s before a checkpoint ended, also while the nodes only followed. [Filling new log segments](brake.md#what-slows-the-writers) is the likely cause, but it was not traced again.
  One such stretch decides the p99 of a whole period, so the ratio of two periods' p99 came out anywhere from 0.4 to 11.

## Where it ends

**Both targets are missed.** These runs took turns on 32 cores, with `--control-seconds 10`, and all were exact. There was time for only three.
f1a3d823 has all of the release's work on speed, so they do not show what this work gains by itself.

| | 620227fa | f1a3d823 | target |
|---|---|---|---|
| Seconds until all are live | 94 | 59, 55 | 40 |
| Writers' p99 during the copy, ms | 28 | 25, 15 | Twice that while following, which is about 7 |
| The same in a typical second | 6.6 | 7.8, 6.3 | |
| Their p99 while following, ms | 40 | 54, 6.3 | |
| Worst lag, s | 2.9 | 4.4, 2.8 | 5 |

The source's own stalls made the 40 and the 54. Without one, following has a p99 of 3 to 4 ms. The 55 s of 0.7.0 came from another day's machine, and were not run again.

- **The time is now that of the start.** Nine tenths of the rows were out after about 40 s, when only half of the tables had started. The rests cause much of that: three earlier runs without them had started all tables after 39 to 47 s.
- **The writers are harmed most by the reads, which are faster now.** From 18 to 33 s the copy read about a million rows a second while tables were published. The source used 6 to 7 of its 10 cores, and the p99 was 21 to 41 ms.
  That is **worse than the 7 to 12 ms** of the slower 620227fa in the same phase. Once the large tables were done, publishing went on at a p99 of 6 to 14 ms.
- So the writers have not won yet. The brake doubles its rate until a first cut, and while tables start it doubts what is usual, so it probably takes the copy's strain for the source's own. [Holding its growth back](starting-beside-writers.md) ended that peak, though the guess at its cause was wrong.
