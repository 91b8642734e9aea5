# Nodes stayed silent after a tiny quota was lifted

**Found by** an outside tester.

**Seen.** Over a minute after a write quota of 10 bytes a second was lifted, no node counted as running, and output stood still.

**Cause.** A broker tells a client to be silent until the user's whole excess is paid off, which can take hours, and does not take that back. Other clients are replaced when they fail. The producer of a node's beats was kept.

**Fix.** That producer is replaced too, if it is told to wait over 10 s, and is at least that old.

**Cost.** Under such a quota a node connects anew every 10 s. Output goes on once the waiting writes have timed out, which takes about half a minute.

**Test.** `TopicLimitsIT`.
