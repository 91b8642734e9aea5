-- Tidemark's own DDL runs as the administrator, often at an ordinary role's bidding. It must fire no
-- event trigger that would take on those rights. OtherTriggers.java says which those are.
CREATE OR REPLACE FUNCTION @name@.lenders() RETURNS jsonb LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN @lenders@;
END $$;

-- All DDL but that of the installing transaction goes through this.
CREATE OR REPLACE FUNCTION @name@.run(statement text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  usual CONSTANT text := current_setting('session_replication_role');
  lenders CONSTANT jsonb := @name@.latest('@name@.lenders()');
BEGIN
  @mute@
  EXECUTE statement;
  IF current_setting('session_replication_role') <> usual THEN
    EXECUTE format('SET LOCAL session_replication_role = %L', usual);
  END IF;
END $$;
