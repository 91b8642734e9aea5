# Many nodes on one machine

## The problem

`up --nodes 1000` has to fit in one machine's memory and thread limit, while `up --nodes 3` should be
fast. Any node may become a merger, so none can have a tiny heap limit.

## Measurements

At commit 257c744, on a 32-core machine that was busy with other work (load average 140 to 200), so
start-up times are not given. Memory is the median PSS of a node; most nodes had no role. All rows use
the serial collector, an 8 MB initial heap, only the quick compiler and an ahead-of-time class cache.

| options | nodes | MiB each | threads each |
|---|---|---|---|
| The cache with the JVM's defaults | 100 | 79 | 17 |
| With `-XX:ArchiveRelocationMode=0` | 50 | 61 | 17 |
| With `-XX:-AOTClassLinking` as well | 50 | 50 | 17 |

The wrong guess was that a mapped cache is a shared cache. By default the JVM moves it to a random
address and patches its pointers, which gives each process its own copy of those pages. Even with both
options, 17 MiB of it per node is still not shared. An idle node took about 2% of a core. A thousand
nodes were not run.

## The choice

A crowd gets the last row. It gives up address randomisation for the cache, which is acceptable for
trials on one machine; `tidemark node` keeps it. A few nodes get the parallel collector and both
compilers. That collector was not measured against G1.

The status page keeps its history in the browser, and a node opens the clients behind it only when
asked. The port itself costs an idle node two threads.
