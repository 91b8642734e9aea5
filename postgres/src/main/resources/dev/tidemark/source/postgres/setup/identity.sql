-- The role that Tidemark logs in as. Grants cannot tell, as anyone may be given the same ones, so the
-- script and then the nodes write its name down. The grants serve only once it has been renamed.
CREATE OR REPLACE FUNCTION @name@.capture_role() RETURNS oid LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN coalesce(
    to_regrole(quote_ident((SELECT description FROM pg_description WHERE classoid = 'pg_proc'::regclass
                AND objoid = to_regproc('@name@.capture_role') AND objsubid = 0)))::oid,
    (SELECT grantee FROM pg_namespace, aclexplode(nspacl) WITH ORDINALITY WHERE nspname = '@name@'
     ORDER BY grantee IN (nspowner, 0, 'pg_database_owner'::regrole), ordinality LIMIT 1));
END $$;
COMMENT ON FUNCTION @name@.capture_role IS @role_name@;

CREATE OR REPLACE FUNCTION @name@.note_capture_role() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF obj_description('@name@.capture_role'::regproc, 'pg_proc') IS DISTINCT FROM session_user::text THEN
    PERFORM @name@.run(format('COMMENT ON FUNCTION @name@.capture_role IS %L', session_user));
  END IF;
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger has failed, which must not stop the output. The next start tries again.
  RAISE WARNING 'Tidemark could not note the name of its role: %', SQLERRM;
END $$;

-- The other publication, if any, that refuses a table's updates under REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @name@.clash(relation oid) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  IF current_setting('server_version_num')::int < @first_clash_version@ THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT @clash@ FROM pg_class c WHERE c.oid = relation);
END $$;

-- Whether the table may be given REPLICA IDENTITY FULL and be published.
CREATE OR REPLACE FUNCTION @name@.capturable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @name@.loggable(relation) AND @name@.clash(relation) IS NULL
    AND (SELECT pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
           AND @filler@ IS NULL
         FROM pg_class c WHERE c.oid = relation);
END $$;

-- False if row-level security could hide rows from Tidemark's role.
CREATE OR REPLACE FUNCTION @name@.shows_every_row(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  reader CONSTANT regrole := @name@.capture_role();
BEGIN
  RETURN (SELECT NOT relrowsecurity
            OR NOT relforcerowsecurity AND pg_has_role(reader, relowner, 'USAGE')
            OR (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE oid = reader)
          FROM pg_class WHERE oid = relation);
END $$;

-- Ends an autovacuum of the table, and keeps the next one out until the transaction ends. It gives
-- way only to one who has waited for deadlock_timeout, which only a superuser may shorten. An
-- exclusive lock must not be waited for so long, but no read or write queues behind this one.
CREATE OR REPLACE FUNCTION @name@.oust_autovacuum(qualified text) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM set_config('deadlock_timeout', '50ms', true) FROM pg_roles WHERE rolname = current_user AND rolsuper;
  PERFORM set_config('lock_timeout', (setting::bigint + 450)::text, true)
  FROM pg_settings WHERE name = 'deadlock_timeout';
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', qualified);
END $$;

-- Lets Tidemark read a table and makes the log carry its old rows, unless it cannot be captured.
-- Time has passed since the script was printed, so that is asked again, at last under the lock.
-- "tolerated" are the columns that may print other objects' names.
CREATE OR REPLACE PROCEDURE @name@.prepare(
  schema_name name, table_name name, tolerated name[] DEFAULT '{}')
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  qualified CONSTANT text := format('%I.%I', schema_name, table_name);
  -- The script names its role, as a running node of a former one may write that down again.
  reader CONSTANT regrole :=
    coalesce(to_regrole(quote_ident(nullif(current_setting('@name@.reader', true), '')))::oid, @name@.capture_role());
  target pg_class;
  oversized boolean;
BEGIN
  FOR locked IN 0..1 LOOP
    SELECT c.* INTO target FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE nspname = schema_name AND relname = table_name
      AND (@name@.capturable(c.oid) OR relkind = 'p' AND pg_has_role(relowner, 'USAGE'))
      AND @name@.shows_every_row(c.oid) AND @naming_columns@ <@ tolerated::text[];
    IF NOT FOUND THEN
      RAISE WARNING '% cannot be captured, and is left as it is', qualified
      USING HINT = 'tidemark check says why, and what to do.';
      RETURN;
    END IF;
    EXIT WHEN target.relreplident = 'f' OR target.relkind = 'p';
    oversized := CASE locked WHEN 0 THEN @name@.oversized(target.oid) ELSE false END;
    IF oversized IS NULL THEN
      RAISE WARNING '% may have a row of over 1 GB, and keeps its replica identity', qualified
      USING DETAIL = 'To look for one would run another role''s code with your rights.',
            HINT = format('If no row is that large, run ALTER TABLE %s REPLICA IDENTITY FULL.', qualified);
      EXIT;
    ELSIF oversized THEN
      RAISE WARNING '% has a row of over 1 GB, and is left as it is', qualified
      USING DETAIL = 'With REPLICA IDENTITY FULL, that row could be neither updated nor deleted.',
            HINT = 'Shorten the row, or exclude the table.';
      RETURN;
    END IF;
    PERFORM @name@.oust_autovacuum(qualified) WHERE locked = 0;
    PERFORM @name@.run(format(CASE locked WHEN 0 THEN 'LOCK TABLE ONLY %s'
                              ELSE 'ALTER TABLE ONLY %s REPLICA IDENTITY FULL' END, qualified));
  END LOOP;
  IF NOT has_schema_privilege(reader, target.relnamespace, 'USAGE') THEN
    PERFORM @name@.run(format('GRANT USAGE ON SCHEMA %I TO %s', schema_name, reader));
  END IF;
  -- Whoever has granted single columns means to keep the others back.
  IF NOT has_any_column_privilege(reader, target.oid, 'SELECT') THEN
    PERFORM @name@.run(format('GRANT SELECT ON %s TO %s', qualified, reader));
  END IF;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  -- The tables after it need not wait for another run.
  PERFORM set_config('@name@.busy',
    concat_ws(', ', nullif(current_setting('@name@.busy', true), ''), qualified), false);
END $$;

-- Fails if prepare() has passed over a table in this run of the script.
CREATE OR REPLACE PROCEDURE @name@.report_busy() LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('@name@.busy', true) <> '' THEN
    RAISE lock_not_available USING
      MESSAGE = 'these tables are in use, and were left as they are: ' || current_setting('@name@.busy'),
      HINT = 'All others are prepared. Run the script again once long transactions and vacuums have ended.';
  END IF;
END $$;
