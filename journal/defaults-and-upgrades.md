# The brake's default, and the upgrade from 0.1.0

## When the brake is on
Two aims conflict. Writers' p99 may rise by 10% during a copy, and a copy under load should keep 75% of its
idle rate. With no brake, p99 went from 3.2 to 14 ms. One bare `COPY` stream already added 2 to 12%, and two
to eight added 10 to 45%, so no one setting meets both.

- *Always on.* Chosen for 0.4.0. It slows the copies of pipelines that name their connections, so it has an upgrade step.
- *Always off.* The default would harm writers.
- *On unless `source.max_connections` is set.* Chosen for 0.2.0, on the guess that whoever names a budget
  has said what may be used. The guess was wrong: a DBA who lowers the limit to protect the source got a
  copy that was harder on writers than before.

## Keeping 0.1.0 off an upgraded shard
0.1.0 knows neither commits inside a transaction nor spare ids, and its manual says to upgrade one node at
a time. An old node that took such a shard could have dropped rows.

- *A step in the changelog.* It prevents nothing.
- *A new version only on the commits that 0.1.0 would misread.* Built. It stops an old node rarely, and
  so at a moment that nobody expects.
- *A new version on every checkpoint.* Chosen (1b4978f), and the guard above was removed. There is no
  way back to 0.1.0.

On PostgreSQL 18 at 2,000 writes/s, three old nodes were replaced one at a time, and `verify` found 33 tables
exact. An old node that was started afterwards stopped with `upgrade Tidemark on this node`.
