-- The functions below run with their owner's rights, so nobody else may own their schema.
CREATE SCHEMA IF NOT EXISTS @name@;
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_roles
             WHERE NOT rolsuper AND rolname <> current_user
               AND oid IN (SELECT nspowner FROM pg_namespace WHERE nspname = '@name@' UNION ALL
                           SELECT pubowner FROM pg_publication
                           WHERE pubname = ANY (@own_publications@))) THEN
    RAISE 'the schema or publication @name@ belongs to another user; drop it first';
  END IF;
END $$;

-- Managed services differ in what their administrators may do. The rest of the script goes on.
CREATE OR REPLACE PROCEDURE @name@.attempt(statements text) LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.run(statements);
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING E'% may not do this step, so have a superuser run it:\n%', current_user, statements;
END $$;

-- Whether the log so far can be trusted is asked first, as this script may replace an event
-- trigger. It does that in one transaction, so no DDL goes unseen, and its end accepts the new guard.
DO $$
DECLARE
  kind text := (SELECT relkind FROM pg_class WHERE oid = to_regclass('@name@.tidemark_state'));
  accepted text;
BEGIN
  IF to_regprocedure('@name@.version()') IS NOT NULL THEN
    IF @name@.version() > @version@ THEN
      RAISE 'a newer release of Tidemark set this database up; print the script with that release';
    END IF;
  END IF;
  IF kind = 'r' THEN
    -- Up to 0.3.0 the state was a table. Other publications may have carried its secret away, so
    -- that secret is good only for the transactions that have used it.
    LOCK @name@.tidemark_state;
    SELECT guard, set_config('@name@.former', encode(secret, 'hex'), true) INTO accepted
    FROM @name@.tidemark_state;
    DROP TABLE @name@.tidemark_state;
  ELSIF kind = 'm' THEN
    accepted := @name@.accepted_guard();
  END IF;
  PERFORM set_config('@name@.guarded', '', true);
  IF accepted IS NOT NULL AND to_regproc('@name@.guarded_parts') IS NOT NULL THEN
    -- An earlier run may have left some triggers to a superuser.
    PERFORM set_config('@name@.guarded', 'yes', true) FROM @name@.guarded_parts() WHERE hash = accepted;
  ELSIF accepted IS NOT NULL AND to_regprocedure('@name@.guard()') IS NOT NULL THEN
    PERFORM set_config('@name@.guarded', 'yes', true) WHERE accepted = @name@.guard()
      -- The guards of earlier releases leave some out.
      AND NOT EXISTS (SELECT FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
                      WHERE pronamespace = '@name@'::regnamespace AND evtenabled <> 'A');
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.version() RETURNS int LANGUAGE sql AS 'SELECT @version@';

-- The secret signs Tidemark's messages. A publication FOR ALL TABLES takes in every logged table,
-- but no materialized view. The view reads itself, so that a job which refreshes all of a
-- database's views leaves the secret as it is.
CREATE OR REPLACE FUNCTION @name@.kept_state()
RETURNS TABLE (secret bytea, former_secret bytea, former_until bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY TABLE @name@.tidemark_state;
  IF NOT FOUND THEN
    secret := uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid());
    former_secret := decode(coalesce(current_setting('@name@.former', true), ''), 'hex');
    former_until := CASE WHEN former_secret = '' THEN 0
                         ELSE pg_snapshot_xmax(pg_current_snapshot())::text::bigint END;
    RETURN NEXT;
  END IF;
END $$;
CREATE MATERIALIZED VIEW IF NOT EXISTS @name@.tidemark_state
AS SELECT * FROM @name@.kept_state() WITH NO DATA;

CREATE OR REPLACE FUNCTION @name@.has_secret() RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_class
                 WHERE oid = to_regclass('@name@.tidemark_state') AND relispopulated) $$;

-- The accepted guard, if it could not be written to its comment; otherwise zero.
CREATE SEQUENCE IF NOT EXISTS @name@.spare_guard MINVALUE 0;

DO $$
BEGIN
  IF NOT @name@.has_secret() THEN
    REFRESH MATERIALIZED VIEW @name@.tidemark_state;
    -- What was signed with a secret that is lost can no longer be read.
    COMMENT ON MATERIALIZED VIEW @name@.tidemark_state IS NULL;
    PERFORM setval('@name@.spare_guard', 0);
  END IF;
END $$;

-- Whether another transaction has locked the secret, as a job that refreshes every view does. If none has,
-- none can before this one ends. A user who forges the note can only fail their own command.
CREATE OR REPLACE FUNCTION @name@.secret_is_locked() RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
BEGIN
  IF concat(current_setting('@name@.secret_lock', true)) = '' THEN
    BEGIN
      PERFORM FROM @name@.tidemark_state;
      PERFORM set_config('@name@.secret_lock', 'ours', true);
    EXCEPTION WHEN lock_not_available THEN
      PERFORM set_config('@name@.secret_lock', 'theirs', true);
    END;
  END IF;
  RETURN current_setting('@name@.secret_lock') = 'theirs';
