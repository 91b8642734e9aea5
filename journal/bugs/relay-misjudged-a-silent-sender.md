# The relay left a busy sender, and waited for a dead one

**Found by** an outside tester of everyday operations, and by one who checked a record of clients' requests.

**Seen.** On 14 and 15, a WAL sender that works through a large rewrite is silent. The relay hung up after 120 s, and its successor began the same work again, for ever.
And after a minute's cut of the network had healed, output stood still for 43 s more.

**Cause.** One fixed limit served both cases. After a cut, the server has long closed the connection, but TCP says so only at its next retransmission.

**Fix.** After 5 s of silence, and then every 2 s, `Silence` asks over the spare connection whether the sender is at work. The relay waits while it is, and hangs up if it is
gone or idle. The 120 s now apply only while the server cannot be asked. The coordinator's connections had the same wait, so a node that has been without the source
for 5 s drops them. The tester's row came 1.7 s after the heal, and a silence of 139 s was waited out.

**Turned down.** A limit that grows, which wastes the work of each try. TCP's keepalive, which does not run while a ping is unacknowledged.

**Cost.** A short connection every 2 s while the sender is silent.

**Test.** `SilentSenderIT` and `GatesTest`. Without the fix, the short wait for a busy sender fails at the sender's lock timeout, which is gone too. The wait of over 120 s is among the long tests.
