# Mistakes in connecting looked alike

**Seen.** A port that wanted TLS, a missing login, a wrong advertised address and a closed port all gave "Kafka does not answer". Without `security.protocol`, a node with a heap of 512 MB died of `OutOfMemoryError`.
A key in `[kafka.properties]` that no client knows passed in silence. Of five kinds of client key with which `psql` logs in, four were refused, with a hint at `pg_hba.conf`.

**Cause.** Kafka's clients report every failed connection as a time-out, and take the first four bytes of a TLS alert for a length of 352 MB. The JDBC driver reads only unencrypted RSA keys in PKCS#8.

**Fix.** Before its first client without TLS, a process sends one plain request to a bootstrap address, and refuses an answer in another protocol. Each client also refuses an answer of over 320 MB, for a port that comes up later.
The admin client starts its thread before that limit can be set, so the limit alone would not do. A time-out before Kafka's first answer is explained by probing the bootstrap and the advertised addresses.
Keys in PEM are read by Bouncy Castle, which adds 10 MB to the archive. Java 25 reads PEM only as a preview, and not in OpenSSL's traditional forms.

**Turned down.** Refusing unknown keys, as a plugin for logins may read its own. Probing before a client with TLS, as each start would leave a failed handshake in the broker's log.

**Tests.** `FirstContactIT`, `UnknownPropertiesTest` and `UrlIT`.
