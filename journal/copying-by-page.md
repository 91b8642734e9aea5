# Copying a keyless table by page

## The problem
A keyless table with no usable index was read under one snapshot. That made updates of hot rows, in any table, ten times dearer within two minutes. It also started over after a restart of the source or the loss of its readers, and no row came out until all had been read.

Values cannot reconcile pieces that have snapshots of their own. Read page 0, let a delete commit, and read page 1. A table with one copy of the row on page 0, and a table with a second copy on page 1 that is the one deleted, give the same reads and the same log. One ends with no row, and the other with one.

## Options

| design | verdict |
|---|---|
| Compare `xmin`, and look again at the places where a deleted value was seen | It cannot tell an old copy that was deleted unread from a new one on a page already read. A row that goes from A to B to C is that case. |
| Read again the pages that changed meanwhile, as in the live migration of a machine | It needs each page's earlier rows to subtract, and ends only if reads outrun writes. |
| A scan whose window keeps each change's page, and a token for each piece | Sound. But all rows cross Kafka once more, the window lasts for hours, and nothing comes out until the end. A repair needs this, as it must subtract by value. |
| **The page is the chunk column** | Chosen for a first copy. It is the copy by ranges, unchanged: short snapshots, rows at once, small windows, and it resumes at any chunk. Equal rows on different pages add up in the consumer. |

## Invariants
1. A row that is not changed stays on its page for as long as the table keeps its file. Pruning and vacuum move rows only within a page.
2. The journal has the page of each half of each change, from a start mark that says `byPage` until that copy ends. So the output is still a function of the journal.
3. A copy knows one file: that of the first change or chunk that it meets. A change or a chunk of another file, or a change with no page, freezes the lane, and the next start repairs it. Nothing is guessed.
4. The copy after a `TRUNCATE` does not go by page. A repair does so [in another way](cheap-repairs.md#a-keyless-repair-by-page).

## Where the pages come from
`pgoutput` sends no `ctid`, but it sends each change's position in the log, and `pg_walinspect` gives the blocks of the record there. The slot keeps that log until the relay has confirmed it.

The relay writes a change into its batch with room for the two pages, and fills those in with one query just before any batch is sent. So it holds no transaction back, and a round trip serves all shards.

| 100,000 changes on PostgreSQL 18, one run each, at a load of 60 | ms |
|---|---|
| Decoding them | 225 |
| `pg_get_wal_block_info` over the whole stretch | 296 |
| `pg_get_wal_record_info` for each | 1,012 |

The last was chosen. It works from PostgreSQL 15, and costs only for the tables that are being copied by page. The stretch of a long transaction could be hours of other tables' log.

A relay looks pages up from a start mark on, until reports from above it show that no lane copies by page. A new relay has seen no start mark, so it does that for every table until the first reports, if the source has the extension.

The extension is made when the first large keyless table starts, and not by the set-up, so databases with no such table never get it.

## What it changes for consumers
During a first copy, a row's count used to be zero or the source's. By page it can be anything in between, so the simulator's oracle and the checker demand only "no more than the source's" of such a copy.
Counts add up, so one that is wrong in mid-copy is still wrong when the table is live, where both compare exactly.

## Not done
- **The store** has no pages.
- **Pages are looked up from the start mark on,** also while a table waits for its turn. Nothing was timed but the lookup itself.
