# Where the time goes in the main job

## The questions

One machine cannot show what replication over a network allows, so these need many.

1. **Where does the time of a large copy go today,** against the least that the same machines could need? Which share is computing, sending, disk and waiting, and why are the last machines last?
2. **What binds after each large change?** A quarter of the machines answers that, until they give a quarter of the target. Then the whole is run again.
3. **Does the copy return to its rate within 10 s** when a node and a broker are killed at its peak, and is the output exact?

The customer's 30 TB do not fit: each machine has 24 GB of disk free. The largest size that does is 400 GB, on 48 brokers.