END $$;

-- Any user may log a message. The signature covers the transaction id, so none can be replayed.
-- In its place stands the pass of commit.sql if no receipt can be written, or zeros if the secret is
-- locked. A relay ignores zeros that have no receipt, so that one must outlast a crash.
-- Returns a position above all earlier commits, and no higher than the message's end.
CREATE OR REPLACE FUNCTION @name@.emit(kind text, payload bytea) RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  body bytea := decode('01', 'hex') || convert_to(kind, 'UTF8') || payload;
  -- A mark proves itself, and a false alarm costs no more than any forgery that is found out.
  -- The triggers of an earlier release may call this in the middle of the script.
  receipted CONSTANT boolean := kind NOT IN ('M', 'G') AND to_regproc('@name@.add_receipt') IS NOT NULL;
  unsigned boolean := false;
  content bytea;
  earliest pg_lsn;
  latest pg_lsn;
  logged pg_lsn;
BEGIN
  IF receipted AND current_setting('transaction_read_only')::boolean AND current_setting('@name@.pass', true) <> '' THEN
    logged := pg_logical_emit_message(true, '@name@', decode(current_setting('@name@.pass'), 'hex') || body);
    PERFORM @name@.log_copy(body);
    RETURN logged;
  ELSIF receipted AND @name@.secret_is_locked() THEN
    unsigned := @name@.ledger() IS NOT NULL;
  END IF;
  IF unsigned THEN
    content := decode(repeat('00', 32), 'hex') || body;
  ELSE
    content := sha256((SELECT secret FROM @name@.tidemark_state)
                      || int8send(pg_current_xact_id()::text::bigint) || sha256(body)) || body;
  END IF;
  earliest := pg_current_wal_insert_lsn() + 1;
  logged := pg_logical_emit_message(true, '@name@', content);
  latest := pg_current_wal_insert_lsn();
  IF receipted AND to_regproc('@name@.copy_message') IS NOT NULL THEN
    PERFORM @name@.copy_message(CASE WHEN logged BETWEEN earliest AND latest THEN logged ELSE earliest END, body);
  END IF;
  -- Aurora is reported to return, now and then, a position that is not the message's.
  IF logged NOT BETWEEN earliest AND latest THEN
    IF receipted THEN
      PERFORM @name@.add_digest(sha256(content), (latest - '0/0')::bigint);
    END IF;
    RETURN earliest;
  END IF;
  IF receipted THEN
    PERFORM @name@.add_receipt((logged - '0/0')::bigint);
  END IF;
  RETURN logged;
END $$;

-- The main publication and the spares of spares.sql. The ids are numbers, so that a test against
-- them is a filter on a table's few rows in pg_publication_rel, and not an index probe for each.
CREATE OR REPLACE FUNCTION @name@.publications() RETURNS bigint[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid::bigint FROM pg_publication WHERE pubname = ANY (@own_publications@));
END $$;

-- Triggers fire in the order of their names: "clash" must see a table while it is still published,
-- "end" must have told that it has left its name before "new", and "unlogged" needs "path".
CREATE OR REPLACE FUNCTION @name@.event_triggers()
RETURNS TABLE (name text, event text, tags text, handler text) LANGUAGE sql IMMUTABLE AS $$ VALUES
  ('@name@_start', 'ddl_command_start', 'ALTER TABLE, ALTER FOREIGN TABLE, ALTER TYPE, '
     'CREATE TABLE AS, SELECT INTO', 'on_ddl'),
  ('@name@_drop', 'sql_drop', NULL, 'on_ddl'),
  ('@name@_end', 'ddl_command_end', 'ALTER TABLE, ALTER TYPE, ALTER DOMAIN, ALTER SCHEMA, '
     'ALTER EXTENSION, ALTER INDEX, ALTER SEQUENCE, ALTER VIEW, CREATE VIEW, '
     'ALTER MATERIALIZED VIEW, ALTER FOREIGN TABLE, REVOKE', 'on_ddl'),
  ('@name@_owned', 'ddl_command_end', 'DROP OWNED', 'on_ddl'),
  ('@name@_clash', 'ddl_command_end', 'CREATE PUBLICATION, ALTER PUBLICATION, ALTER TABLE', 'on_clash'),
  ('@name@_new', 'ddl_command_end', 'CREATE TABLE, CREATE TABLE AS, SELECT INTO, CREATE SCHEMA, '
     'ALTER TABLE, ALTER INDEX, ALTER SCHEMA, ALTER EXTENSION, GRANT, CREATE TRIGGER', 'on_arrival'),
  ('@name@_code', 'ddl_command_end', 'CREATE INDEX, CREATE STATISTICS, CREATE CAST, ALTER TABLE, '
     'ALTER FOREIGN TABLE, ALTER TYPE, ALTER SCHEMA', 'on_code'),
  ('@name@_path', 'ddl_command_start', 'ALTER TABLE', 'note_path'),
  ('@name@_unlogged', 'ddl_command_start', 'ALTER TABLE, ALTER PUBLICATION', 'make_way') $$;

