# The relay hung for two hours after a cut while it made its slot

**Found by** an outside tester who checked a record of clients' requests.

**Seen.** The relay waited for an open transaction to make its slot, and packets were lost for 70 s. After the heal there was no slot, no error, and the table stayed `pending`.

**Cause.** That wait rightly has no time limit. The server dropped its end after 60 s, and the node had the system's keepalive of two hours.

**Fix.** Every connection to PostgreSQL sends a keepalive after 3 s of quiet, and gives up after a minute, as the server does.

**Cost.** None to speak of. A URL that names its own `socketFactory` keeps the system's times.

**Test.** `BatchingSocketsTest` checks the socket's times. The rig cannot lose packets, so only the tester's script shows the whole case.
