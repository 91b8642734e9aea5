# Whose topic is it, and is it durable?

## The problem

0.3.0 took any existing topic of the right name for one that a broker had made for an early consumer.
With `name` set to an old Debezium prefix, it changed that topic's retention and compaction, appended
to it, and `destroy` deleted it. `destroy` also took every topic that began with `<name>._`. The same
adoption never looked at replicas, and the number of replicas came from the brokers that were running
at the first start.

## Ownership

| option | why not, or why |
|---|---|
| A topic with Tidemark's settings is its own | 0.3.0's test, in effect. An operator may set the same ones, and a second pipeline does. |
| Judge by the records' headers alone | The records of an earlier pipeline of the same name pass, and `seq` would start again at 1 behind them. It also reads every topic at each start. |
| A table that `progress` has never reported needs an empty topic | `progress` can be lost, and the tables would then be refused their own topics. |
| Give the table another topic, with a suffix | Consumers would go on reading the old topic and see no error. |
| **Record the topic's id in the catalog while it is empty** | Chosen. It costs one catalog record for each batch of 200 tables, and later looks need only the ids. |

Headers still decide where the id cannot be known: in a pipeline of 0.3.0, after the catalog is
restored, and for a topic that was made anew. Only the oldest record of each partition is read, and
for `destroy` the latest too. A stray record in the middle of a topic is not found, and `verify`
remains the tool for that.

## Replicas

`describeCluster` leaves out a broker that is down, but the controller still places replicas on it.
So a node asks for a topic of three replicas with `validateOnly`, and goes lower only if Kafka says
that there are too few brokers. Kafka 4 can list fenced brokers, but 3.x cannot.

A thin topic is widened by a reassignment, which needs `ALTER` on the cluster. The documented ACLs
lack that, so a topic that is empty and has none of Tidemark's settings is deleted by its id and made
again. Setting `min.insync.replicas=2` on a topic with one replica is no guard, as Kafka 4 lowers the
minimum to the number of replicas.

With two replicas and no right to add a third, writing goes on with both required to be in sync. Each
acknowledged record is then on two brokers, as it is with three, and `check` reports the rest.

A topic that is deleted under a running node, and made again at once by a consumer, is found by the
coordinator's review within about five seconds. A produce request names its topic and not its id, so
the writer cannot notice by itself.

## purge

Without `DESCRIBE` on the cluster, Kafka answers `ListGroups` with the groups that the caller may
describe, and gives no error. So `purge` asks which rights it has, and refuses unless it can see all.

## Two holes that templates opened
Other pipelines' catalogs were read only for topics that do not begin with the pipeline's own name, to save the lookups. But another
pipeline's template can give any name, so they are now read for every topic that exists and is not yet ours. Archiving a dropped table also freed
its topic's name while the topic still held records. The archive's filter now has that name too, and its table is brought back first.

## Details, as built

### destroy

A standby's copy of the slot cannot be dropped, so `destroy` waits up to 35 s for PostgreSQL to remove it, and otherwise names it and exits 1.
While Kafka is down, it sees the nodes on its own machine, and with the embedded broker also those that still have a connection to PostgreSQL.
If a topic of the pipeline is denied to the Kafka user, it names that topic, deletes none, and exits 1.
If Kafka or one of those hosts cannot be reached, the rest is still cleaned and the command exits 1; run it again later. It also exits 1 if only a PostgreSQL superuser may
do the rest, and prints the statements, or if a slot of the pipeline's name is left in another database of one of those hosts. Do destroy a pipeline that you no longer run: its
replication slot makes PostgreSQL keep its log.
