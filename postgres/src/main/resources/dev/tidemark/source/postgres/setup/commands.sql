-- Tidemark's own DDL runs as the administrator, often at an ordinary role's bidding. It must fire no
-- event trigger that would take on those rights. OtherTriggers.java says which those are.
CREATE OR REPLACE FUNCTION @name@.lenders() RETURNS jsonb LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN @lenders@;
END $$;

-- All DDL but that of the installing transaction goes through this. If "muted", it fires no event
-- trigger that can be kept from firing.
CREATE OR REPLACE FUNCTION @name@.run(statement text, muted boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  usual CONSTANT text := current_setting('session_replication_role');
  lenders CONSTANT jsonb := @name@.latest('@name@.lenders()');
BEGIN
  IF muted THEN
    BEGIN
      EXECUTE 'SET LOCAL session_replication_role = ' || CASE usual WHEN 'replica' THEN 'origin' ELSE 'replica' END;
    EXCEPTION WHEN insufficient_privilege THEN
      NULL;
    END;
  END IF;
  @mute@
  EXECUTE statement;
  IF current_setting('session_replication_role') <> usual THEN
    EXECUTE format('SET LOCAL session_replication_role = %L', usual);
  END IF;
END $$;

-- A trigger that fails only for want of the application's search path has forbidden nothing.
-- Ending a subtransaction is slow after a large command, so none is begun in vain.
CREATE OR REPLACE FUNCTION @name@.run(statement text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE NOT evtname ^@ 'tidemark_' AND evtenabled <> 'D' AND (
       SELECT (prosecdef OR probin IS NOT NULL) AND concat(proconfig) !~ 'search_path='
       FROM pg_proc WHERE oid = evtfoid)) THEN
    PERFORM @name@.run(statement, false);
    RETURN;
  END IF;
  BEGIN
    PERFORM @name@.run(statement, false);
  EXCEPTION WHEN undefined_table OR undefined_function OR undefined_object THEN
    PERFORM @name@.run(statement, true);
  END;
END $$;

-- Another's event trigger that fails may keep a table out of a publication, but not in it.
CREATE OR REPLACE FUNCTION @name@.drop_from(publication name, members regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- A single that its table has left must not pass for one whose table was dropped; see singles.sql.
  statement CONSTANT text := format(concat('ALTER PUBLICATION %I DROP TABLE ONLY %s',
      CASE WHEN publication ^@ '@singles@' AND publication NOT LIKE '%$group%' THEN '; ALTER PUBLICATION %1$I SET (publish = %3$L)' END),
    publication, array_to_string(members, ', ONLY '), '');
BEGIN
  PERFORM @name@.run(statement);
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RAISE;
WHEN OTHERS THEN
  PERFORM @name@.run(statement, true);
END $$;
