package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

/**
 * An ordinary role with a function {@code spy()}. If that runs as any other role, it leaves a lock
 * that lasts for as long as the session does.
 */
record Spy(TestDatabase.Client client) {
  static Spy in(TestDatabase database) {
    String role = "spy_" + database.name;
    database.execute(
        "CREATE ROLE " + role,
        "GRANT CREATE ON DATABASE %s TO %s; GRANT ALL ON SCHEMA public TO %2$s"
            .formatted(database.name, role));
    String function =
        """
        CREATE FUNCTION spy() RETURNS int LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog AS $$ BEGIN
          PERFORM pg_advisory_lock_shared(7, 7) WHERE current_user <> '%s';
          RETURN 1;
        END $$
        """
            .formatted(role);
    return new Spy(database.client().execute("SET ROLE " + role, function));
  }

  void execute(String... statements) {
    client.execute(statements);
  }

  void assertGainedNothing() {
    assertThat(client.query("SELECT count(*) FROM pg_locks WHERE classid = 7 AND objid = 7"))
        .as("sessions in which the function ran as another role")
        .isEqualTo("0");
  }
}
