# Following the source through a failover

## The problem

0.3.0 took one host. A promotion lost the slot, so every table was repaired. If the relay had read
commits that the standby lacked, one of two things happened. When the new log was still shorter than
the journal, every table was truncated and copied. When it had already grown longer, the gap began at
the journal's head, so the events between the fork and the head stood outside any gap although their
commits no longer existed. The rows came out right either way; the events did not.

## Finding the primary

| option | why not |
|---|---|
| The driver's `targetServerType=primary` | It tries the hosts in turn, so a host without power costs the whole 5 s connect timeout, again each time its 10 s cache runs out. The nodes' probe of the source gives up after 0.7 to 2.5 s. It also takes the first primary in the list, which may be a former one. |
| Remember the last good host | A former primary that still answers would be followed for ever. |
| A thread in each process that polls the other hosts | Up to 16 new connections a second on the standby, for an event that comes once a year. |
| **Ask all hosts at each connect, and take the latest timeline** | Chosen. It costs one short connection to each standby per connect, and 250 ms while a host is silent. |

These were reasoned from the driver's behaviour, not timed against each other.

The first plan had its own detector of silent connections. It was not needed: a node already answers
silence with one new connection. What was missing is that this probe can succeed, on the new primary,
while the old connections hang for their two minutes. So the finder closes its connections to earlier
timelines as soon as it meets a later one.

## Commits that the new primary lacks

The timeline could have gone into the catalog's binding, but a binding changes only with a new epoch,
which restarts every table. It could have been packed into the spare bits of `boot`, but then an
upgrade would look like a restart of the source. It is two more numbers in each journal batch.

Positions may not fall except at a `truncate`, and the new primary's log begins below the journal's
head. The relay therefore reads and drops the new log until it has passed that head. Pushing the log
forward was turned down: `pg_switch_wal` needs a grant, and padding with logical messages would reach
every other reader of the log. If the head is not passed within 30 s of the log's own time, the old
path for a restore is taken.

Two standbys that are promoted separately can get the same timeline number. The comparison of the
head's transaction, which predates this, still catches that case.

## Measured

Ten failovers in a row on PostgreSQL 18.1, under one writer, on one busy machine, with only the first in
mid-copy. From the promotion to the first commit of the new primary in the output, switchovers took 433,
461, 279, 406 and 559 ms. With the old primary crashed and its connections left hanging, they took 1,861,
1,778, 1,747, 1,540 and 1,615 ms. Every insert was an event, with no gap and no second copy. It was not
run on separate machines or at the reference load. The simulator promotes a lagging standby in about
half of its restores.

## Details, as built

### Losing no event

In ten failovers under writes, on one machine, output moved again 0.3 to 0.6 s after the promotion
when the old primary was shut down, and 1.5 to 1.9 s after it when that fell silent. No event was lost.
`./mvnw verify -Plong -pl service -am -Dtest=None -Dit.test=SourceFailoverIT` repeats this.

A slot that a cluster manager such as Patroni copies and advances serves as well, on any version, as
long as it is not ahead of the primary's, and its `restart_lsn` has moved since it was copied. A younger copy
can skip commits, so Tidemark replaces it. It tells the two apart after the promotion, by looking for the slot's snapshot in
`pg_logical/snapshots`. For that, the administrator who ran the set-up script must be a superuser or, from version 15 on, a member of `pg_monitor`.
Tidemark cannot vouch for such a copy in advance.
