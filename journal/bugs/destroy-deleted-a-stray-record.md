# `destroy` deleted another program's record in the middle of a topic

**Found by** the developers, who had listed it as a limit.

**Seen.** A topic with Tidemark's records at both ends was deleted, whatever lay between.

**Cause.** Only the ends were read.

**Fix.** `destroy` reads the first record of every batch, open transactions included.

Nodes still judge a topic by its id or its oldest record. One that Tidemark began is its own, and failing its table for a later stray would stop good output. `verify` names such records.

**Cost.** It reads all topics whole, also to list them.

**Test.** `DestroyLeftoversIT`.
