-- How the triggers wait for a lock that the application's own command did not need.

-- PostgreSQL looks for a deadlock once, when a session has waited for deadlock_timeout, and fails that
-- session. This says when it will next look, so that no wait of Tidemark's closes a circle just then.
CREATE OR REPLACE FUNCTION @name@.next_deadlock_check() RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE
  timeout CONSTANT interval := (SELECT reset_val || 'ms' FROM pg_settings WHERE name = 'deadlock_timeout');
BEGIN
  RETURN timeout + least(clock_timestamp(), (
    SELECT min(waitstart) FROM pg_locks WHERE waitstart + timeout > clock_timestamp() - interval '20ms'));
END $$;

-- Tries these steps until all go through, and says whether they did. The one that failed comes first
-- next time, which leads to the order in which writers take their locks. All calls for one statement of
-- the client share half a second. A user who forges the note of that can only shorten or renew it.
CREATE OR REPLACE FUNCTION @name@.insist(steps text[]) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  statement CONSTANT oid := hashtext(extract(epoch FROM statement_timestamp())::text) & 2147483647;
  noted CONSTANT oid[] := @name@.take_notes('patience');
  deadline CONSTANT timestamptz := clock_timestamp()
    + interval '1ms' * least(500, CASE noted[1] WHEN statement THEN noted[2]::bigint END);
  usual CONSTANT text := (SELECT current_setting('deadlock_timeout') FROM pg_roles WHERE rolname = current_user AND rolsuper);
  until timestamptz;
  step text;
  done boolean := false;
BEGIN
  -- An autovacuum gives way at that look, which only a superuser may bring forward.
  PERFORM set_config('deadlock_timeout', '50ms', true) WHERE usual IS NOT NULL;
  WHILE NOT done AND clock_timestamp() < deadline LOOP
    until := least(deadline, @name@.next_deadlock_check() - interval '50ms');
    IF until > clock_timestamp() THEN
      BEGIN
        FOREACH step IN ARRAY steps LOOP
          PERFORM set_config('lock_timeout', greatest(1, 1000 * extract(epoch FROM until - clock_timestamp()))::int::text, true);
          EXECUTE step;
        END LOOP;
        done := true;
      -- The last is "tuple concurrently updated", which ends a wait for a row of the catalog.
      EXCEPTION WHEN lock_not_available OR deadlock_detected OR internal_error THEN
        steps := step || array_remove(steps, step);
      END;
    END IF;
    PERFORM pg_sleep(0.005) WHERE NOT done;
  END LOOP;
  PERFORM set_config('deadlock_timeout', usual, true) WHERE usual IS NOT NULL;
  PERFORM @name@.note('patience',
    ARRAY[statement, greatest(0, 1000 * extract(epoch FROM deadline - clock_timestamp()))::int::oid]);
  RETURN done;
END $$;

-- Locks all of these tables or none, and says which.
CREATE OR REPLACE FUNCTION @name@.lock_all(relations oid[], mode text, patient boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  names CONSTANT text[] := relations::regclass[]::text[];
  step CONSTANT text := 'LOCK TABLE ONLY %s IN ' || mode || ' MODE';
BEGIN
  BEGIN
    EXECUTE format(step || ' NOWAIT', array_to_string(names, ', ONLY '));
  EXCEPTION WHEN lock_not_available THEN
    IF NOT (patient AND @name@.insist(ARRAY(SELECT format(step, unnest(names))))) THEN
      RAISE;
    END IF;
  END;
  IF names::regclass[]::oid[] <> relations THEN
    RAISE lock_not_available;
  END IF;
  RETURN true;
EXCEPTION WHEN lock_not_available OR undefined_table OR invalid_schema_name THEN
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION @name@.require_lock(relation oid, mode text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.lock_all(ARRAY[relation], mode, true) THEN
    RAISE lock_not_available USING MESSAGE = 'it is in use';
  END IF;
END $$;
