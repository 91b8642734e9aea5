# `source.name` was the topic's first word

**Found by** an outside tester of the clients.

**Cause.** A start mark did not carry the pipeline's name, so the codec took it from the topic. That is wrong for a `topic` that does not begin with `{name}.`.

**Fix.** The settings in the mark carry the name.

**Cost.** A table that 0.4.0 began keeps the old name, as that is part of its keys' schema, and a repair checks it when it reads records back.

**Test.** `ConnectSchemasTest.theSourceIsNamedAfterThePipelineWhateverTheTopic`.
