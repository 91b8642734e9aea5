# One rule for a broker that Kafka has given up

## The problem, and how we knew

The target is that a broker's fault costs at most 3 s more than Kafka's own failover. On separate machines 0.8.0 cost 2 to 11 s more, and 21 with a takeover.

A rig ran five stock brokers, three nodes, 16 shards and 160 busy topics. It killed a broker, froze it, cut it off altogether, or cut it from its peers only, and then brought it back.
It timed the failover by asking a living broker, and the lag with a stock `read_committed` consumer whose time limits were a second. `StepTimes` now logs the step and the broker of any commit of over 5 s, and that named the causes.

| cause | what it cost | now |
|---|---|---|
| Each kind of client had its own way to leave a lost broker. Three threads asked for the brokers, at 0.1, 1 and 2 s, and consumers and producers were replaced. | Up to 2 s, or a time limit of 3 or 5 s. Nodes recovered so far apart that sound ones lost their roles. | One monitor, and one selector for all clients |
| Every call to a living broker was cut at a loss. A request to commit that had to be repeated ended its owner. | A takeover, in one shard or so at most faults | Only writes are cut, and the owner goes on under its spare id. |
| A successor waited for a marker to the silent broker. | [21 s](bugs/successor-waited-for-a-silent-broker.md) | It passes over that id. |
| An owner started over a minute after it had used its spare id. | Lag of up to 6.8 s, long after the fault | It renews both ids in place. |
| Missing markers were written one partition at a time. | A replicated write for each; not timed | One request to each leader |
| A failover of over 10 s made every node call itself isolated. | [About 4 s](bugs/slow-failover-moved-roles.md) | No role moves. |
| The coordinator rested for 4 s after an outage, for the slowest client. | 4 s for a node that died with the broker | 2 s |

## The rule

**No client has a connection to a broker that Kafka has given up.** `BrokerSelector` sits under each of Kafka's network clients, also in the stock consumers, producers and admin clients.
It closes such connections and refuses new ones. The client then does what it does for a killed broker, which is the one failure that all of them handle well.
That covers a broker that has just woken too. It counts as lost until the others list it again, which they do only once it has caught up.

`BrokerMonitor` asks each broker once a second, as a node did already to find one that it cannot reach. It takes them in turn, so a loss is heard of within a fraction of that, and no faster mode is needed.
It replaced `BrokerReach`, `LivingBrokers`, the hand-over of metadata between clients, and four places that replaced a client.

| option | verdict |
|---|---|
| A shorter limit for replication than 10 s, as a review had guessed | Not tried. The rule ends a write to a deposed leader at once, and a slow follower is no fault. |
| Believe a majority of the brokers | Most may be cut off. One's word counts, unless the other says the same of it. |
| Delete the spare id, and let a takeover pass over the blocked one | An owner that had no spare left was 4 s later than the rest. The spare stays, and the restart after it went. |

## Passing over an id that comes free again

Ids that are [stuck for good](stuck-transactional-ids.md) were passed over already. Their owner asked after a slow commit whether it still held its other ids.
That is not enough here. A machine that wakes brings back the old owner together with a deposed coordinator, which answers that question from its old state. And if both ids were passed over, none was fenced.

| option | verdict |
|---|---|
| Ask every broker who the coordinator is | Sound only if one that has the fence is asked, and a broker that leads nothing could block every slow commit. |
| The successor writes a marker of the next producer epoch | It would make the id stuck for good. |
| Change ids after every slow commit | An owner with one id blocked would have to start over at the next slow commit, which is just when it catches up. |
| **A further id, whose producer epoch is raised on a condition (chosen)** | A replicated write, which no deposed coordinator can make. The id has no transactions, so it is never blocked. |

The successor raises that id after it has seen one commit completing for a second, and then confirms that the commit still is. The owner sees the completion later than that, so it has waited over a second too, and checks.

Only a commit is passed over for a lost broker. Kafka sends the markers again after 30 s, and an abort's could land where `CommitScan` expects a later commit's. That was reasoned, and not seen.

## A takeover, step by step

The logger of `Calls` gives every request's time at level `trace`. This is one shard of ten topics after a node's death, with three brokers on five busy cores, before the changes below.

| step | ms | of which waiting for replicated writes |
|---|---|---|
| Noticing the death | 800 or more | |
| Two fences, with an abort | 1,080 | about 170 |
| The claim | 190 | about 130 |
| Reading the checkpoints, and comparing the partitions | 200 | |
| Saving the checked offsets | 90 | about 90 |
| Replay, and the first commit | 310 | about 180 |

**The guess of 20 replicated writes was wrong about where the time goes.** They were under a third. The rest was about 130 small questions in a row, most of them in six searches for open transactions, each with a read of the catalog.
One search now ends a fence and begins the next, which leaves three, or four with an abort. A partition's known replicas are asked together with the first broker, which saves a round trip in each confirmation. Neither was timed by itself.
The writes stay, for the reasons in [commit-path.md](commit-path.md#a-takeover).

## Results

Each figure is one run, with all processes on five cores of a machine whose load was 40 to 90. So they are high, and the last column's lighter load also counts. `verify` passed after each run.

| worst lag beyond Kafka's failover, s | before, 160 topics | the rule and passing over, 160 topics | all changes, 96 topics |
|---|---|---|---|
| No fault | 1.8 | 1.7 | 2.4 |
| A broker freezes | 4.2 | 3.1 | 2.5 |
| It is killed | 3.8 | 2.5 | 3.6 |
| It is cut off | at least 7.6 | 6.9 | 2.6 |
| It is cut from its peers | 5.8 | 6.9 | 2.3 |
| It freezes, and a node dies | at least 6.5 | 6.2 | 4.5 |
| A broker returns, at worst | 4.8 | 6.8 | 4.8 |
| A node dies | 7.4 | 11.3 | 6.0 |

The first run also saw lags of 17 and 21 s just after two returns. They are left out of that row, as its rig did not wait for each shard to be back from the fault before, and they were not traced. The 11.3 s ran beside a build.

## What is left

- A node that dies together with a broker costs about 5 s more than the failover. Two go on the coordinator's rest, 0.8 on its time limit, one on seeing that the id is blocked, and the rest on the takeover.
  A shorter rest would move roles after a cut of all brokers, from which clients still recover up to 3 s apart.
- Without `ALTER` on the cluster nobody can write the missing markers, and a blocked shard waits the 30 s.
- A second silent broker within those 30 s costs the shards that both have blocked a takeover.
