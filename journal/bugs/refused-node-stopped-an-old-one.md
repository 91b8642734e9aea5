# Each refused start of a new node stopped an old one

**Found by** a trial as a user, who updated one node at a time from 0.6.0 to 0.7.0. Three starts left none of three old nodes.

**Cause.** The new node listened first, found the old cluster and exited. But closing a node says goodbye, and an old node exits at any message of a later version.
The test of the refusal had only the control topics, and so never closed a node.

**Fix.** A node says nothing unless it has joined. It looks at the catalog before it makes a topic, and any living message of an earlier release now refuses it, also from a coordinator that has yet to set the source up.

**Test.** `RefusedNodeIT`. Beside three real nodes of 0.7.0, and of 0.6.0, three refused starts left all running.
