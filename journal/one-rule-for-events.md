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

## The checks

`MovingEventsOracle` reads each topic alone. `EventsTopicOracle.requireWordOfAStop` asks for the first gap record as soon as a change has been missed.
Together they failed 16 of the seeds below 700 before the fixes.
