# `source.name` is the topic's first word (open)

**Found by** an outside tester of the clients.

**Cause.** A start mark does not carry the pipeline's name, so the codec takes it from the topic. That is wrong for a `topic` that does not begin with `{name}.`.

**Not tried yet.** The name is also part of the key's schema, and a repair checks it when it reads records back. So it cannot change for a table that has output, and the partitions in one topic must agree. It would have to be
fixed for each new pipeline, in the catalog.

**Test.** `ConnectSchemasTest.theSourceIsNamedAfterThePipelineWhateverTheTopic`, marked as a known issue.
