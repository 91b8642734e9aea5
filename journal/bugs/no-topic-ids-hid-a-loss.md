# A server without topic ids hid lost records

**Problem.** A saved offset is compared only within one topic id. `check` and the nodes accepted Metadata from version 4, and ids come with version 10.
Behind a proxy that offered version 8 at most, a partition lost its tail and its table stayed live and `exact`.

**Fix.** Version 10 is required, and a node also refuses a server that answers with an empty id. Comparing offsets without ids was turned down:
the journal and the catalog are known by their ids too, and a topic that is made again and refilled would pass.

**Test.** `RequiredRequestsTest.aServerThatTellsNoTopicIdsIsRefused`. The empty id has none.