-- A positive number that changes whenever an event trigger or a publication is touched, and whether
-- all of them are in order. After a harmless change, the comment maps the new number to the former.
CREATE OR REPLACE FUNCTION @name@.guarded_parts(OUT hash text, OUT whole boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  SELECT hashtextextended(string_agg(oid || '/' || xmin::text, ' ' ORDER BY oid) FILTER (WHERE NOT as_added), 0)
      & x'7fffffffffffffff'::bigint | 1,
    count(*) = (SELECT count(*) FROM @name@.event_triggers()) + cardinality(@own_publications@)
  INTO hash, whole FROM (
    SELECT oid, xmin, false AS as_added FROM pg_event_trigger
    WHERE evtname IN (SELECT name FROM @name@.event_triggers()) AND evtenabled = 'A'
    UNION ALL
    -- Before version 18 the catalog lacks this column, and the name then means the outer one.
    SELECT ours.* FROM (SELECT 's'::"char") older (pubgencols), LATERAL (
      -- A spare that a migration has added leaves the number as it is, until it is touched.
      SELECT oid, xmin, EXISTS (
        SELECT FROM pg_proc f WHERE proname = pubname AND pronamespace = '@name@'::regnamespace AND f.xmin = p.xmin)
      FROM pg_publication p
      WHERE pubname = ANY (@own_publications@)
        AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubgencols = 's') ours) parts
  HAVING @name@.has_secret();
  hash := coalesce(obj_description(to_regproc('@name@.guarded_parts'), 'pg_proc')::jsonb ->> hash, hash);
END $$;

-- Null while one is out of order.
CREATE OR REPLACE FUNCTION @name@.guard() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT hash FROM @name@.guarded_parts() WHERE whole);
END $$;

-- What guard() gave when the slot was made. It is no secret, so a comment can hold it.
CREATE OR REPLACE FUNCTION @name@.accepted_guard() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(nullif(pg_sequence_last_value(to_regclass('@name@.spare_guard')), 0)::text,
                  (SELECT description FROM pg_description WHERE classoid = 'pg_class'::regclass
                   AND objoid = to_regclass('@name@.tidemark_state') AND objsubid = 0), '');
END $$;

CREATE OR REPLACE FUNCTION @name@.accept_guard(seen text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF seen IS DISTINCT FROM @name@.accepted_guard() THEN
    PERFORM @name@.run(format('COMMENT ON MATERIALIZED VIEW @name@.tidemark_state IS %L', seen));
    PERFORM setval('@name@.spare_guard', 0);
  END IF;
EXCEPTION WHEN OTHERS THEN
  -- DDL fires the event triggers of others, which may fail. A sequence takes no DDL, but others see
  -- it before the commit, so it serves only a relay, whose slot is gone by now.
  IF seen IS NULL OR current_setting('@name@.guarded', true) = 'yes' THEN
    RAISE;
  END IF;
  PERFORM setval('@name@.spare_guard', seen::bigint);
END $$;

-- A new relay makes the server decode again from such a point. It logs one itself every 15 s.
CREATE OR REPLACE FUNCTION @name@.log_restart_point() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF has_function_privilege(to_regprocedure('pg_log_standby_snapshot()'), 'EXECUTE') THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;

-- Adds up to 1 MB to a log that ends at or below this position, and says whether it did.
CREATE OR REPLACE FUNCTION @name@.pad_log(pos bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  missing numeric := pos - (pg_current_wal_insert_lsn() - '0/0');
BEGIN
  IF missing >= 0 THEN
    PERFORM pg_logical_emit_message(false, '@name@', repeat(' ', least(missing, 1 << 20)::int));
  END IF;
  RETURN missing >= 0;
END $$;

CREATE OR REPLACE FUNCTION @name@.mark(marks bytea[]) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  accepted text := @name@.accepted_guard();
  reached pg_lsn := pg_current_wal_insert_lsn();
  one bytea;
BEGIN
  IF accepted IS DISTINCT FROM @name@.guard() THEN
    PERFORM @name@.emit('G', convert_to(accepted, 'UTF8'));
  END IF;
  FOREACH one IN ARRAY marks LOOP
    reached := @name@.emit('M', one);
  END LOOP;
  PERFORM @name@.note_slot(false);
  RETURN reached - '0/0';
END $$;
