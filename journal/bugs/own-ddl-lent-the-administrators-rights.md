# Tidemark's DDL lent the administrator's rights

**Found by** an independent tester (a model), for `CREATE TABLE`. The developer (a model) found the two routes through the script.

**Seen.** With an audit trigger that writes to a table of the application's, the application's `CREATE TABLE` ran that table's default as a superuser.
The script also ran a user's domain named `text` if the search path had `public` first, which a database's owner can arrange.
And if a user had made a schema under Tidemark's name, a client that went on after the script's refusal called that user's procedures.

**Cause.** The triggers run DDL as the administrator, and DDL fires everybody's event triggers. The script fixed its search path only inside its transaction.

**Fix.** All DDL goes through `run()`. It switches `session_replication_role` if a trigger would take on its rights, and fails if that does not keep it out. The script's transaction and `destroy` begin in the same way.
The script sets its search path and encoding first, and ends its own session if the schema is not its own. Sessions refuse a schema that no event trigger vouches for.

**Cost.** An audit no longer sees Tidemark's commands. A trigger that is `ENABLE ALWAYS`, or an administrator who may not switch the setting, needs one step. Switching it drops the session's cached plans.

**Test.** `AdministratorsRightsIT`. The failing triggers of `AuditTriggersIT`, `KeptRequestsIT` and `ArrivalsIT` are now `SECURITY DEFINER`, so that they still fire.
