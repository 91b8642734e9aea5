# One rule for events

## The problem

Testers found five ways in which an events topic lacked changes and had no gap record. Each was a path that moves, refuses, replaces or fails a table, and had not remembered to announce its gap.
The simulator had missed them, as it added up all of a name's topics, and asked for a gap record only once the events had resumed.

## The rule

**A topic has a name's events whole only over the stretches in which a lane is recorded to have followed it into that very topic. All else lies in a gap record.**

| what is recorded | where | what follows without it |
|---|---|---|
| That the lane follows the table | Its `Events`, in the checkpoint | A gap record at the commit of the transaction in which they became `Missing`, whatever did that, and another when they resume |
| That it writes to the same topic as before | Its capture | A gap from 0 |
| That a moved table's former lane wrote to the same topic | That lane's report | A gap from 0 |
| That an entry for a followed table stands for no change | The entry | The lane stops following |
| That its events topic has all that it was sent | The shard's offsets | A gap from 0, for which a retired lane wakes and a forgotten one is recalled |
| That its history is the same | The checkpoint | A gap from 0, by the lane's start, by its retirement, or by the shard if it has no lane |

## From the attach on

Only the coordinator moves a table, and it goes by the source's present list. So an attached partition's changes reached its parent's events topic a second late, or after the whole backlog. One that was gone by then never came there, and got no gap record.

The relay now gives each alteration a `Redirect`, which is the events topic that the logged parents mean. It is in the same entry, so that all relays count alike. The first lane heeds it if the parents have changed.
A birth and the mark of a move get the same topic.

| option | result |
|---|---|
| The old lane always writes to the parent's topic, in its own shard's partition | Built, and turned down. If the table then moves to another shard, its events lie in two partitions with no order. In the simulator even a consumer that kept up got an old update after newer ones, in 3 of 232 seeds. A sink that goes by key would apply it. |
| It does so only if the table keeps its first shard. Otherwise it **awaits** the topic, and writes a gap record there if the table leaves before its move. | Chosen. |
| The relay makes the move itself, at the attach | Not built. It would close the gap that is left. |

So the gap stays for a `debezium` partition in a pipeline of several shards, as a family's leaves all have the same shards. Closing it takes the third option, and these steps:

1. The relay writes the record's next placement, and the marks that retire and create, in the attach's entry. The base needs no report, as the relay knows how many changes it has passed on.
2. What becomes of the old rows is decided from reports (`MovePlanner.leaving`, `LeftRows.inherit`). It would have to become a later mark of the coordinator.
3. A record has one placement that it is leaving. A backlog can hold any number of attaches and detaches of one table, so it needs a list.

A detached partition whose own events topic is not shared also stays in its root's until its move. Such a topic is one shard's for good, and only the move chooses that shard.

## What has no gap record

- A table that is made and dropped within lost log. Nobody ever learns its name, so nobody knows its topic. The shard's own gap in `progress` covers it.
- A table that is refused from its birth until its drop, under a name that has no lane with an events topic. The marks that refuse carry no topic. They could, with the lane awaiting it as above.
- An awaited topic, if a history is lost before the move and the table is then gone. Reports do not have that topic.

## The checks

`MovingEventsOracle` reads each topic alone. `EventsTopicOracle.requireWordOfAStop` asks for the first gap record as soon as a change has been missed.
Together they failed 16 of the seeds below 700 before the fixes. `MovingEventsOracle.checkRoots` asks that a partition's change be in its root's topic, and takes a gap record for it only where the table may have to change shards.

A gap from 0 needs a cause too. The oracle first took any such gap of a name that had ever had two topics, which reviewers found too loose. It now asks that the gap end just where the events go to another partition.
That found two needless gaps in `progress`: a table's later lanes announced a change that only the first had made, and a lane that its table had left still heeded an attach.
