# Keeping writers from waiting behind a read

## The problem
A read holds `ACCESS SHARE`. A migration queues behind it, and every writer queues behind the
migration. A frozen reader cannot give way, and its backend ignores a cancel while it is blocked
writing to the socket.

## Options
- **Timeouts on the reader's connection.** To keep a wait under 1 s they would have to be under 1 s,
  and would then end healthy reads at every pause for garbage collection, a spill or the rate cap.
- **End stalled readers from `ddl_command_start`.** That trigger does not know the table, and does
  not fire for `TRUNCATE`, `LOCK` or `VACUUM FULL`.
- **The coordinator looks every 200 ms.** Built first (19df7cc). But the coordinator reads too. If it
  is the frozen node, writers wait for a failover, and with one node they wait for ever.
- **The coordinator starts a loop that runs in the server (chosen, 71d19ee).** It looks every 200 ms
  whatever becomes of its client, commits each round so that it holds no old snapshot, and reports
  in notices. It needs no further connection. `WorkloadIT` freezes every node inside a read and
  then runs a migration.

The price is a `DO` statement that a DBA sees running for as long as a copy does.
