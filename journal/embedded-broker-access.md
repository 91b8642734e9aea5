# Who may use the embedded broker

## The problem
The broker of `tidemark up` holds every captured row. Any user of the machine could read or delete them
through its port, and read its files, which Kafka makes readable by all. The docs said so, and no more.
Yet every documented consumer connects with `bootstrap.servers` alone, and must go on working.

## Options
- **SASL, with a password in the folder.** Every such consumer would break. Not built.
- **A proxy that checks the caller, before a broker with a password.** Every byte of a copy would pass
  through one more process. Not built.
- **An authorizer that asks the kernel who owns the client's socket (chosen).** PostgreSQL's `peer`
  does the like. Consumers of the same user and of root need nothing. Those of another user need a line
  in `kafka.embedded_users`, and lose no record while they are refused.

| how the owner is found | commit | for each new connection |
|---|---|---|
| Read `/proc/net/tcp` and `tcp6` | 5087a65 | 32 ms, with 1,100 sockets on the machine |
| One `sock_diag` query (chosen) | 1582f1e | 0.1 ms |

These are the kernel's share, timed from Python on a busy machine with 32 cores. The table costs 15 ms even
when it is nearly empty, a failover opens several connections in a row, and a read can skip a row.

## What it took
- Kafka gives a principal builder the client's address but not its port, so the owner is looked up in the
  authorizer, at the connection's first request.
- The broker passes requests such as `DeleteTopics` on to its controller unchecked, and the controller sees
  only the broker's connection. `Caller` therefore takes the request from a thread-local that Kafka does not
  publish. A new Kafka without it fails to compile, and `DoorkeeperIT` tries both paths as another user.
- For a connection that has been closed, the kernel answers with a listener, or a remnant that seems to be
  root's. Both count as nobody.

## What stays open
- A broker on any address but loopback, as a caller on another machine has no owner to ask for. Whoever names
  such an address means it to be reached. `up` warns, as it does on a system without `sock_diag`.

The store on loopback asks the same question of each client, unless it is given a secret.
