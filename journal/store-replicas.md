# Read replicas and generated tables

## The problem

A copy at 2.1 GB/s needs a source that is not the limit, and terabytes that no test disk holds. A
replica's read must still come with a token that is exactly right. PostgreSQL's standbys show how
that goes wrong: their snapshots leave out running transactions.

## The replica's token

| option | verdict |
|---|---|
| Apply the log in order, and make up a token from the position | The replica would see commits that are still invisible on the primary. A later token would then see less than an earlier one, and replica reads would never meet a doubtful commit. |
| Have the primary push each group as it becomes visible | The primary would buffer for a replica during its whole first copy. |
| Pull a token and the log, and apply just the commits that the token sees | Chosen. |

The third keeps nothing on the primary, and is the code that recovery already runs. Commits that the
token does not see wait on the replica. That is safe because they still hold their locks, so nothing
that is applied ahead of them can touch their rows.

Comparing tokens is not enough to know that a replica has caught up. If the primary is replaced or
restored, its ids go back, and a stale replica seems to be ahead. So a read also names the primary's
run, and a replica starts afresh when the run changes. That costs a full copy of the stored rows
after every restart of the primary, which is accepted in a stand-in.

The source conformance suite runs once on the primary and once with two replicas.

## Generated rows

A row is a function of a seed and its id, and real writes are entries on top: a count of zero hides
a generated row. A scan merges the two by id. Bounds and samples are arithmetic, so planning a table
of 150 billion rows reads nothing, and a replica copies only the real writes.

The generator makes about 660 MB/s on a core. At db3ec86 the store spent 55 CPU-seconds to serve
120 million rows, or about 430 MB/s a core, so 2.1 GB/s should take about five cores. One process
served 8.8 to 10.3 million rows/s over loopback, on a busy machine. Across machines, ten replicas served
2.1 GB/s. Each used about 1.6 cores, most of it to apply 60,000 writes/s.

## Another store at a replica's address

A test of reads from replicas failed once with "has changed shape", and not in 250 further runs. A primary
of another store at a closed replica's port gives exactly that error, because a primary ignored the run that
a read names. It now refuses such a read. That this was the cause of the one failure is a guess: other
stores were starting on the same machine, on ports that the kernel chose.

## Details, as built

### Read replicas

Sessions take the replicas in turn for their reads. Marks and the log stay on the primary, so a
reading session has two connections. Before each read it asks the primary what is visible, and the
replica waits until it has as much. A replica applies exactly the commits that one of the primary's
tokens sees, and answers with that token.

A replica copies the primary's stored rows afresh when it starts, when the primary restarts, and
when the log it needs is gone. The log must last as long as that copy takes. A replica that is down,
frozen for 10 s, or still behind after 5 s, is left for 10 s; the read goes to the next, and in the end to the
primary. A replica uses one secret for its primary and for its own clients.
