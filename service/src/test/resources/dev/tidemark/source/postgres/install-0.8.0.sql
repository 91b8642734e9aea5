BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL client_min_messages = warning;
SELECT pg_advisory_xact_lock(hashtext('@name@'));
SET LOCAL lock_timeout = '500ms';
DO $$
DECLARE
  lenders CONSTANT jsonb := (SELECT jsonb_object_agg(mode, evtname) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = evtfoid JOIN pg_language l ON l.oid = prolang,
  (VALUES ('origin', 'O'), ('local', 'O'), ('replica', 'R')) modes (mode, letter)
WHERE evtenabled::text IN ('A', letter) AND NOT evtname ^@ 'tidemark_' AND lanname NOT IN ('c', 'internal')
  AND evtevent IN ('ddl_command_start', 'ddl_command_end', 'sql_drop')
  AND (evttags && '{GRANT, REVOKE, COMMENT, ALTER DEFAULT PRIVILEGES, ALTER LARGE OBJECT, ALTER PUBLICATION,
    ALTER TABLE, CREATE DOMAIN, CREATE FUNCTION, CREATE INDEX, CREATE MATERIALIZED VIEW, CREATE PROCEDURE,
    CREATE PUBLICATION, CREATE SCHEMA, CREATE SEQUENCE, CREATE TABLE, CREATE TRIGGER, CREATE VIEW, DROP FUNCTION,
    DROP PUBLICATION, DROP SCHEMA, DROP TABLE, REFRESH MATERIALIZED VIEW}') IS NOT FALSE
  AND NOT (prosecdef AND pg_has_role(proowner, current_user, 'USAGE')));
BEGIN
  -- Keeps the "lenders" from firing until the transaction ends, or else fails.
  IF lenders ->> current_setting('session_replication_role') IS NOT NULL THEN
    BEGIN
      EXECUTE 'SET LOCAL session_replication_role = '
        || CASE current_setting('session_replication_role') WHEN 'replica' THEN 'origin' ELSE 'replica' END;
    EXCEPTION WHEN insufficient_privilege THEN
      NULL;
    END;
    IF lenders ->> current_setting('session_replication_role') IS NOT NULL THEN
      RAISE object_not_in_prerequisite_state USING HINT = 'tidemark check says what to do.', MESSAGE = format(
        'the event trigger %I would run with the rights of %I',
        lenders ->> current_setting('session_replication_role'), current_user);
    END IF;
  END IF;
END $$;

-- The functions below run with their owner's rights, so nobody else may own their schema.
CREATE SCHEMA IF NOT EXISTS @name@;
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_roles
             WHERE NOT rolsuper AND rolname <> current_user
               AND oid IN (SELECT nspowner FROM pg_namespace WHERE nspname = '@name@' UNION ALL
                           SELECT pubowner FROM pg_publication
                           WHERE pubname = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@')))))) THEN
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
    IF @name@.version() > 8 THEN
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

CREATE OR REPLACE FUNCTION @name@.version() RETURNS int LANGUAGE sql AS 'SELECT 8';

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
  RETURN ARRAY(SELECT oid::bigint FROM pg_publication WHERE pubname = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@')))));
END $$;

-- Triggers fire in the order of their names: "clash" must see a table while it is still published,
-- "end" must have told that it has left its name before "new", and "unlogged" needs "path".
CREATE OR REPLACE FUNCTION @name@.event_triggers()
RETURNS TABLE (name text, event text, tags text, handler text) LANGUAGE sql IMMUTABLE AS $$ VALUES
  ('@name@_start', 'ddl_command_start', 'ALTER TABLE, ALTER FOREIGN TABLE, ALTER TYPE', 'on_ddl'),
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
    count(*) = (SELECT count(*) FROM @name@.event_triggers()) + cardinality(('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))))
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
      WHERE pubname = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))))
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

-- How far relays have confirmed the log. The slot says so, but it can be dropped, and is in no base
-- backup. These sequences repeat it inside the log, so each copy of the database knows how much of
-- its own history had reached Kafka by then.
CREATE SEQUENCE IF NOT EXISTS @name@.slot_seen MINVALUE 0;
-- Where the slot was when a relay last replaced it.
CREATE SEQUENCE IF NOT EXISTS @name@.slot_replaced MINVALUE 0;
-- Whose log those two speak of. A dump or an upgrade carries them into another.
CREATE SEQUENCE IF NOT EXISTS @name@.slot_home MINVALUE 0;

CREATE OR REPLACE FUNCTION @name@.home() RETURNS bigint
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT hashtextextended(concat_ws(':', system_identifier, oid, '@name@.slot_home'::regclass::oid), 0)
                 & x'7fffffffffffffff'::bigint
          FROM pg_control_system(), pg_database WHERE datname = current_database());
END $$;

-- Relays up to 0.4.0 did not sign their positions, so the slot that they leave is taken at its word.
-- If it was advanced by hand, that costs a truncate where a gap would have done.
SELECT setval('@name@.slot_seen', (confirmed_flush_lsn - '0/0')::bigint), setval('@name@.slot_home', @name@.home())
FROM pg_replication_slots
WHERE slot_name = '@name@' AND database = current_database() AND confirmed_flush_lsn IS NOT NULL
  AND to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.note_slot') IS NULL;

-- Null unless a relay put the slot where it is, which it shows by confirming an odd position.
CREATE OR REPLACE FUNCTION @name@.slot_confirmed() RETURNS bigint
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT confirmed_flush_lsn - '0/0' + 1 FROM pg_replication_slots
          WHERE slot_name = '@name@' AND database = current_database()
            AND (confirmed_flush_lsn - '0/0') % 2 = 1);
END $$;

-- Two calls that race may leave the earlier position, which is still true.
CREATE OR REPLACE FUNCTION @name@.note_slot(replacing boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  confirmed bigint := @name@.slot_confirmed();
BEGIN
  IF confirmed IS NULL OR (NOT replacing AND confirmed = (SELECT last_value FROM @name@.slot_seen)) THEN
    RETURN;
  END IF;
  IF (SELECT last_value FROM @name@.slot_home) = @name@.home() THEN
    -- A crash takes the slot back to where it was last saved.
    confirmed := greatest(confirmed, (SELECT last_value FROM @name@.slot_seen));
  END IF;
  PERFORM setval('@name@.slot_seen', confirmed);
  IF (SELECT last_value FROM @name@.slot_home) <> @name@.home() THEN
    PERFORM setval('@name@.slot_replaced', 0);
    PERFORM setval('@name@.slot_home', @name@.home());
  END IF;
  IF replacing THEN
    PERFORM setval('@name@.slot_replaced', confirmed);
  END IF;
END $$;

-- A slot that a relay has replaced counts until a later one is seen. One that is gone for another
-- reason gives only a lower bound, as this may be a backup from any time since.
CREATE OR REPLACE FUNCTION @name@.relayed(OUT exactly bigint, OUT at_least bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  SELECT CASE WHEN replaced.last_value >= seen.last_value THEN replaced.last_value END, seen.last_value
  INTO exactly, at_least
  FROM @name@.slot_replaced replaced, @name@.slot_seen seen, @name@.slot_home home
  WHERE home.last_value = @name@.home();
  exactly := coalesce(@name@.slot_confirmed(), exactly, 0);
  at_least := greatest(exactly, at_least);
END $$;

-- As at_least, but zero after a dump or an upgrade. A dump's sequences are newer than its tables.
CREATE OR REPLACE FUNCTION @name@.relayed_here() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN last_value = @name@.home() THEN at_least ELSE 0 END
  FROM @name@.slot_home, @name@.relayed() $$;

-- The position from which the slot can be trusted. SlotFloor.java says why there is one.
CREATE SEQUENCE IF NOT EXISTS @name@.slot_floor MINVALUE 0;
-- Whose log it speaks of.
CREATE SEQUENCE IF NOT EXISTS @name@.slot_floor_home MINVALUE 0;
-- The timeline on which the slot was last found sound.
CREATE SEQUENCE IF NOT EXISTS @name@.slot_timeline MINVALUE 0;

CREATE OR REPLACE FUNCTION @name@.timeline() RETURNS bigint
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT greatest(timeline_id, min_recovery_end_timeline)
FROM pg_control_checkpoint(), pg_control_recovery()
 $$;

CREATE OR REPLACE FUNCTION @name@.keep_floor(pos bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval('@name@.slot_floor', pos + pos % 2);
  PERFORM setval('@name@.slot_floor_home', @name@.home());
  PERFORM setval('@name@.slot_timeline', @name@.timeline());
END $$;

-- The slot of an earlier release goes on from where it is, as a higher floor would be a gap.
SELECT @name@.keep_floor((confirmed_flush_lsn - '0/0')::bigint) FROM pg_replication_slots
WHERE slot_name = '@name@' AND database = current_database() AND confirmed_flush_lsn IS NOT NULL
  AND to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.known_floor') IS NULL;

-- Null if the slot has yet to get one. A slot that was made after the floor was set begins above it,
-- and no relay confirms a slot that has none.
CREATE OR REPLACE FUNCTION @name@.known_floor() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  kept bigint := coalesce((SELECT pos.last_value FROM @name@.slot_floor pos, @name@.slot_floor_home home
                           WHERE home.last_value = @name@.home()), 0);
BEGIN
  RETURN (SELECT kept FROM pg_replication_slots
          WHERE slot_name = '@name@' AND database = current_database()
            AND (confirmed_flush_lsn - '0/0' <= kept OR @name@.slot_confirmed() IS NOT NULL));
END $$;

-- Up to where marks count without the pipeline's key, as the nodes of an earlier release had none.
-- Those may be at work while this script runs, so 1 leaves it to the first relay of this release.
CREATE SEQUENCE IF NOT EXISTS @name@.keyless_pos MINVALUE 0;
SELECT setval('@name@.keyless_pos', 1)
WHERE to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.keyless_until') IS NULL;

CREATE OR REPLACE FUNCTION @name@.keyless_until() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE last_value WHEN 1 THEN setval('@name@.keyless_pos', (pg_current_wal_insert_lsn() - '0/0')::bigint)
         ELSE last_value END
  FROM @name@.keyless_pos $$;

-- A change of the system catalog that leaves nothing behind, and fires no event trigger.
CREATE OR REPLACE FUNCTION @name@.touch_catalog() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM lo_unlink(lo_create(0));
END $$;

-- Makes the log's end the floor, unless another relay was first, or the slot is no longer the one
-- that the caller saw at this position. Returns as known_floor() does.
CREATE OR REPLACE FUNCTION @name@.set_floor(slot_pos bigint) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  reached bigint;
BEGIN
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  reached := pg_current_wal_insert_lsn() - '0/0';
  IF @name@.known_floor() IS NULL THEN
    -- A new slot has no backlog, and may be in another log.
    PERFORM @name@.keep_floor(reached), setval('@name@.keyless_pos', 0) FROM pg_replication_slots
    WHERE slot_name = '@name@' AND database = current_database() AND confirmed_flush_lsn - '0/0' = slot_pos;
  END IF;
  RETURN @name@.known_floor();
END $$;

-- Whether this server has saved a decoder's snapshot at this position. Null if it may not be asked.
CREATE OR REPLACE FUNCTION @name@.has_saved_snapshot(pos bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  wanted text := upper(to_hex(pos >> 32) || '-' || to_hex(pos & 4294967295)) || '.snap';
BEGIN
  IF has_function_privilege(to_regprocedure('pg_ls_logicalsnapdir()'), 'EXECUTE') THEN
    RETURN EXISTS (SELECT FROM pg_ls_logicalsnapdir() WHERE name = wanted);
  ELSIF has_function_privilege('pg_ls_dir(text)', 'EXECUTE') THEN
    RETURN EXISTS (SELECT FROM pg_ls_dir('pg_logical/snapshots') name WHERE name = wanted);
  END IF;
  RETURN NULL;
END $$;

-- False if the slot has come through a promotion, and nothing shows that it is sound on this server.
-- If there is no slot, the next one counts as made here.
CREATE OR REPLACE FUNCTION @name@.adopt_slot() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  slot record;
BEGIN
  IF (SELECT last_value FROM @name@.slot_timeline) = @name@.timeline() THEN
    RETURN true;
  END IF;
  SELECT * INTO slot FROM pg_replication_slots WHERE slot_name = '@name@' AND database = current_database();
  -- Even a synced slot, which skips no commit, can miss DDL until it has a saved snapshot.
  IF @name@.has_saved_snapshot((slot.restart_lsn - '0/0')::bigint) THEN
    PERFORM @name@.keep_floor(coalesce(@name@.known_floor(), (slot.confirmed_flush_lsn - '0/0')::bigint));
  ELSIF slot.slot_name IS NULL THEN
    PERFORM setval('@name@.slot_timeline', @name@.timeline());
  ELSE
    RETURN false;
  END IF;
  RETURN true;
END $$;

-- How far the pipeline's catalog in Kafka has come. Unlike a position, this holds in a dump too.
CREATE SEQUENCE IF NOT EXISTS @name@.catalog_seen MINVALUE 0;

-- Raises it to the given number, and returns it. Two calls that race may leave the lower.
CREATE OR REPLACE FUNCTION @name@.catalog_reach(reached bigint) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN last_value < reached THEN setval('@name@.catalog_seen', reached) ELSE last_value END
  FROM @name@.catalog_seen $$;

-- The same for the highest base for seq, which a restored Kafka may not know of.
CREATE SEQUENCE IF NOT EXISTS @name@.base_seen MINVALUE 0;

CREATE OR REPLACE FUNCTION @name@.seq_base(chosen bigint) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN last_value < chosen THEN setval('@name@.base_seen', chosen) ELSE last_value END
  FROM @name@.base_seen $$;

-- An operator's encrypted marks. The table is unlogged, so that no publication carries it away. A
-- comment would outlast a crash, but to write one fires the event triggers of others.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_requests (scope bytea, pos bigint, marks bytea[])
WITH (vacuum_truncate = false);

-- Callers take turns by locking this. Every user can take an advisory lock, and ANALYZE locks every
-- table until its transaction ends.
CREATE OR REPLACE VIEW @name@.tidemark_turn AS SELECT true AS taken;

-- Logs an operator's marks, and keeps them until a relay has confirmed them. Any that the slot or the
-- calling relay has passed over are first logged again, so they take effect in order.
CREATE OR REPLACE FUNCTION @name@.request(wanted bytea[], passed bigint DEFAULT 0) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- Under another secret they could not be read, and in another log their positions mean nothing.
  here bytea := (SELECT sha256(secret || int8send(@name@.home())) FROM @name@.tidemark_state);
  confirmed bigint;
BEGIN
  IF wanted = '{}' AND NOT EXISTS (SELECT FROM @name@.tidemark_scratch_requests) THEN
    RETURN;
  END IF;
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  passed := greatest(passed, @name@.known_floor(),
                     (SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots
                      WHERE slot_name = '@name@' AND database = current_database()));
  confirmed := (@name@.relayed()).at_least;
  DELETE FROM @name@.tidemark_scratch_requests WHERE scope <> here OR pos <= confirmed;
  IF EXISTS (SELECT FROM @name@.tidemark_scratch_requests WHERE pos <= passed) THEN
    wanted := ARRAY(SELECT one FROM @name@.tidemark_scratch_requests, unnest(marks) WITH ORDINALITY m (one, place)
                    ORDER BY pos, place) || wanted;
    DELETE FROM @name@.tidemark_scratch_requests;
  END IF;
  IF wanted <> '{}' THEN
    INSERT INTO @name@.tidemark_scratch_requests VALUES (here, @name@.mark(wanted), wanted);
  END IF;
END $$;

-- The copy of the receipts that outlasts a crash and a promotion. It is a large object, as those are
-- logged, need a right to be written, and are in no publication.
--
--   home() | serial at the packing | length of this part | packed receipts ...
--   one page of 2 kB for each later serial, which begins with its receipt
--
-- Each number has 8 bytes. A page is a row of the system catalog, so writers never wait for each other.
CREATE SEQUENCE IF NOT EXISTS @name@.ledger_id MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS @name@.ledger_serial;

-- vacuumlo removes the large objects that no row names, and a crash leaves no row in an unlogged table.
-- This names the ledger and the two objects of message_copies.sql.
CREATE MATERIALIZED VIEW IF NOT EXISTS @name@.tidemark_objects AS
SELECT ((pg_sequence_last_value(to_regclass('@name@.ledger_id')) + place) & 4294967295)::oid AS id
FROM generate_series(0, 2) place WITH NO DATA;
DO $$
BEGIN
  IF NOT (SELECT relispopulated FROM pg_class WHERE oid = '@name@.tidemark_objects'::regclass) THEN
    REFRESH MATERIALIZED VIEW @name@.tidemark_objects;
  END IF;
END $$;

-- Null if it is missing, out of reach, or open to all writers. Any role could make one under its id.
CREATE OR REPLACE FUNCTION @name@.ledger() RETURNS oid
LANGUAGE plpgsql SET jit = off SET enable_seqscan = off AS $$
DECLARE
  id CONSTANT oid := pg_sequence_last_value(to_regclass('@name@.ledger_id')) & 4294967295;
BEGIN
  RETURN (SELECT id FROM pg_largeobject_metadata m, pg_namespace, pg_description
    WHERE m.oid = id AND nspname = '@name@' AND lomowner = nspowner AND pg_has_role(lomowner, 'USAGE')
      AND objoid = id AND classoid = 'pg_largeobject'::regclass AND description = '@name@'
      AND to_regclass('@name@.ledger_serial') IS NOT NULL AND NOT current_setting('lo_compat_privileges')::boolean
      AND (SELECT bool_and(has_function_privilege(used, 'EXECUTE'))
           FROM unnest('{lo_open, lo_lseek64, loread, lowrite, lo_truncate, lo_close}'::regproc[]) used));
END $$;

-- Opened for writing, it shows what has been committed last, whatever the transaction's snapshot.
CREATE OR REPLACE FUNCTION @name@.open_ledger(OUT file int, OUT home bigint, OUT serial bigint, OUT length bigint)
LANGUAGE plpgsql AS $$
DECLARE
  id CONSTANT oid := @name@.ledger();
  header bytea;
BEGIN
  IF id IS NOT NULL THEN
    file := lo_open(id, x'60000'::int);
    header := loread(file, 24);
    home := @name@.number_at(header, 0);
    serial := @name@.number_at(header, 8);
    length := @name@.number_at(header, 16);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.number_at(bytes bytea, place int) RETURNS bigint
LANGUAGE sql IMMUTABLE AS $$ SELECT ('x' || encode(substr(bytes, place + 1, 8), 'hex'))::bit(64)::bigint $$;

-- As so many calls of nextval(), which would change what lastval() gives the application. Any user can take an advisory
-- lock, so it does without after a moment.
CREATE OR REPLACE FUNCTION @name@.next_serials(counter regclass, wanted int) RETURNS bigint[]
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  serial bigint;
BEGIN
  -- This takes the sequence's own lock first, so that nothing waits under the other.
  PERFORM pg_sequence_last_value(counter);
  FOR nap IN 1..50 LOOP
    -- No cancel comes in the middle of one expression, so the lock cannot be left behind.
    serial := CASE WHEN NOT pg_try_advisory_lock(hashtext('@name@'), 2) THEN NULL
                   ELSE setval(counter, coalesce(pg_sequence_last_value(counter), 0) + wanted)
                     * pg_advisory_unlock(hashtext('@name@'), 2)::int END;
    EXIT WHEN serial IS NOT NULL;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN ARRAY(SELECT coalesce(serial - wanted + n, nextval(counter)) FROM generate_series(1, wanted) n);
END $$;

-- The caller has a lock on the table of receipts, which keeps pack_ledger() away until it commits.
CREATE OR REPLACE FUNCTION @name@.add_to_ledger(VARIADIC receipt bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ledger CONSTANT record := @name@.open_ledger();
  later bigint;
BEGIN
  IF ledger.file IS NOT NULL THEN
    later := (@name@.next_serials('@name@.ledger_serial', 1))[1] - ledger.serial;
    -- A job that sets every sequence must neither fail DDL nor make the object huge.
    IF later BETWEEN 1 AND 10000000 THEN
      PERFORM lo_lseek64(ledger.file, (ledger.length / 2048 + later) * 2048, 0);
      PERFORM lowrite(ledger.file, int8send(receipt[1]) || coalesce(int8send(receipt[2]), ''));
    END IF;
    PERFORM lo_close(ledger.file);
  END IF;
END $$;

-- That of 0.7.0 would take the calls with one number.
DROP FUNCTION IF EXISTS @name@.add_to_ledger(bigint), @name@.next_serial();

-- Its receipts. They mean nothing in another log, to which a dump can carry them.
CREATE OR REPLACE FUNCTION @name@.read_ledger() RETURNS SETOF bigint LANGUAGE plpgsql AS $$
DECLARE
  ledger CONSTANT record := @name@.open_ledger();
  bytes bytea;
BEGIN
  IF ledger.file IS NULL THEN
    RETURN;
  END IF;
  IF ledger.home = @name@.home() THEN
    bytes := loread(ledger.file, ledger.length::int - 24);
    RETURN QUERY SELECT @name@.number_at(bytes, place) FROM generate_series(0, length(bytes) - 8, 8) place;
    PERFORM lo_lseek64(ledger.file, (ledger.length / 2048 + 1) * 2048, 0);
    LOOP
      bytes := loread(ledger.file, 1 << 20);
      EXIT WHEN bytes = '';
      RETURN QUERY SELECT unnest(CASE WHEN pos > 0 THEN ARRAY[pos] ELSE ARRAY[pos, @name@.number_at(bytes, place + 8)] END)
        FROM generate_series(0, length(bytes) - 8, 2048) place, @name@.number_at(bytes, place) pos WHERE pos <> 0;
    END LOOP;
  END IF;
  PERFORM lo_close(ledger.file);
END $$;

-- Leaves only these receipts in it.
CREATE OR REPLACE FUNCTION @name@.pack_ledger(id oid, positions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  file CONSTANT int := lo_open(id, x'60000'::int);
  header CONSTANT bigint[] :=
    ARRAY[@name@.home(), nextval('@name@.ledger_serial'), 24 + 8 * cardinality(positions)];
BEGIN
  PERFORM lo_truncate(file, 0);
  PERFORM lowrite(file, string_agg(int8send(number), '' ORDER BY place))
  FROM unnest(header || positions) WITH ORDINALITY numbers (number, place);
  PERFORM lo_close(file);
END $$;

-- All may read it, or their pg_dump would fail.
CREATE OR REPLACE FUNCTION @name@.make_large_object(id oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lo_create(id);
  PERFORM @name@.run(format(
    'COMMENT ON LARGE OBJECT %1$s IS ''@name@''; GRANT SELECT ON LARGE OBJECT %1$s TO PUBLIC;'
    || 'ALTER LARGE OBJECT %1$s OWNER TO %2$s',
    id, (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = '@name@')));
END $$;

-- Its id is far from those that a database gives out, as a dump may be restored beside those.
CREATE OR REPLACE FUNCTION @name@.make_ledger() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid;
BEGIN
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  IF @name@.ledger() IS NULL AND NOT current_setting('lo_compat_privileges')::boolean THEN
    PERFORM pg_catalog.lo_unlink(objoid) FROM pg_catalog.pg_description JOIN pg_catalog.pg_largeobject_metadata ON oid = objoid AND pg_catalog.pg_has_role(lomowner, 'USAGE') WHERE classoid = 'pg_catalog.pg_largeobject'::regclass::oid AND description = '@name@';
    id := (2 ^ 31 * (1.25 + random() / 2))::bigint::oid;
    PERFORM @name@.make_large_object(id);
    PERFORM @name@.pack_ledger(id, '{}');
    PERFORM setval('@name@.ledger_id', id::bigint);
    PERFORM @name@.run('REFRESH MATERIALIZED VIEW @name@.tidemark_objects')
    WHERE to_regclass('@name@.tidemark_objects') IS NOT NULL;
  END IF;
EXCEPTION WHEN OTHERS THEN
  -- DDL fires the event triggers of others, which may fail.
  RAISE WARNING 'Tidemark cannot make its large object (%), so a crash soon after DDL will cost a gap', SQLERRM;
END $$;

-- A copy of each message that has a receipt, for when the server cannot decode its transaction. A copy commits
-- with its message, and outlasts a crash as ledger.sql does. See MessageCopies.java.
--
-- Two large objects take turns, so that one can be emptied while no transaction writes to it. A page has 2 kB:
--
--   home() | the message's position | transaction id | time | offset in the body | length of the body | 2,000 bytes of it
--
-- The last page that was given out. Its bit 32 says of which object.
CREATE SEQUENCE IF NOT EXISTS @name@.copies_page MINVALUE 0;
-- Where the log ended when the objects last took turns.
CREATE SEQUENCE IF NOT EXISTS @name@.copies_turned MINVALUE 0;
-- Where a trigger last failed to write a copy.
CREATE SEQUENCE IF NOT EXISTS @name@.copies_since MINVALUE 0;
-- Where the log ended just before an object was last made. Only older transactions have messages below it.
CREATE SEQUENCE IF NOT EXISTS @name@.copies_made MINVALUE 0;

-- Object 0 or 1. Null unless it is the administrator's, as any role could make one under its id.
CREATE OR REPLACE FUNCTION @name@.copies_object(side bigint) RETURNS oid
LANGUAGE plpgsql SET jit = off SET enable_seqscan = off AS $$
DECLARE
  id CONSTANT oid := @name@.ledger()::bigint + 1 + side;
BEGIN
  RETURN (SELECT id FROM pg_largeobject_metadata m, pg_namespace
          WHERE m.oid = id AND nspname = '@name@' AND lomowner = nspowner);
END $$;

CREATE OR REPLACE FUNCTION @name@.note_missing_copy() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM setval(to_regclass('@name@.copies_since'), (pg_current_wal_insert_lsn() - '0/0')::bigint);
END $$;

CREATE OR REPLACE FUNCTION @name@.copy_message(pos pg_lsn, body bytea) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  header CONSTANT bytea := int8send(@name@.home()) || int8send((pos - '0/0')::bigint)
    || int8send(pg_current_xact_id()::text::bigint) || int8send((extract(epoch FROM clock_timestamp()) * 1000000)::bigint);
  pages CONSTANT bigint[] := CASE WHEN to_regclass('@name@.copies_page') IS NOT NULL
    THEN @name@.next_serials(to_regclass('@name@.copies_page'), (length(body) + 1999) / 2000) END;
  page bigint;
  side bigint;
  file int;
BEGIN
  FOR place IN 0..length(body) - 1 BY 2000 LOOP
    page := pages[place / 2000 + 1];
    IF file IS NULL OR side <> page >> 32 THEN
      PERFORM lo_close(file);
      side := page >> 32;
      file := lo_open(@name@.copies_object(side & 1), x'60000'::int);
    END IF;
    -- A job that sets every sequence must neither fail DDL nor make an object huge.
    IF file IS NULL OR side > 1 OR page & 4294967295 > 10000000 THEN
      PERFORM @name@.note_missing_copy();
      EXIT;
    END IF;
    PERFORM lo_lseek64(file, (page & 4294967295) * 2048, 0);
    PERFORM lowrite(file, header || int8send(place::bigint) || int8send(length(body)::bigint) || substr(body, place + 1, 2000));
  END LOOP;
  PERFORM lo_close(file);
END $$;

-- A transaction that has turned read-only can write only to the log. This message is no part of it, so the server
-- sends it whatever becomes of the transaction. It has the pass of commit.sql. See LoggedCopies.java.
CREATE OR REPLACE FUNCTION @name@.log_copy(body bytea) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_logical_emit_message(false, '@name@$copy',
    decode(current_setting('@name@.pass'), 'hex') || int8send(pg_current_xact_id()::text::bigint) || body);
END $$;

CREATE OR REPLACE FUNCTION @name@.make_copies_objects() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  IF @name@.ledger() IS NOT NULL AND (@name@.copies_object(0) IS NULL OR @name@.copies_object(1) IS NULL) THEN
    -- This block gets its transaction id only afterwards, and leaves it in the new object's row.
    PERFORM setval('@name@.copies_made', (pg_current_wal_insert_lsn() - '0/0')::bigint);
    PERFORM @name@.make_large_object((@name@.ledger()::bigint + 1 + side)::oid)
    FROM generate_series(0, 1) side WHERE @name@.copies_object(side) IS NULL;
  END IF;
EXCEPTION WHEN OTHERS THEN
  -- DDL fires the event triggers of others, which may fail.
  RAISE WARNING 'Tidemark cannot make the large objects for copies of its messages (%)', SQLERRM;
END $$;

-- Where the oldest transaction that the slot has yet to give may begin. Null while there is no finished slot.
CREATE OR REPLACE FUNCTION @name@.slot_restart() RETURNS bigint LANGUAGE sql AS $$
  SELECT (restart_lsn - '0/0')::bigint FROM pg_replication_slots
  WHERE slot_name = '@name@' AND database = current_database() AND confirmed_flush_lsn IS NOT NULL $$;

-- Once no relay can need the idle object, one call empties it and the next has the objects take turns.
-- A sequence changes at once, so in one call a writer could meet the pages that are being deleted.
CREATE OR REPLACE FUNCTION @name@.trim_copies() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
DECLARE
  last_page bigint;
  idle bigint;
  file int;
BEGIN
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  last_page := (SELECT last_value FROM @name@.copies_page);
  idle := 1 - (last_page >> 32 & 1);
  -- A position beyond the log's end has come with a dump.
  IF @name@.slot_restart() IS NULL OR @name@.copies_object(idle) IS NULL OR (
    SELECT last_value BETWEEN @name@.slot_restart() AND pg_current_wal_insert_lsn() - '0/0' FROM @name@.copies_turned) THEN
    RETURN;
  END IF;
  file := lo_open(@name@.copies_object(idle), x'60000'::int);
  IF lo_lseek64(file, 0, 2) > 0 THEN
    PERFORM lo_truncate(file, 0);
  ELSIF last_page <> (1 - idle) << 32 THEN
    -- The lock of next_serials(), which no cancel can leave behind.
    PERFORM CASE WHEN pg_try_advisory_lock(hashtext('@name@'), 2)
      THEN setval('@name@.copies_page', idle << 32)
        + setval('@name@.copies_turned', (pg_current_wal_insert_lsn() - '0/0')::bigint)
        + pg_advisory_unlock(hashtext('@name@'), 2)::int END;
  END IF;
  PERFORM lo_close(file);
EXCEPTION WHEN lock_not_available THEN
  NULL;
END $$;

-- The pages of the transactions that the slot has yet to give, and of some others.
CREATE OR REPLACE FUNCTION @name@.copied_pages()
RETURNS TABLE (pos bigint, txid bigint, micros bigint, place bigint, total bigint, part bytea)
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  here CONSTANT bytea := int8send(@name@.home());
  least_pos CONSTANT bytea := int8send(@name@.slot_restart());
  file int;
  page bytea;
BEGIN
  FOR side IN 0..1 LOOP
    file := lo_open(@name@.copies_object(side), x'40000'::int);
    LOOP
      page := loread(file, 2048);
      EXIT WHEN (page <> '') IS NOT TRUE;
      CONTINUE WHEN substr(page, 1, 8) <> here OR substr(page, 9, 8) < least_pos;
      pos := @name@.number_at(page, 8);
      txid := @name@.number_at(page, 16);
      micros := @name@.number_at(page, 24);
      place := @name@.number_at(page, 32);
      total := @name@.number_at(page, 40);
      part := substr(page, 49, least(2000, total - place)::int);
      RETURN NEXT;
    END LOOP;
    PERFORM lo_close(file);
  END LOOP;
END $$;

-- The copies of these transactions, in the log's order. If one may be missing, a row of nulls comes last.
-- The receipts show that too, should an object have been emptied. If the relay has "searched", it has also
-- passed over transactions that are not listed, and whose age is unknown.
CREATE OR REPLACE FUNCTION @name@.message_copies(txids bigint[], searched boolean)
RETURNS TABLE (pos bigint, txid bigint, micros bigint, body bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
#variable_conflict use_column
DECLARE
  restart CONSTANT bigint := @name@.slot_restart();
  -- A position beyond the log's end has come with a dump.
  log_end CONSTANT bigint := pg_current_wal_insert_lsn() - '0/0';
  made CONSTANT bigint := (SELECT last_value FROM @name@.copies_made WHERE last_value BETWEEN restart + 1 AND log_end);
BEGIN
  RETURN QUERY WITH copies AS MATERIALIZED (
    SELECT pos, txid, micros, string_agg(part, '' ORDER BY place) FILTER (WHERE txid = ANY (txids)) AS body,
      sum(length(part)) = total AS whole
    FROM @name@.copied_pages() GROUP BY pos, txid, micros, total)
  SELECT pos, txid, micros, body FROM copies WHERE body IS NOT NULL
  UNION ALL
  SELECT NULL, NULL, NULL, NULL
  WHERE @name@.copies_object(0) IS NULL OR @name@.copies_object(1) IS NULL
    OR made IS NOT NULL AND (searched
      -- Releases up to 0.5.0 left no receipts, and their triggers may have run beside the making.
      OR (SELECT last_value > restart FROM @name@.keyless_pos)
      OR EXISTS (SELECT FROM unnest(txids) listed, pg_largeobject_metadata m
                 WHERE m.oid IN (@name@.copies_object(0), @name@.copies_object(1))
                   AND age((listed & 4294967295)::text::xid) >= age(m.xmin)))
    OR (SELECT last_value BETWEEN coalesce(made, restart) + 1 AND log_end FROM @name@.copies_since)
    OR EXISTS (SELECT FROM copies WHERE NOT whole)
    OR EXISTS (SELECT r.pos FROM @name@.tidemark_scratch_receipts r WHERE r.pos > coalesce(made, restart)
               EXCEPT SELECT pos FROM copies)
  ORDER BY 1;
END $$;

-- Some roles can read the secret, and so sign a message. They cannot write to the table of receipts,
-- where emit() leaves each message's position. It is unlogged, so that no publication carries it away.
-- A crash or a promotion therefore empties it, and it is filled again from ledger.sql.
CREATE OR REPLACE FUNCTION @name@.add_receipt(logged bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_receipts') IS NOT NULL THEN
    INSERT INTO @name@.tidemark_scratch_receipts VALUES (logged) ON CONFLICT DO NOTHING;
  END IF;
  PERFORM @name@.add_to_ledger(logged);
END $$;

-- The receipt of a message of which only a "bound" is known: it ends there or below. In place of a position
-- stands a digest, which is negative. Wherever receipts are a list of numbers, its bound follows it.
CREATE OR REPLACE FUNCTION @name@.add_digest(content_hash bytea, bound bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  digest CONSTANT bigint := (1::bigint << 63) | @name@.number_at(
    sha256(int8send(pg_current_xact_id()::text::bigint) || int8send(bound) || content_hash), 0);
BEGIN
  IF to_regclass('@name@.tidemark_scratch_receipts') IS NOT NULL THEN
    INSERT INTO @name@.tidemark_scratch_receipts (pos, bound) VALUES (digest, bound) ON CONFLICT DO NOTHING;
  END IF;
  PERFORM @name@.add_to_ledger(digest, bound);
END $$;

CREATE OR REPLACE FUNCTION @name@.digests() RETURNS SETOF bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT unnest(ARRAY[pos, bound]) FROM @name@.tidemark_scratch_receipts WHERE pos < 0;
END $$;

CREATE OR REPLACE FUNCTION @name@.refill_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- Before the ledger is opened, so that it is not packed in the middle of the reading.
  LOCK @name@.tidemark_scratch_receipts IN ROW EXCLUSIVE MODE;
  INSERT INTO @name@.tidemark_scratch_receipts (pos, bound)
  SELECT number, CASE WHEN number < 0 THEN following END FROM (
    SELECT number, lead(number) OVER listed, lag(number, 1, 0::bigint) OVER listed
    FROM @name@.read_ledger() WITH ORDINALITY numbers (number, place) WINDOW listed AS (ORDER BY place)
  ) neighbours (number, following, preceding) WHERE preceding >= 0
  ON CONFLICT DO NOTHING;
END $$;

-- Removes the receipts that no relay will ask for, and those that a dump has brought from another log.
CREATE OR REPLACE FUNCTION @name@.trim_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM @name@.tidemark_scratch_receipts WHERE coalesce(bound, pos) NOT BETWEEN
    (SELECT (restart_lsn - '0/0')::bigint FROM pg_replication_slots WHERE slot_name = '@name@')
    AND (SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint);
  IF to_regclass('@name@.tidemark_scratch_counters') IS NOT NULL THEN
    DELETE FROM @name@.tidemark_scratch_counters;
  END IF;
  -- A standby's copy of the slot may be further back. This tells its relay what has been judged.
  PERFORM @name@.note_slot(false);
END $$;

-- Packs the ledger, unless that would have to wait for a transaction with DDL.
CREATE OR REPLACE FUNCTION @name@.pack_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK @name@.tidemark_scratch_receipts IN EXCLUSIVE MODE NOWAIT;
  PERFORM @name@.refill_receipts();
  PERFORM @name@.trim_receipts();
  PERFORM @name@.pack_ledger(id,
    ARRAY(SELECT pos FROM @name@.tidemark_scratch_receipts WHERE pos > 0) || ARRAY(SELECT @name@.digests()))
  FROM @name@.ledger() id WHERE id IS NOT NULL;
EXCEPTION WHEN lock_not_available THEN
  PERFORM @name@.trim_receipts();
END $$;

-- Members of pg_write_all_data pass every grant.
CREATE OR REPLACE FUNCTION @name@.refuse_others() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_table_privilege(TG_RELID, 'TRIGGER') THEN
    RAISE insufficient_privilege USING MESSAGE = 'only Tidemark''s administrator may write to ' || TG_TABLE_NAME;
  END IF;
  RETURN NULL;
END $$;

-- Makes what is missing, and says whether receipts will outlast a crash.
CREATE OR REPLACE FUNCTION @name@.prepare_receipts() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_receipts') IS NULL THEN
    PERFORM @name@.run('CREATE UNLOGGED TABLE @name@.tidemark_scratch_receipts (
      pos bigint PRIMARY KEY, bound bigint) WITH (vacuum_truncate = false)');
  ELSIF NOT EXISTS (SELECT FROM pg_attribute
                    WHERE attrelid = to_regclass('@name@.tidemark_scratch_receipts') AND attname = 'bound') THEN
    -- Up to 0.7.0 there were no digests, and a row named the ledger.
    PERFORM @name@.run('ALTER TABLE @name@.tidemark_scratch_receipts DROP IF EXISTS ledger, ADD bound bigint');
  END IF;
  PERFORM @name@.run(format('CREATE OR REPLACE TRIGGER refuse_others BEFORE INSERT OR UPDATE OR DELETE ON %s
                             EXECUTE FUNCTION @name@.refuse_others()', id))
  FROM unnest('{receipts, counters}'::text[]) part, to_regclass('@name@.tidemark_scratch_' || part) id
  WHERE id IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgname = 'refuse_others');
  PERFORM @name@.make_ledger() WHERE @name@.ledger() IS NULL;
  PERFORM @name@.make_copies_objects() WHERE @name@.copies_object(0) IS NULL OR @name@.copies_object(1) IS NULL;
  PERFORM @name@.pack_receipts();
  RETURN @name@.ledger() IS NOT NULL;
END $$;

-- The wanted receipt, if there is one, the next ones, and all digests. The log can show a commit long before queries
-- do, so it is also looked for in the index, where a row that is not yet visible blocks its like.
CREATE OR REPLACE FUNCTION @name@.receipts(wanted bigint) RETURNS SETOF bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '5s' SET jit = off AS $$
DECLARE
  ledger CONSTANT record := @name@.open_ledger();
BEGIN
  IF ledger.file IS NOT NULL THEN
    PERFORM lo_close(ledger.file);
  END IF;
  -- The limit grows with the packed part, so that a long backlog is not written again and again.
  IF (SELECT last_value - ledger.serial BETWEEN 0 AND 256 + ledger.length / 64 FROM @name@.ledger_serial) IS NOT TRUE THEN
    PERFORM @name@.pack_receipts();
  END IF;
  IF NOT EXISTS (SELECT FROM @name@.tidemark_scratch_receipts WHERE pos = wanted) THEN
    PERFORM @name@.refill_receipts();
  END IF;
  RETURN QUERY SELECT pos FROM @name@.tidemark_scratch_receipts WHERE pos > wanted ORDER BY pos LIMIT 5000;
  RETURN QUERY SELECT @name@.digests();
  BEGIN
    SET LOCAL lock_timeout = '50ms';
    INSERT INTO @name@.tidemark_scratch_receipts VALUES (wanted);
    RAISE no_data_found;
  EXCEPTION WHEN unique_violation OR lock_not_available THEN
    RETURN NEXT wanted;
  WHEN no_data_found THEN
    NULL;
  END;
END $$;

-- Above READ COMMITTED, a query sees the catalog as it was when its transaction began, but DDL acts
-- on the catalog as it is now. One kind of query is given the latest snapshot at any level: that by
-- which a foreign key cascades. So a row is deleted from this parent, and the trigger of the child
-- opens a cursor under that snapshot. Being unlogged, the tables are in no publication. Nobody reads
-- the parent or writes to the child, so serializable transactions cannot conflict over them.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_parent (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid()) WITH (vacuum_truncate = false);
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_child (
  id uuid REFERENCES @name@.tidemark_scratch_parent ON DELETE CASCADE);

-- It runs with the rights of whoever fetches from the cursor, and not of whoever opened it.
CREATE OR REPLACE FUNCTION @name@.answer() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  answer text;
BEGIN
  EXECUTE format('SELECT (%s)::text', current_setting('@name@.question')) INTO answer;
  RETURN answer;
END $$;

CREATE OR REPLACE FUNCTION @name@.open_latest() RETURNS trigger
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  answers refcursor;
BEGIN
  OPEN answers NO SCROLL FOR SELECT @name@.answer();
  PERFORM set_config('@name@.cursor', answers::text, true);
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.open_latest'::regproc) THEN
    CREATE TRIGGER open_latest BEFORE DELETE ON @name@.tidemark_scratch_child
    EXECUTE FUNCTION @name@.open_latest();
  END IF;
END $$;

-- Evaluates an expression under a new snapshot. Only STABLE functions share their caller's snapshot,
-- so all that read the catalog for a trigger are STABLE, even those that then act on what they read.
CREATE OR REPLACE FUNCTION @name@.latest(template text, VARIADIC arguments text[] DEFAULT '{}')
RETURNS text LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  replicating CONSTANT boolean := current_setting('session_replication_role') = 'replica';
  place tid;
  answers refcursor;
  answer text;
BEGIN
  PERFORM set_config('@name@.question', format(template, VARIADIC arguments), true),
    set_config('@name@.cursor', '', true);
  -- A database that was restored without Tidemark's tables is not captured.
  IF current_setting('transaction_isolation') LIKE 'read %'
     OR to_regclass('@name@.tidemark_scratch_child') IS NULL THEN
    RETURN @name@.answer();
  END IF;
  PERFORM set_config('session_replication_role', 'origin', true) WHERE replicating;
  INSERT INTO @name@.tidemark_scratch_parent DEFAULT VALUES RETURNING ctid INTO place;
  DELETE FROM @name@.tidemark_scratch_parent WHERE ctid = place;
  PERFORM set_config('session_replication_role', 'replica', true) WHERE replicating;
  answers := current_setting('@name@.cursor');
  IF answers::text = '' THEN
    RAISE 'the triggers of Tidemark''s own tables are disabled'
    USING HINT = 'Enable them, or run this command under READ COMMITTED.';
  END IF;
  FETCH answers INTO answer;
  CLOSE answers;
  RETURN answer;
END $$;

-- How far a 32-bit transaction id lies past the last that has ended; negative if before it.
CREATE OR REPLACE FUNCTION @name@.ahead(id xid) RETURNS int LANGUAGE sql STABLE AS $$
  SELECT (id::text::bigint - pg_snapshot_xmax(pg_current_snapshot())::text::bigint)::bit(32)::int $$;

-- A frozen row keeps its id, which after 2^31 transactions seems to lie in the future.
CREATE OR REPLACE FUNCTION @name@.running(id xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  ahead CONSTANT int := @name@.ahead(id);
  widened CONSTANT xid8 := greatest(pg_snapshot_xmax(pg_current_snapshot())::text::bigint + ahead, 2);
BEGIN
  IF ahead < 0 THEN
    RETURN pg_xact_status(widened) IS NOT DISTINCT FROM 'in progress';
  ELSIF ahead > 1 << 26 THEN
    RETURN false;
  END IF;
  BEGIN
    RETURN pg_xact_status(widened) = 'in progress';
  EXCEPTION WHEN invalid_parameter_value THEN
    RETURN false;
  END;
END $$;

-- Whether this transaction wrote a row that it sees. Ending a subtransaction is slow after a large
-- command, so the ids that its own savepoints are likely to have count without asking.
CREATE OR REPLACE FUNCTION @name@.mine(writer xid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN age(writer) > 0 THEN false
              WHEN writer = pg_current_xact_id_if_assigned()::xid THEN true
              ELSE @name@.ahead(writer) BETWEEN 0 AND 1023 OR @name@.running(writer) END $$;

-- Tidemark's own DDL runs as the administrator, often at an ordinary role's bidding. It must fire no
-- event trigger that would take on those rights. OtherTriggers.java says which those are.
CREATE OR REPLACE FUNCTION @name@.lenders() RETURNS jsonb LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN (SELECT jsonb_object_agg(mode, evtname) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = evtfoid JOIN pg_language l ON l.oid = prolang,
  (VALUES ('origin', 'O'), ('local', 'O'), ('replica', 'R')) modes (mode, letter)
WHERE evtenabled::text IN ('A', letter) AND NOT evtname ^@ 'tidemark_' AND lanname NOT IN ('c', 'internal')
  AND evtevent IN ('ddl_command_start', 'ddl_command_end', 'sql_drop')
  AND (evttags && '{GRANT, REVOKE, COMMENT, ALTER DEFAULT PRIVILEGES, ALTER LARGE OBJECT, ALTER PUBLICATION,
    ALTER TABLE, CREATE DOMAIN, CREATE FUNCTION, CREATE INDEX, CREATE MATERIALIZED VIEW, CREATE PROCEDURE,
    CREATE PUBLICATION, CREATE SCHEMA, CREATE SEQUENCE, CREATE TABLE, CREATE TRIGGER, CREATE VIEW, DROP FUNCTION,
    DROP PUBLICATION, DROP SCHEMA, DROP TABLE, REFRESH MATERIALIZED VIEW}') IS NOT FALSE
  AND NOT (prosecdef AND pg_has_role(proowner, current_user, 'USAGE')));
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
  -- Keeps the "lenders" from firing until the transaction ends, or else fails.
  IF lenders ->> current_setting('session_replication_role') IS NOT NULL THEN
    BEGIN
      EXECUTE 'SET LOCAL session_replication_role = '
        || CASE current_setting('session_replication_role') WHEN 'replica' THEN 'origin' ELSE 'replica' END;
    EXCEPTION WHEN insufficient_privilege THEN
      NULL;
    END;
    IF lenders ->> current_setting('session_replication_role') IS NOT NULL THEN
      RAISE object_not_in_prerequisite_state USING HINT = 'tidemark check says what to do.', MESSAGE = format(
        'the event trigger %I would run with the rights of %I',
        lenders ->> current_setting('session_replication_role'), current_user);
    END IF;
  END IF;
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

-- A change to an enum or a composite type locks none of the tables that use it, and a new column does
-- not lock its type. So one transaction can change a type while another brings it into a table, and
-- neither sees the other's rows in the catalog. Whichever comes second finds the first by what follows.

-- The type, and all that its values are made of.
CREATE OR REPLACE FUNCTION @name@.parts(whole oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN CASE WHEN (SELECT typtype = 'b' AND typelem = 0 FROM pg_type WHERE oid = whole)
THEN ARRAY[whole] ELSE ARRAY(
  WITH RECURSIVE used (type) AS (
    SELECT whole
    UNION
    SELECT part FROM used, LATERAL (
      SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(
        SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
      FROM pg_type WHERE oid = type
      UNION ALL
      SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part)
    WHERE part <> 0)
  TABLE used) END;
END $$;

-- Whether an open transaction is changing how this type's values read. It announces only the tables
-- that it found, so no other may be followed until it has ended.
CREATE OR REPLACE FUNCTION @name@.unsettled(whole oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  types CONSTANT oid[] := @name@.parts(whole);
  composites CONSTANT oid[] := ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types));
BEGIN
  RETURN EXISTS (SELECT FROM (
    SELECT xmax FROM pg_enum WHERE enumtypid = ANY (types)
    UNION ALL
    SELECT xmax FROM pg_class WHERE oid = ANY (composites)
    UNION ALL
    SELECT xmax FROM pg_attribute WHERE attrelid = ANY (composites)) replaced (writer)
    WHERE writer <> '0' AND @name@.running(writer));
END $$;

-- Nothing changes the rows of a relation's system columns, except a grant on one.
CREATE OR REPLACE FUNCTION @name@.created_here(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT coalesce(bool_and(@name@.mine(xmin)), false) FROM pg_attribute
  WHERE attrelid = relation AND attnum < 0 $$;

-- Enums and free-standing composites seldom change, so they can share 64 ids that no user's type has.
-- A table's own type changes with each ALTER TABLE, and keeps its id.
CREATE OR REPLACE FUNCTION @name@.type_group(part oid) RETURNS oid LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN typtype = 'e' OR (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c'
              THEN (part::bigint % 64)::oid ELSE part END FROM pg_type WHERE oid = part $$;

-- The relation, and those below it that others cannot tell to be so, as this transaction has attached
-- them. Others know of none that it has created. Any 33 are enough for claim_types() to claim them all.
CREATE OR REPLACE FUNCTION @name@.claimants(relation oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  members CONSTANT oid[] := @name@.family(ARRAY[relation]);
BEGIN
  RETURN ARRAY(
    SELECT member FROM (
      SELECT relation
      UNION
      SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY (members) AND @name@.mine(xmin)
      OFFSET 0) line (member)
    WHERE NOT @name@.created_here(member) LIMIT 33);
END $$;

-- Shows others which types this transaction may have brought into these relations, by an advisory
-- lock on each pair, which nobody waits for. The server has room for only so many locks, so after 32
-- pairs it claims a type's group for all its relations. True if it has changed the columns of one
-- that others could be bringing in as a type themselves.
CREATE OR REPLACE FUNCTION @name@.claim_types(relations oid[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  touched CONSTANT oid[] := @name@.touched(relations);
  known boolean := false;
  relation oid;
  targets oid[];
  pairs text[] := string_to_array(coalesce(current_setting('@name@.claimed', true), ''), ' ');
  claim record;
BEGIN
  FOR relation, targets IN
    SELECT oid, @name@.claimants(oid) FROM pg_class WHERE oid = ANY (touched) AND NOT relispartition
  LOOP
    CONTINUE WHEN targets = '{}';
    known := true;
    FOR claim IN
      SELECT part, target, part || '/' || target AS pair FROM (
        SELECT DISTINCT part FROM pg_attribute a, unnest(@name@.parts(atttypid)) part
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND @name@.mine(a.xmin)
          AND (SELECT typtype FROM pg_type WHERE oid = part) IN ('e', 'c')) brought, unnest(targets) target
    LOOP
      PERFORM pg_advisory_xact_lock_shared(hashtext('@name@'), 1);
      IF cardinality(pairs) >= 32 AND claim.pair <> ALL (pairs) THEN
        PERFORM pg_try_advisory_xact_lock_shared(@name@.type_group(claim.part)::int, 0);
      ELSE
        pairs := array_remove(pairs, claim.pair) || claim.pair;
        PERFORM pg_try_advisory_xact_lock_shared(claim.part::int, claim.target::int),
          set_config('@name@.claimed', array_to_string(pairs, ' '), true);
      END IF;
    END LOOP;
  END LOOP;
  RETURN known;
END $$;

-- The relations that other open transactions have claimed each type for. Any user can take an
-- advisory lock, so it counts only beside the lock that altering the relation takes.
-- Listing the locks is slow in a large migration. All claimants share one lock, which is tried first.
CREATE OR REPLACE FUNCTION @name@.claims() RETURNS jsonb LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  IF pg_try_advisory_lock(hashtext('@name@'), 1) AND pg_advisory_unlock(hashtext('@name@'), 1) THEN
    RETURN NULL;
  END IF;
  RETURN (
    WITH held AS MATERIALIZED (
      SELECT array_agg(relation) FILTER (WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock') AS altered,
        jsonb_agg(jsonb_build_object('part', classid, 'target', objid))
          FILTER (WHERE locktype = 'advisory' AND objsubid = 2) AS claimed
      FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      GROUP BY virtualtransaction)
    SELECT jsonb_agg(jsonb_build_object('part', part, 'relations',
                                        CASE target WHEN 0 THEN altered ELSE ARRAY[target] END))
    FROM held, jsonb_to_recordset(claimed) claim (part oid, target oid)
    WHERE target = 0 OR target = ANY (altered));
END $$;

-- The labels that this transaction has written so far.
CREATE OR REPLACE FUNCTION @name@.own_labels() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_object_agg(oid::text, enumlabel), '{}') FROM pg_enum WHERE @name@.mine(xmin) $$;

-- Whether the command has renamed a label of this type. "earlier" is what own_labels() gave before it.
-- Adding a label may renumber the others, and is told from renaming by the new one, which PostgreSQL
-- does not let its own transaction use. Nobody can have used a label that is not committed.
CREATE OR REPLACE FUNCTION @name@.relabelled(enumeration oid, earlier jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  label name;
BEGIN
  -- All labels of a type that this transaction has made are its own, and it may use them.
  IF EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = enumeration
             AND deptype = 'i' AND @name@.mine(xmin)) THEN
    RETURN EXISTS (SELECT FROM pg_enum WHERE enumtypid = enumeration AND enumlabel <> earlier ->> oid::text);
  END IF;
  FOR label IN
    SELECT enumlabel FROM pg_enum WHERE enumtypid = enumeration AND @name@.mine(xmin)
      AND enumlabel IS DISTINCT FROM earlier ->> oid::text
  LOOP
    PERFORM enum_in(label::cstring, enumeration) IS NULL;
  END LOOP;
  RETURN FOUND;
EXCEPTION WHEN unsafe_new_enum_value_usage THEN
  RETURN false;
END $$;

-- Whether a collation is known to order text by its bytes.
CREATE OR REPLACE FUNCTION @name@.bytewise(collation_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT provider = 'b' OR provider = 'c' AND locale IN ('C', 'POSIX') FROM (
    SELECT collprovider::text, collcollate::text FROM pg_collation
    WHERE oid = collation_id AND collprovider <> 'd'
    UNION ALL
    -- Version 14 has no such column, and the name then means the outer one.
    SELECT ours.* FROM (SELECT 'c'::"char") older (datlocprovider), LATERAL (
      SELECT datlocprovider::text, datcollate::text FROM pg_database
      WHERE datname = current_database() AND collation_id = 100) ours) found (provider, locale));
END $$;

-- The clause has the session's own setting put back afterwards.
CREATE OR REPLACE FUNCTION @name@.odd_money() RETURNS boolean
LANGUAGE sql STABLE SET lc_monetary = 'C' AS $$ SELECT scale(length(left(set_config('lc_monetary', NULL, true), 0))::money::numeric) <> 2 $$;

-- Whether the role may not use the table's schema. A table that this transaction has moved there does
-- not count, as the changes that it had under its former name are owed.
CREATE OR REPLACE FUNCTION @name@.shut_out(reader oid, relation oid, namespace oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF has_schema_privilege(reader, namespace, 'USAGE') IS NOT FALSE THEN
    RETURN false;
  END IF;
  RETURN @name@.created_here(relation) OR NOT EXISTS (
    SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = relation
      AND refclassid = 'pg_namespace'::regclass AND @name@.mine(xmin));
END $$;

-- By id, how those of these tables that are partitions hang under their roots. A partition's row in
-- pg_inherits is written anew whenever it is attached. PartitionTrees works out the same for the list.
CREATE OR REPLACE FUNCTION @name@.attachments(relations oid[]) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN (
    WITH RECURSIVE line (leaf, top, stamp, catch_all) AS (
      SELECT id, id, '', false FROM unnest(relations) id
      UNION ALL
      SELECT leaf, inhparent, concat(inhparent, ':', i.xmin, ' ', stamp), catch_all OR partdefid = top
      FROM line JOIN pg_inherits i ON inhrelid = top AND NOT inhdetachpending
      JOIN pg_partitioned_table ON partrelid = inhparent)
    SELECT coalesce(json_object_agg(leaf, json_build_object(
      'root', top::bigint, 'stamp', stamp, 'catchAll', catch_all,
      'keyed', EXISTS (SELECT FROM pg_index WHERE indrelid = top AND indisprimary AND indisvalid))), '{}')
    FROM (SELECT DISTINCT ON (leaf) * FROM line WHERE top <> leaf ORDER BY leaf, length(stamp) DESC) whole);
END $$;

-- The value that a column has in the rows that are older than it, as Tidemark's own sessions print it.
-- Null if it is long, names other objects, may be no UTF-8, or would be printed by an extension's code.
CREATE OR REPLACE FUNCTION @name@.initial(relation oid, place smallint) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET TimeZone = 'UTC' SET IntervalStyle = postgres
SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C'
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
DECLARE
  printed CONSTANT text := (
    SELECT CASE WHEN NOT EXISTS (
        SELECT FROM pg_type WHERE oid = ANY (@name@.parts(a.atttypid)) AND typtype = 'b'
          AND typoutput <> 'array_out'::regproc AND (oid >= 16384 OR typname ~ '^(reg[a-z]+|aclitem|char)$'))
      THEN array_to_string(attmissingval, '') END
    FROM pg_attribute a WHERE attrelid = relation AND attnum = place);
BEGIN
  RETURN CASE WHEN octet_length(printed) <= 4096 THEN printed END;
END $$;

-- The one description of a table, for capture, for reads and for the event triggers. It takes no
-- lock on the table. A column is "recent" if this transaction has written it, and it is not among the
-- first "older" that the table ever had. To start the query takes twice as long as to describe a table.
CREATE OR REPLACE FUNCTION @name@.describe_all(relations oid[], older int) RETURNS TABLE (described oid, definition json)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN QUERY (SELECT c.oid, json_build_object(
    'relation', c.oid::bigint, 'schema', n.nspname, 'table', c.relname,
    'logged', c.relpersistence = 'p', 'fullIdentity', c.relreplident = 'f',
    'published', coalesce(@name@.published(c.oid), false),
    'logsGenerated', current_setting('server_version_num')::int >= 180000,
    'encoding', getdatabaseencoding(), 'oddMoney', @name@.odd_money(),
    'closed', has_schema_privilege(reader, n.oid, 'USAGE') IS FALSE,
    'parents', CASE WHEN NOT c.relispartition THEN '{}' ELSE ARRAY(
      SELECT json_build_object('schema', s.nspname, 'table', p.relname)
      FROM pg_partition_ancestors(c.oid) WITH ORDINALITY above
      JOIN pg_class p ON p.oid = relid JOIN pg_namespace s ON s.oid = p.relnamespace
      WHERE ordinality > 1 ORDER BY ordinality) END,
    'attachments', CASE WHEN c.relispartition THEN @name@.attachments(ARRAY[c.oid]) ELSE '{}' END,
    'attributes', (
      SELECT coalesce(json_agg(json_build_object(
        'name', a.attname, 'type', format_type(b.oid, CASE WHEN t.typtype <> 'd' THEN a.atttypmod ELSE (
          WITH RECURSIVE chain (modifier, under) AS (
            SELECT t.typtypmod, t.typbasetype
            UNION ALL
            SELECT u.typtypmod, u.typbasetype FROM chain JOIN pg_type u ON u.oid = chain.under)
          SELECT max(modifier) FROM chain) END),
        'typeId', a.atttypid::bigint, 'modifier', a.atttypmod,
        'base', format_type(b.oid, NULL), 'domain', t.typtype = 'd',
        'labels', CASE WHEN b.typtype = 'e' THEN to_json(ARRAY(
          SELECT enumlabel FROM pg_enum WHERE enumtypid = b.oid ORDER BY enumsortorder)) END,
        'nullable', NOT a.attnotnull OR EXISTS (
          SELECT FROM pg_constraint WHERE conrelid = a.attrelid AND contype = 'n'
            AND NOT convalidated AND a.attnum = ANY (conkey)),
        'bytewise', a.attcollation = 0 OR @name@.bytewise(a.attcollation),
        'delimiter', CASE WHEN b.typcategory = 'A' THEN nullif(b.typdelim::text, ',') END,
        'inputs', CASE WHEN a.attgenerated = '' THEN '{}' ELSE ARRAY(
          SELECT i.attname::text FROM pg_attrdef e
          JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = e.oid
            AND d.refclassid = 'pg_class'::regclass AND d.refobjid = e.adrelid AND d.deptype = 'n'
          JOIN pg_attribute i ON i.attrelid = e.adrelid AND i.attnum = d.refobjsubid
          WHERE e.adrelid = a.attrelid AND e.adnum = a.attnum) END,
        'generated', a.attgenerated::text, 'filled', a.atthasmissing,
        'number', a.attnum, 'ungranted', NOT has_column_privilege(reader, a.attrelid, a.attnum, 'SELECT')
          OR (SELECT @name@.shut_out(reader, c.oid, n.oid)),
        'recent', a.attnum > older AND @name@.mine(a.xmin),
        'written', older < 32767 AND @name@.mine(a.xmin),
        'initial', CASE WHEN a.attnum > older AND a.atthasmissing AND @name@.mine(a.xmin)
          THEN @name@.initial(a.attrelid, a.attnum) END,
        'parts', CASE WHEN b.typtype <> 'b' OR b.typelem <> 0 THEN ARRAY(
          SELECT format_type(part, NULL) FROM unnest(@name@.parts(b.oid)) part WHERE part < 16384) END,
        'fields', CASE WHEN b.oid >= 16384 THEN ARRAY(
          SELECT f.attname FROM pg_type p JOIN pg_attribute f ON f.attrelid = p.typrelid
          WHERE p.oid = ANY (@name@.parts(b.oid)) AND f.attnum > 0 AND NOT f.attisdropped) END,
        'unsettled', b.oid >= 16384 AND @name@.unsettled(b.oid)
      ) ORDER BY a.attnum), '[]')
      FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
      JOIN pg_type b ON b.oid = CASE WHEN t.typtype <> 'd' THEN t.oid ELSE (
        WITH RECURSIVE chain (oid, under) AS (
          SELECT t.oid, t.typbasetype
          UNION ALL
          SELECT u.oid, u.typbasetype FROM chain JOIN pg_type u ON u.oid = chain.under)
        SELECT oid FROM chain WHERE under = 0) END
      WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped),
    'indexes', (
      SELECT coalesce(json_agg(json_build_object(
        'primary', i.indisprimary, 'deferrable', NOT i.indimmediate, 'parts', (
        SELECT json_agg(json_build_object(
          'name', coalesce(a.attname, ''),
          'ordered', m.amname = 'btree' AND o.opcdefault
            AND i.indoption[k] IN (0, 3) AND i.indoption[k] = i.indoption[0]
            AND i.indcollation[k] = CASE WHEN a.attcollation = 0 OR @name@.bytewise(a.attcollation)
                                         THEN a.attcollation ELSE '"C"'::regcollation::oid END
        ) ORDER BY k)
        FROM generate_series(0, i.indnkeyatts - 1) k
        JOIN pg_opclass o ON o.oid = i.indclass[k] JOIN pg_am m ON m.oid = o.opcmethod
        LEFT JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[k])
      ) ORDER BY i.indisprimary DESC, i.indexrelid), '[]')
      FROM pg_index i WHERE i.indrelid = c.oid AND i.indisvalid AND i.indpred IS NULL))
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.oid = ANY (relations) AND c.relkind = 'r');
END $$;

CREATE OR REPLACE FUNCTION @name@.describe_since(relation oid, older int) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT definition FROM @name@.describe_all(ARRAY[relation], older));
END $$;

CREATE OR REPLACE FUNCTION @name@.describe(relation oid) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN @name@.describe_since(relation, 32767);
END $$;

-- Sorts tables into groups that describe() would tell apart only by their ids and names. Describing
-- takes twenty times as long as this, and thousands of partitions make only a few groups.
-- A trait is one catalog row, such as a column, with the tables that have it. Whatever describe()
-- reads about a table must be part of one.
CREATE OR REPLACE FUNCTION @name@.alike(relations oid[]) RETURNS SETOF oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_sort = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  IF cardinality(relations) <= 1 THEN
    RETURN QUERY SELECT relations WHERE relations <> '{}';
    RETURN;
  END IF;
  RETURN QUERY WITH existing (tables) AS (
    SELECT array_agg(oid) FROM pg_class WHERE oid = ANY (relations)
    GROUP BY relnamespace, relkind, relpersistence, relreplident,
      CASE WHEN NOT has_schema_privilege(reader, relnamespace, 'USAGE')
           THEN @name@.shut_out(reader, oid, relnamespace) END),
  present AS MATERIALIZED (SELECT ARRAY(SELECT unnest(tables) FROM existing) AS ids),
  columns (tables, place, generated) AS (
    SELECT array_agg(attrelid), attnum, attgenerated <> '' FROM pg_attribute
    WHERE attrelid = ANY ((SELECT ids FROM present)::oid[]) AND attnum > 0 AND NOT attisdropped
    GROUP BY attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated,
      atthasmissing, CASE WHEN atthasmissing AND @name@.mine(xmin) THEN @name@.initial(attrelid, attnum) END,
      @name@.mine(xmin), has_column_privilege(reader, attrelid, attnum, 'SELECT')),
  traits (tables) AS (
    SELECT tables FROM existing
    UNION ALL
    SELECT tables FROM columns
    UNION ALL
    SELECT array_agg(inhrelid) FROM pg_inherits
    WHERE inhrelid = ANY ((SELECT ids FROM present)::oid[]) GROUP BY inhparent
    UNION ALL
    SELECT expression.* FROM columns, LATERAL (
      SELECT array_agg(adrelid) FROM pg_attrdef WHERE adrelid = ANY (tables) AND adnum = place
      GROUP BY adbin::text) expression
    WHERE generated
    UNION ALL
    SELECT array_agg(indrelid) FROM (
      SELECT DISTINCT indrelid, indisprimary, indimmediate, indnkeyatts, indkey::int2[],
        indclass, indoption::int2[], indcollation FROM pg_index
      WHERE indrelid = ANY ((SELECT ids FROM present)::oid[]) AND indisvalid AND indpred IS NULL) i
    GROUP BY indisprimary, indimmediate, indnkeyatts, indkey, indclass, indoption, indcollation
    UNION ALL
    SELECT array_agg(conrelid) FROM pg_constraint
    WHERE conrelid = ANY ((SELECT ids FROM present)::oid[]) AND contype = 'n' AND NOT convalidated
    GROUP BY conkey
    UNION ALL
    -- A filter makes the row longer. Version 14 has no such columns to name.
    SELECT array_agg(prrelid) FROM pg_publication_rel r
    WHERE prrelid = ANY ((SELECT ids FROM present)::oid[])
      AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])
    GROUP BY pg_column_size(r))
  SELECT array_agg(relation) FROM (
    SELECT relation, array_agg(trait) AS traits, row_number() OVER () AS place FROM (
      SELECT unnest(relations), 0
      UNION ALL
      SELECT unnest(tables), row_number() OVER () FROM traits
      WHERE cardinality(tables) < cardinality(relations)) having_it (relation, trait)
    GROUP BY relation) signatures
  -- A message has a limit on its size.
  GROUP BY traits, place / 20000;
END $$;

-- The high half of the hash that rights() would give the role now. A trigger that goes by the role's rights
-- logs it, as a membership can come and go between two looks of a relay.
CREATE OR REPLACE FUNCTION @name@.memberships() RETURNS int LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN hashtext(concat(@name@.roles_of(reader, NULL), pg_has_role(reader, 'pg_database_owner', 'USAGE'),
    (SELECT rolsuper FROM pg_roles WHERE oid = reader))) WHERE reader IS NOT NULL;
END $$;

-- Those of these tables whose grants another transaction, which is open or prepared, may be changing.
CREATE OR REPLACE FUNCTION @name@.contested(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations) AND EXISTS (
      SELECT FROM (SELECT c.xmax UNION ALL SELECT n.xmax UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = c.oid)
        versions (replacer)
      WHERE CASE WHEN replacer <> '0' THEN @name@.running(replacer) END));
END $$;

-- What is logged about a group of alike tables. Null if there is no secret, as then no relay will
-- read this part of the log.
CREATE OR REPLACE FUNCTION @name@.announcement(relations oid[], cause text, older int) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  IF NOT @name@.has_secret() THEN
    RETURN NULL;
  END IF;
  RETURN json_build_object(
    'cause', cause,
    'memberships', @name@.memberships(),
    'definition', CASE WHEN cause <> 'UNKNOWN' THEN @name@.describe_since(relations[1], older) END,
    'unselectable', ARRAY(
      SELECT attnum FROM pg_attribute WHERE attrelid = relations[1] AND attnum > 0 AND NOT attisdropped
        AND NOT has_column_privilege((SELECT @name@.capture_role()), attrelid, attnum, 'SELECT')),
    'relations', relations::bigint[],
    'contested', CASE WHEN cause = 'GRANTS' THEN @name@.contested(relations)::bigint[] END,
    'attachments', CASE WHEN cause <> 'UNKNOWN' AND cardinality(relations) > 1 THEN @name@.attachments(relations) END,
    'bytes', (SELECT json_object_agg(oid, greatest(100 * pg_stat_get_live_tuples(oid), 8192 * (relpages::bigint
                + coalesce((SELECT t.relpages FROM pg_class t WHERE t.oid = c.reltoastrelid), 0))))
              FROM pg_class c WHERE cause IN ('ATTACHED', 'RENAMED') AND oid = ANY (relations)),
    'names', (SELECT json_object_agg(oid, relname) FROM pg_class
              WHERE cause <> 'UNKNOWN' AND oid = ANY (relations)));
END $$;

-- JSON with the replacement character for whatever UTF-8 lacks, so that only its table is refused.
CREATE OR REPLACE FUNCTION @name@.in_utf8(message text) RETURNS bytea LANGUAGE plpgsql STABLE AS $$
DECLARE
  run text[];
  converted bytea := '';
BEGIN
  IF getdatabaseencoding() = 'UTF8' OR message !~ '[^[:ascii:]]' THEN
    RETURN convert_to(message, 'UTF8');
  END IF;
  FOR run IN SELECT regexp_matches(message, '[[:ascii:]]+|[^[:ascii:]]+', 'g') LOOP
    BEGIN
      converted := converted || convert_to(run[1], 'UTF8');
    EXCEPTION WHEN data_exception THEN
      converted := converted || decode('efbfbd', 'hex');
    END;
  END LOOP;
  RETURN converted;
END $$;

-- Logs the new definition of a group of alike tables, which had "older" columns before the command.
CREATE OR REPLACE FUNCTION @name@.announce_group(relations oid[], cause text, older int DEFAULT 32767)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  message CONSTANT text :=
    @name@.latest('@name@.announcement(%L, %L, %s)', relations::text, cause, older::text);
BEGIN
  IF message IS NOT NULL THEN
    PERFORM @name@.emit('D', @name@.in_utf8(message));
    -- Decoding orders a message by where its record ends, and a row by where its record begins. So
    -- the next row would tie with this message, and across subtransactions it could be sent first.
    PERFORM pg_logical_emit_message(true, '@name@', ''::text);
  END IF;
  IF cause <> 'GRANTS' AND (cause NOT IN ('CREATED', 'ATTACHED', 'RENAMED') OR message::json #>> '{definition, published}' = 'true')
     AND message::jsonb -> 'definition' @> ANY (
       ARRAY['{"attributes": [{"ungranted": true}]}', '{"closed": true, "published": true}']::jsonb[]) THEN
    PERFORM @name@.note_grants(relations);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.announce(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.announce_group(tables, cause) FROM @name@.alike(relations) tables
  WHERE cardinality(relations) > 0;
END $$;

-- Those of these relations that are in one of Tidemark's publications.
CREATE OR REPLACE FUNCTION @name@.followed(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT prrelid FROM pg_publication_rel WHERE prrelid = ANY (relations)
               AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]) GROUP BY prrelid);
END $$;

-- Finds the tables that a command has changed. It may hold the locks of 10,000 partitions, so each
-- step looks up a whole array of tables in one index scan, and no trigger fires for each of them.

-- These tables and all that inherit from them.
CREATE OR REPLACE FUNCTION @name@.family(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  members oid[] := '{}';
BEGIN
  WHILE relations <> '{}' LOOP
    members := members || relations;
    relations := ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY (relations));
  END LOOP;
  RETURN members;
END $$;

-- Those of these tables whose columns or indexes this transaction has changed.
CREATE OR REPLACE FUNCTION @name@.touched(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT attrelid FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0 AND @name@.mine(xmin)
    UNION
    SELECT indrelid FROM pg_index WHERE indrelid = ANY (relations) AND @name@.mine(xmin));
END $$;

-- The tables that these types, schemas or extensions are part of, at any depth of types.
-- With the claims() of other transactions, also those that they are about to be part of.
CREATE OR REPLACE FUNCTION @name@.dependants(catalog oid, objects oid[], claims jsonb) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  tables oid[] := '{}';
  seen oid[] := '{}';
  found oid[];
  claimed oid[];
BEGIN
  WHILE objects <> '{}' LOOP
    seen := seen || CASE WHEN catalog = 'pg_type'::regclass THEN objects END;
    claimed := @name@.family(ARRAY(
      SELECT DISTINCT unnest(relations) FROM jsonb_to_recordset(claims) claim (part oid, relations oid[])
      WHERE part = ANY (objects) OR part IN (SELECT @name@.type_group(unnest(objects)))));
    SELECT claimed || array_agg(objid) FILTER (WHERE classid = 'pg_class'::regclass),
      coalesce(array_agg(objid) FILTER (WHERE classid = 'pg_type'::regclass), '{}')
    INTO found, objects FROM pg_depend
    WHERE refclassid = catalog AND refobjid = ANY (objects);
    tables := tables || found;
    objects := ARRAY(SELECT unnest(objects || @name@.row_types(found)) EXCEPT SELECT unnest(seen));
    catalog := 'pg_type'::regclass;
  END LOOP;
  RETURN tables;
END $$;

CREATE OR REPLACE FUNCTION @name@.row_types(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT reltype FROM pg_class WHERE oid = ANY (relations) AND reltype <> 0);
END $$;

-- Reads the server's counter of object ids, from which a table's new file also takes its number.
-- Only making an object reads it, and a large object is the one kind that fires no event trigger.
CREATE OR REPLACE FUNCTION @name@.next_oid() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  id bigint;
BEGIN
  id := lo_create(0);
  RAISE 'the object is rolled back';
EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
  RETURN id;
END $$;

-- The counter as it stood at the transaction's first command, since commands can nest. Any user can
-- write the setting, and a later value would hide a rewrite, so it is signed. Null if it is not ours.
CREATE OR REPLACE FUNCTION @name@.signed(id bigint) RETURNS text LANGUAGE sql AS $$
  SELECT id || ' ' || encode(sha256(sha256(
    secret || int8send(pg_current_xact_id()::text::bigint) || int8send(id))), 'hex')
  FROM @name@.tidemark_state $$;

CREATE OR REPLACE FUNCTION @name@.first_oid() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  note CONSTANT text := current_setting('@name@.first_oid', true);
  id CONSTANT bigint := substring(note FROM '^[0-9]{1,10}');
BEGIN
  IF id IS NULL THEN
    RETURN NULL;
  ELSIF @name@.secret_is_locked() THEN
    RETURN (SELECT first_oid FROM @name@.tidemark_scratch_counters WHERE writer = pg_current_xact_id() AND @name@.mine(xmin));
  END IF;
  RETURN CASE WHEN note = @name@.signed(id) THEN id END;
END $$;

-- While the secret is locked, the counter is kept here instead. Nodes remove the rows with the receipts.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_counters (writer xid8 PRIMARY KEY, first_oid bigint)
WITH (vacuum_truncate = false);

-- The command may not concern Tidemark at all, so it is not held up for a lock.
CREATE OR REPLACE FUNCTION @name@.note_first_oid() RETURNS void
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
BEGIN
  IF @name@.first_oid() IS NOT NULL THEN
    RETURN;
  ELSIF @name@.secret_is_locked() THEN
    INSERT INTO @name@.tidemark_scratch_counters VALUES (pg_current_xact_id(), @name@.next_oid()) ON CONFLICT DO NOTHING;
    PERFORM set_config('@name@.first_oid', '0 kept', true);
  ELSE
    PERFORM set_config('@name@.first_oid', coalesce(@name@.signed(@name@.next_oid()), ''), true);
  END IF;
EXCEPTION WHEN lock_not_available OR undefined_table OR object_not_in_prerequisite_state THEN
  NULL;
END $$;

-- Those of these tables that have got a new file since the counter stood at "since". It wraps
-- around. If it could not be read, that is every table which has ever got one. Reading it ends a
-- subtransaction, which is slow after a large command, so the next 2^18 ids count without asking.
-- Converting rows also makes a new TOAST table. CLUSTER and SET TABLESPACE keep the old one.
CREATE OR REPLACE FUNCTION @name@.rewritten(relations oid[], since bigint) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class
    WHERE oid = ANY (relations) AND relkind = 'r' AND relfilenode <> oid AND @name@.mine(xmin)
      AND NOT EXISTS (
        SELECT FROM unnest(array_remove(ARRAY[relfilenode, reltoastrelid], 0::oid)) id
        WHERE CASE WHEN (id::bigint - since) & 4294967295 < 262144 THEN false
              ELSE (id::bigint - since) & 4294967295
                > (SELECT (@name@.next_oid() - since) & 4294967295) END));
END $$;

-- The triggers of one command pass on what they found in settings that last for the transaction.
CREATE OR REPLACE FUNCTION @name@.note(cause text, ids oid[]) RETURNS text LANGUAGE sql AS $$
  SELECT set_config(setting, concat(current_setting(setting, true), ' ', array_to_string(ids, ' ')), true)
  FROM concat('@name@.', cause) setting
$$;

-- Any user can write a setting, so this passes over what is no id.
CREATE OR REPLACE FUNCTION @name@.notes(cause text) RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT least(note::bigint, 4294967295)::oid FROM string_to_table(current_setting('@name@.' || cause, true), ' ') note
    WHERE length(note) BETWEEN 1 AND 10 AND ltrim(note, '0123456789') = '');
END $$;

-- Empties them too.
CREATE OR REPLACE FUNCTION @name@.take_notes(cause text) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  notes CONSTANT oid[] := @name@.notes(cause);
BEGIN
  PERFORM set_config('@name@.' || cause, '', true);
  RETURN notes;
END $$;

-- Each table that was noted or moved, or that one of these objects is part of, and why it is announced.
-- "labels" are the own_labels() from before the command.
CREATE OR REPLACE FUNCTION @name@.affected(
  tag text, catalogs oid[], objects oid[], moved oid[], labels jsonb, claims jsonb)
RETURNS TABLE (cause text, relations oid[]) LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_sort = off AS $$
DECLARE
  classes CONSTANT oid := 'pg_class'::regclass;
  types CONSTANT oid := 'pg_type'::regclass;
  named CONSTANT oid[] := ARRAY(
    SELECT objid FROM unnest(catalogs, objects) given (classid, objid) WHERE classid = classes);
  -- A key that was dropped has left no catalog row by which to tell.
  parents CONSTANT oid[] :=
    CASE WHEN @name@.take_notes('constraint') = '{}' THEN @name@.touched(named) ELSE named END;
  altered oid[] := @name@.family(parents)
    || @name@.touched(@name@.family(ARRAY(SELECT unnest(named) EXCEPT SELECT unnest(parents))));
  shortened oid[] := @name@.take_notes('values');
  undefaulted oid[] := @name@.take_notes('default');
  described oid[] := ARRAY(SELECT unnest(named) EXCEPT SELECT unnest(altered));
  differing oid[];
  heirs oid[];
  given record;
BEGIN
  -- A forged note must not have somebody else's table read again, so it counts only if that was altered.
  altered := altered
    || @name@.touched(ARRAY(SELECT unnest(shortened || undefaulted) EXCEPT SELECT unnest(altered)));
  differing := @name@.dependants(types, @name@.row_types(described || altered), claims);
  FOR given IN SELECT DISTINCT * FROM unnest(catalogs, objects) given (classid, objid) WHERE classid <> classes
  LOOP
    IF given.classid <> types THEN
      -- A table's new name, or its parent's, must come before its next rows.
      described := described || @name@.family(ARRAY(
        SELECT c.oid FROM pg_depend d JOIN pg_class c ON d.classid = classes AND c.oid = d.objid
        WHERE refclassid = given.classid AND refobjid = given.objid
          AND (refclassid = 'pg_namespace'::regclass OR @name@.mine(c.xmin))));
    ELSIF tag = 'ALTER TYPE' AND @name@.relabelled(given.objid, labels) THEN
      differing := differing || @name@.dependants(types, ARRAY[given.objid], claims);
      CONTINUE;
    END IF;
    PERFORM @name@.announce_at_commit(given.classid, given.objid);
  END LOOP;
  IF tag = 'ALTER TYPE' THEN
    -- It alters the tables that are of the type, and those that inherit from them. Nothing records
    -- that the latter depend on it, so what has their row types is still to be found.
    heirs := ARRAY(SELECT unnest(@name@.family(differing)) EXCEPT SELECT unnest(differing));
    differing := differing || heirs || @name@.dependants(types, @name@.row_types(heirs), claims);
    altered := altered || @name@.touched(@name@.family(described));
  END IF;
  altered := @name@.followed(altered);
  IF altered <> '{}' AND tag IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'ALTER TYPE') THEN
    -- A new file alone, as after SET TABLESPACE, holds the same values.
    differing := differing || @name@.rewritten(altered, @name@.first_oid());
  END IF;
  RETURN QUERY SELECT reason, array_agg(relation) FROM (
    SELECT relation, CASE WHEN bool_or(kind = 'differing') THEN 'VALUES'
                          WHEN NOT bool_or(kind IN ('altered', 'described')) THEN NULL
                          WHEN NOT bool_or(kind = 'altered') THEN 'DEFINITION'
                          WHEN bool_or(kind = 'shortened') THEN 'COLUMN_DROPPED'
                          WHEN bool_or(kind = 'undefaulted') THEN 'DEFAULT_DROPPED'
                          ELSE 'DEFINITION' END AS reason
    FROM (SELECT unnest(differing), 'differing' UNION ALL SELECT unnest(altered), 'altered'
          UNION ALL SELECT unnest(described || moved), 'described' UNION ALL SELECT unnest(shortened), 'shortened'
          UNION ALL SELECT unnest(undefaulted), 'undefaulted') reached (relation, kind)
    GROUP BY relation) reasons
  WHERE reason IS NOT NULL GROUP BY reason;
END $$;

-- Whether the log can carry the table's whole rows. On 18, no published table with a virtual
-- generated column can be updated under REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @name@.loggable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'r' AND relpersistence = 'p')
    AND NOT EXISTS (SELECT FROM pg_attribute
                    WHERE attrelid = relation AND attgenerated = 'v' AND NOT attisdropped);
END $$;

-- Whether the log would carry the table's whole rows, and publishing it could break no write.
CREATE OR REPLACE FUNCTION @name@.publishable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relreplident = 'f')
    AND @name@.loggable(relation);
END $$;

-- True if the table is published whole, false if it has a filter, null if it is not published.
CREATE OR REPLACE FUNCTION @name@.published(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT to_jsonb(r) ->> 'prqual' IS NULL AND to_jsonb(r) ->> 'prattrs' IS NULL
          FROM pg_publication_rel r WHERE r.prrelid = relation
            AND (SELECT pubname FROM pg_publication WHERE oid = r.prpubid) = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))))
          LIMIT 1);
END $$;

-- The publications of Tidemark's that have the table, with its single first.
CREATE OR REPLACE FUNCTION @name@.holders(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN @name@.singles_of(relation) || ARRAY(
    SELECT pubname FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
    WHERE prrelid = relation AND pubname = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@')))));
END $$;

CREATE OR REPLACE FUNCTION @name@.unpublish(relation oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder name;
BEGIN
  FOREACH holder IN ARRAY @name@.latest('@name@.holders(%s)', relation::text)::name[] LOOP
    BEGIN
      PERFORM @name@.drop_from(holder, ARRAY[relation::regclass]);
    EXCEPTION WHEN undefined_object THEN
      -- Another's event trigger can give this error too.
      IF holder = ANY (@name@.latest('@name@.holders(%s)', relation::text)::name[]) THEN
        RAISE;
      END IF;
    END;
  END LOOP;
END $$;

-- The caller has locked the tables, and has found them publishable and not published.
CREATE OR REPLACE FUNCTION @name@.add_to_publication(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A copy may have been started just after a table left. It must hear that changes are missing.
  PERFORM @name@.announce(relations, 'DEFINITION');
  PERFORM @name@.run('ALTER PUBLICATION @name@ ADD TABLE ONLY ' || array_to_string(relations::regclass[], ', ONLY '));
  PERFORM @name@.add_single(relation, false) FROM unnest(relations) relation;
END $$;

CREATE OR REPLACE FUNCTION @name@.may_be_read_by_session(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT coalesce(has_any_column_privilege(session_user, relation, 'SELECT'), false) $$;

CREATE OR REPLACE FUNCTION @name@.ready_to_publish(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(relations) id
               WHERE @name@.may_be_read_by_session(id) AND @name@.publishable(id) AND @name@.published(id) IS NULL);
END $$;

-- As an impatient publish() of each table, and returns those that were locked. It first tries one command for
-- all that need nothing else, which costs little more than for one. If that fails, publish() finds the table to blame.
CREATE OR REPLACE FUNCTION @name@.publish_together(relations oid[]) RETURNS SETOF oid
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
DECLARE
  ready oid[];
  qualified text[];
BEGIN
  BEGIN
    ready := @name@.ready_to_publish(relations);
    qualified := ready::regclass[];
    IF cardinality(ready) > 1 THEN
      EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT', array_to_string(qualified, ', ONLY '));
      PERFORM @name@.add_to_publication(ready)
      WHERE ready = ARRAY(SELECT to_regclass(one)::oid FROM unnest(qualified) one) AND ready = @name@.ready_to_publish(ready);
    END IF;
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
  RETURN QUERY SELECT id FROM unnest(relations) id WHERE NOT @name@.publish(id, true, false);
END $$;

-- Puts a table in the publication or takes it out, under a lock that blocks no writer. False if
-- the lock was not to be had. Autovacuum gives way to a patient call after deadlock_timeout, which
-- only a superuser may shorten.
CREATE OR REPLACE FUNCTION @name@.publish(relation oid, wanted boolean, patient boolean)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '250ms' AS $$
DECLARE
  qualified text := relation::regclass::text;
BEGIN
  PERFORM set_config('@name@.refusal_' || relation, '', false)
  WHERE current_setting('@name@.refusal_' || relation, true) <> '';
  IF patient THEN
    PERFORM set_config('deadlock_timeout', '50ms', true)
    FROM pg_roles WHERE rolname = current_user AND rolsuper;
    PERFORM set_config('lock_timeout', (least(setting::int, 2000) + 200)::text, true)
    FROM pg_settings WHERE name = 'deadlock_timeout';
  END IF;
  PERFORM @name@.pay_identity(relation, patient) WHERE wanted;
  -- One that has lost its grant stays, so that the log has its rows from the next GRANT on. Its gate keeps them in.
  wanted := wanted AND (@name@.may_be_read_by_session(relation) OR @name@.published(relation) IS TRUE);
  IF @name@.published(relation)
     IS NOT DISTINCT FROM nullif(wanted AND @name@.publishable(relation), false) THEN
    RETURN true;
  END IF;
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE %s',
                 qualified, CASE WHEN patient THEN '' ELSE 'NOWAIT' END);
  IF to_regclass(qualified) IS DISTINCT FROM relation THEN
    RETURN false;
  END IF;
  BEGIN
    IF @name@.published(relation) IS NOT NULL THEN
      PERFORM @name@.unpublish(relation), @name@.note_former_tables(ARRAY[relation]);
    END IF;
    IF wanted AND @name@.publishable(relation) THEN
      PERFORM @name@.add_to_publication(ARRAY[relation]);
    END IF;
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RAISE;
  WHEN OTHERS THEN
    -- Such as that of another's event trigger. The caller fails this table alone with it.
    PERFORM set_config('@name@.refusal_' || relation, SQLERRM, false);
    IF NOT wanted THEN
      RAISE WARNING 'Tidemark could not take % out of its publication (%)', qualified, SQLERRM;
    END IF;
  END;
  RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_table OR invalid_schema_name
            OR syntax_error THEN
  RETURN false;
WHEN insufficient_privilege THEN
  -- The table has an owner for whom this function's owner cannot act. Waiting would not help.
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION @name@.publication_options() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT 'publish = ''insert, update, delete, truncate''' || CASE
    WHEN current_setting('server_version_num')::int >= 180000
    THEN ', publish_generated_columns = stored' ELSE '' END $$;

DO $$
DECLARE
  options CONSTANT text := @name@.publication_options();
  out_of_order CONSTANT boolean := current_setting('@name@.guarded') <> 'yes' AND @name@.guard() IS NULL;
  publication name;
BEGIN
  FOREACH publication IN ARRAY ('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))) LOOP
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = publication) THEN
      EXECUTE format('CREATE PUBLICATION %I WITH (%s)', publication, options);
      -- For spares_readable(). A slot that is made later never decodes the log from before now.
      IF publication = '@name@$1'
         AND EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '@name@') THEN
        EXECUTE format('COMMENT ON PUBLICATION %I IS %L', publication, pg_current_xact_id());
      END IF;
    ELSIF out_of_order THEN
      EXECUTE format('ALTER PUBLICATION %I SET (%s)', publication, options);
    END IF;
    -- A warning about wal_level would be the same for each.
    SET LOCAL client_min_messages = error;
  END LOOP;
  SET LOCAL client_min_messages = warning;
END $$;

-- A stream can leave a table out only by naming no publication that had it at the time. So beside its
-- place in the main publication or a spare, each table has a publication that holds it alone: a single.
-- A relay names singles only to read a transaction again, without the tables whose rows cannot be sent.
--
-- A single is named for its table and for the transaction that made it. It is "late" if the table was
-- published before that. It gets no other table, and is dropped only once no relay can name it again.

-- Where a relay cannot afford to go by many singles, their tables share a publication too: a group. A table joins and
-- leaves it with its single, so reading by the group gives the same rows. See SendableTables.java.

-- Given several names, version 14 can leave a partition's changes out; see spares.sql. So a relay must count them
-- by one name at a time. Such a single's name ends in "alone".
CREATE OR REPLACE FUNCTION @name@.is_read_alone(is_partition boolean) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT is_partition AND current_setting('server_version_num')::int < 150000 $$;

-- That version locks no publication, so all migrations can share its groups.
DO $$
DECLARE
  shared name;
BEGIN
  FOR shared IN SELECT '@singles@group$' || n FROM generate_series(0, 63) n WHERE @name@.is_read_alone(true)
                EXCEPT SELECT pubname FROM pg_publication LOOP
    -- A warning about wal_level would be the same for each.
    SET LOCAL client_min_messages = error;
    EXECUTE format('CREATE PUBLICATION %I WITH (%s)', shared, @name@.publication_options());
  END LOOP;
  SET LOCAL client_min_messages = warning;
END $$;

-- The statement by which a table joins a group as it gets this single; null if it needs none. From version 18 on,
-- a stream may name the singles of a migration that it has yet to reach, but warns of each at each new table.
-- So a migration makes a group for every 64 tables after its first 64. Any user can write the notes.
CREATE OR REPLACE FUNCTION @name@.joining_a_group(relation regclass, single name) RETURNS text
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  made CONSTANT int := coalesce(substring(current_setting('@name@.singles', true) FROM '^[0-9]{1,9}$')::int, 0);
  wanted name := CASE WHEN single LIKE '%alone' THEN '@singles@group$' || relation::oid::bigint % 64 END;
BEGIN
  IF current_setting('server_version_num')::int >= 180000 AND single NOT LIKE '%late' THEN
    PERFORM set_config('@name@.singles', (made + 1)::text, true);
    IF made > 0 AND made % 64 = 0 THEN
      RETURN format('CREATE PUBLICATION %I FOR TABLE ONLY %s WITH (%s)',
                    set_config('@name@.group', single || '$group', true), relation, @name@.publication_options());
    END IF;
    wanted := substring(current_setting('@name@.group', true) FROM '^.*[$]' || pg_current_xact_id() || '[$]group$');
  END IF;
  RETURN (SELECT format('ALTER PUBLICATION %I ADD TABLE ONLY %s', pubname, relation) FROM pg_publication
          WHERE pubname = wanted AND pubname ^@ '@singles@' AND pg_has_role(pubowner, 'USAGE'));
END $$;

-- One is "intact" if it has carried all of its table's changes since it was made. That is so while nothing
-- has touched it, and stays so when the table is dropped. Other users can make publications of any name.
CREATE OR REPLACE FUNCTION @name@.singles()
RETURNS TABLE (publication name, relation oid, made bigint, late boolean, intact boolean, members oid[])
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  WITH ours AS MATERIALIZED (
    SELECT p.oid, p.xmin, pubname, pubinsert AND pubupdate AND pubdelete AND pubtruncate AS whole,
      split_part(pubname, '$', 3)::oid AS relation, split_part(pubname, '$', 4)::bigint AS made
    FROM pg_publication p JOIN pg_roles r ON r.oid = pubowner
    WHERE pubname ^@ '@singles@' AND pubname ~ '^([^$]+[$]){2}[0-9]+[$][0-9]+([$]late)?([$]alone)?$'
      AND (rolsuper OR rolname = current_user))
  SELECT pubname, relation, made, pubname LIKE '%late%',
    whole AND made < pg_snapshot_xmax(pg_current_snapshot())::text::bigint AND (
      c.oid IS NULL AND members IS NULL
      OR members = ARRAY[c.oid] AND joined = ARRAY[ours.xmin] 
        AND (pubname LIKE '%alone' OR NOT @name@.is_read_alone(relispartition))) IS TRUE,
    coalesce(members, '{}')
  FROM ours LEFT JOIN pg_class c ON c.oid = relation
  LEFT JOIN (SELECT prpubid, array_agg(prrelid) AS members, array_agg(xmin) AS joined
             FROM pg_publication_rel GROUP BY prpubid) held ON prpubid = ours.oid $$;

-- The group of each single whose table has been in one for as long as in that, if nothing has touched the group since.
CREATE OR REPLACE FUNCTION @name@.groups_of_singles() RETURNS TABLE (publication name, shared name)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  SELECT s.pubname, g.pubname
  FROM pg_publication g JOIN pg_roles o ON o.oid = g.pubowner JOIN pg_publication_rel r ON r.prpubid = g.oid
  JOIN pg_publication s ON s.xmin = r.xmin AND split_part(s.pubname, '$', 3) = r.prrelid::text
  LEFT JOIN pg_publication founder ON founder.pubname || '$group' = g.pubname
  WHERE g.pubname ^@ '@singles@' AND g.pubname LIKE '%$group%' AND (rolsuper OR rolname = current_user)
    AND g.pubinsert AND g.pubupdate AND g.pubdelete AND g.pubtruncate AND s.pubname NOT LIKE '%$group%'
    AND coalesce(g.xmin = founder.xmin, age(g.xmin) >= age(r.xmin)) $$;

-- The singles and groups that have the table. A restored dump can bring a second.
CREATE OR REPLACE FUNCTION @name@.singles_of(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT holder FROM (SELECT (SELECT pubname FROM pg_publication WHERE oid = prpubid) AS holder
                                   FROM pg_publication_rel WHERE prrelid = relation) holders
               WHERE holder ^@ '@singles@');
END $$;

-- The caller has locked the table. This locks no other's publication, so it waits for no other transaction.
-- A table is captured all the same if it fails, as when the administrator lacks CREATE on the database.
CREATE OR REPLACE FUNCTION @name@.add_single(relation regclass, late boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '5s' SET client_min_messages = error SET enable_seqscan = off SET jit = off AS $$
DECLARE
  single CONSTANT name := concat('@singles@', relation::oid, '$', pg_current_xact_id(), CASE WHEN late THEN '$late' END,
    CASE WHEN @name@.is_read_alone(EXISTS (SELECT FROM pg_partition_ancestors(relation) WHERE relid <> relation))
         THEN '$alone' END);
  statement text :=
    format('CREATE PUBLICATION %I FOR TABLE ONLY %s WITH (%s)', single, relation, @name@.publication_options());
BEGIN
  IF EXISTS (SELECT FROM pg_publication WHERE pubname = single) THEN
    RETURN;
  END IF;
  statement := concat_ws('; ', statement, @name@.joining_a_group(relation, single));
  IF @name@.in_bulk() THEN
    -- No error is caught there, so it goes by how the transaction's last attempt went.
    PERFORM @name@.run(statement) WHERE current_setting('@name@.single', true) = 'made';
    RETURN;
  END IF;
  BEGIN
    PERFORM @name@.run(statement), set_config('@name@.single', 'made', true);
  EXCEPTION WHEN OTHERS THEN
    PERFORM set_config('@name@.single', '', true);
  END;
END $$;

-- For tables that someone has taken out of the main publication or a spare by hand.
CREATE OR REPLACE FUNCTION @name@.leave_singles(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  PERFORM @name@.drop_from(single, ARRAY[relation::regclass])
  FROM unnest(ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (relations))) relation,
    unnest(@name@.singles_of(relation)) single
  WHERE @name@.published(relation) IS NULL;
END $$;

-- Has the singles of these tables publish generated columns; see upgrade.sql.
CREATE OR REPLACE FUNCTION @name@.mend_singles(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
DECLARE
  generated CONSTANT oid[] := @name@.family(ARRAY(
    SELECT DISTINCT attrelid FROM pg_attribute WHERE attrelid = ANY (relations) AND attgenerated = 's'));
BEGIN
  PERFORM @name@.run(format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', single))
  FROM unnest(ARRAY(
    SELECT (SELECT pubname FROM pg_publication p
            WHERE oid = prpubid AND pubname ^@ '@singles@' AND to_jsonb(p) ->> 'pubgencols' <> 's')
    FROM pg_publication_rel WHERE prrelid = ANY (generated))) single
  WHERE single IS NOT NULL;
END $$;

-- The tables that are published and have no intact single, as after an upgrade or a restore, and those
-- that are in a single which is not intact or should not have them.
CREATE OR REPLACE FUNCTION @name@.tables_to_refit() RETURNS SETOF oid
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  SELECT id FROM (
    SELECT DISTINCT prrelid, true FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])) published (id, wanted)
  FULL JOIN (SELECT id, bool_and(intact) FROM @name@.singles(), unnest(members) id GROUP BY id) held (id, intact) USING (id)
  WHERE CASE WHEN wanted THEN NOT coalesce(intact, NOT has_database_privilege(current_database(), 'CREATE'))
             ELSE intact IS NOT NULL END $$;

-- Takes the table out of its singles, and gives it a new one if it is published. The lock blocks no writer.
-- If that is not to be had, or the administrator may not alter the table, a node tries again later.
CREATE OR REPLACE FUNCTION @name@.refit_single(relation oid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
BEGIN
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT', relation::regclass);
  PERFORM @name@.drop_from(single, ARRAY[relation::regclass]) FROM unnest(@name@.singles_of(relation)) single;
  PERFORM @name@.add_single(relation, true) WHERE @name@.published(relation) IS NOT NULL;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

-- The singles and the migrations' groups that have no table.
CREATE OR REPLACE FUNCTION @name@.empty_singles() RETURNS SETOF name
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  SELECT publication FROM @name@.singles() WHERE members = '{}'
  UNION ALL
  SELECT pubname FROM pg_publication p WHERE pubname ^@ '@singles@' AND pubname LIKE '%$group'
    AND pg_has_role(pubowner, 'USAGE') AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid) $$;

-- The caller has waited for the slot to pass the time at which it was empty.
CREATE OR REPLACE FUNCTION @name@.drop_single(single text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
BEGIN
  PERFORM @name@.run(format('DROP PUBLICATION %I', single)) WHERE single ^@ '@singles@';
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

-- No query is planned on a table that has another role's code, as OwnersCode.java finds it. The table's
-- read lock keeps out neither a new index nor a view that takes its name by a schema's rename. So a
-- table, a schema and the database each have two advisory locks, which are only ever held shared:
--
--   DDL that brings such code   holds the code_key, changes the stamp, waits until the plan_key is free
--   a query                     reads the stamp, waits until the code_key is free, looks for code,
--                               holds the plan_key, and finds the stamp unchanged
--
-- So no DDL waits for other DDL. The watchdog ends a read that it waits for.
CREATE OR REPLACE FUNCTION @name@.owners_code(relation oid, runner name) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN (SELECT (SELECT CASE getdatabaseencoding() WHEN 'UTF8' THEN words ELSE regexp_replace(words, '[^[:ascii:]]', '_', 'g') END
 FROM (
  WITH carriers (catalog, id, tree) AS (
    SELECT 'pg_class'::regclass, indexrelid, concat(indexprs, indpred) FROM pg_index
    WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
    UNION ALL
    SELECT tableoid, oid, stxexprs::text FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxexprs IS NOT NULL)
  SELECT catalog, id, refclassid, refobjid, unnest(CASE refclassid
      WHEN 'pg_proc'::regclass THEN ARRAY(SELECT proowner FROM pg_proc WHERE oid = refobjid)
      WHEN 'pg_operator'::regclass THEN (
        SELECT ARRAY[oprowner, (SELECT proowner FROM pg_proc WHERE oid = oprcode)]
        FROM pg_operator WHERE oid = refobjid)
      WHEN 'pg_type'::regclass THEN ARRAY(
        SELECT typowner FROM pg_type WHERE typtype = 'd' AND oid = ANY (CASE WHEN (SELECT typtype = 'b' AND typelem = 0 FROM pg_type WHERE oid = refobjid)
THEN ARRAY[refobjid] ELSE ARRAY(
  WITH RECURSIVE used (type) AS (
    SELECT refobjid
    UNION
    SELECT part FROM used, LATERAL (
      SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(
        SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
      FROM pg_type WHERE oid = type
      UNION ALL
      SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part)
    WHERE part <> 0)
  TABLE used) END)) END)
  FROM carriers, LATERAL (SELECT * FROM pg_depend WHERE classid = catalog AND objid = id OFFSET 0) uses
  UNION ALL
  SELECT catalog, id, 'pg_proc'::regclass, called, c.relowner
  FROM carriers, CAST('satisfies_hash_partition'::regproc AS oid) called
  WHERE strpos(tree, ':funcid ' || called || ' ') > 0
  UNION ALL
  SELECT catalog, id, 'pg_proc'::regclass, rngsubdiff::oid, (SELECT proowner FROM pg_proc WHERE oid = rngsubdiff)
  FROM carriers, pg_range WHERE rngtypid >= 16384 AND tree ~ concat(' (', rngtypid, '|', rngmultitypid, ') ')
  UNION ALL
  SELECT catalog, id, k.tableoid, k.oid, (SELECT proowner FROM pg_proc WHERE oid = castfunc)
  FROM carriers, pg_cast k WHERE catalog = 'pg_statistic_ext'::regclass AND k.oid >= 16384
  UNION ALL
  SELECT 'pg_class'::regclass, c.oid, k.tableoid, k.oid, e.typowner
  FROM pg_cast k, LATERAL (SELECT typowner FROM pg_type WHERE oid = castsource AND typtype = 'e' OFFSET 0) e,
    LATERAL (SELECT FROM pg_attribute a
             WHERE attrelid = c.oid AND atttypid >= 16384 AND castsource = ANY (CASE WHEN (SELECT typtype = 'b' AND typelem = 0 FROM pg_type WHERE oid = a.atttypid)
THEN ARRAY[a.atttypid] ELSE ARRAY(
  WITH RECURSIVE used (type) AS (
    SELECT a.atttypid
    UNION
    SELECT part FROM used, LATERAL (
      SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(
        SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
      FROM pg_type WHERE oid = type
      UNION ALL
      SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part)
    WHERE part <> 0)
  TABLE used) END) OFFSET 0) held
  WHERE k.oid >= 16384 AND castcontext = 'i'
 ) code (catalog, id, used_catalog, used, author), LATERAL (SELECT concat(
   pg_describe_object(catalog, id, 0), ' uses ', pg_describe_object(used_catalog, used, 0))) told (words)
 WHERE NOT pg_has_role(author, runner, 'USAGE') AND NOT EXISTS (
   SELECT FROM pg_namespace WHERE nspname = '@name@' AND pg_has_role(author, nspowner, 'USAGE'))
 LIMIT 1) FROM pg_class c WHERE c.oid = relation);
END $$;

CREATE OR REPLACE FUNCTION @name@.plan_key(id oid) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT hashtext('@name@')::bigint << 32 | id::bigint $$;

CREATE OR REPLACE FUNCTION @name@.code_key(id oid) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT @name@.plan_key(id) # (1::bigint << 32) $$;

-- Whether no other transaction holds this lock, after a wait for it if "patient".
CREATE OR REPLACE FUNCTION @name@.is_free(key bigint, patient boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  free boolean;
BEGIN
  PERFORM pg_advisory_xact_lock(key) WHERE patient;
  free := pg_try_advisory_xact_lock(key);
  RAISE 'the lock is given up';
EXCEPTION WHEN raise_exception THEN
  RETURN free;
END $$;

CREATE OR REPLACE FUNCTION @name@.keep_code_out(relation oid, namespace oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(@name@.plan_key(id)) FROM unnest(ARRAY[0::oid, namespace, relation]) id;
END $$;

-- Such DDL gives this a random value, which every snapshot sees at once.
CREATE SEQUENCE IF NOT EXISTS @name@.code_stamp MINVALUE -9223372036854775808;

-- If "code" is null, none can come until the transaction ends.
CREATE OR REPLACE FUNCTION @name@.clearance(
  relation oid, runner name, OUT namespace oid, OUT stamp bigint, OUT code text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  naps int := greatest(extract(epoch FROM current_setting('lock_timeout')::interval) * 100, 10);
  place oid;
BEGIN
  namespace := @name@.latest('SELECT relnamespace FROM pg_class WHERE oid = %s', relation::text);
  IF to_regclass('@name@.code_stamp') IS NOT NULL THEN
    stamp := (SELECT last_value FROM @name@.code_stamp);
  END IF;
  FOREACH place IN ARRAY ARRAY[0::oid, namespace, relation] LOOP
    -- It does not queue for the lock, as further DDL would queue behind it.
    WHILE NOT @name@.is_free(@name@.code_key(place), false) AND naps >= 0 LOOP
      PERFORM pg_sleep(0.01);
      naps := naps - 1;
    END LOOP;
  END LOOP;
  code := @name@.latest('@name@.owners_code(%s, %L)', relation::text, runner::text);
  PERFORM @name@.keep_code_out(relation, namespace);
  IF naps < 0 OR pg_sequence_last_value(to_regclass('@name@.code_stamp')) <> stamp THEN
    RAISE lock_not_available USING MESSAGE = 'another transaction is changing an index, a cast or a schema';
  END IF;
END $$;

-- A read's snapshot is older than its locks. So it gets its clearance in the transaction before, takes
-- the locks again, and makes sure that no such DDL came in between. Being IMMUTABLE, this runs before
-- the planner looks at the table.
CREATE OR REPLACE FUNCTION @name@.confirm_clearance(schema_name name, namespace oid, stamp bigint) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_is_in_recovery() THEN
    -- Planning this locks the view's index until the read ends. See await_standbys().
    EXECUTE 'SELECT FROM @name@.tidemark_upgrade LIMIT 0';
  END IF;
  IF to_regnamespace(quote_ident(schema_name)) IS DISTINCT FROM namespace
     OR (SELECT last_value FROM @name@.code_stamp) <> stamp THEN
    RAISE serialization_failure USING MESSAGE = 'an index or a schema was changed just as the read began';
  END IF;
  RETURN true;
END $$;

-- Those of these tables, and of all below them, that others may be reading, and that this transaction
-- may have given such code.
CREATE OR REPLACE FUNCTION @name@.given_code(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  members CONSTANT oid[] := @name@.family(relations);
BEGIN
  RETURN ARRAY(
    SELECT id FROM (
      SELECT indrelid FROM pg_index WHERE indrelid = ANY (members)
        AND (indexprs IS NOT NULL OR indpred IS NOT NULL) AND @name@.mine(xmin)
      UNION
      SELECT stxrelid FROM pg_statistic_ext WHERE stxrelid = ANY (members) AND @name@.mine(xmin)
      OFFSET 0) changed (id)
    WHERE NOT @name@.created_here(id) AND @name@.owners_code(id, current_user) IS NOT NULL);
END $$;

-- What the command must lock. The server has room for only so many locks, so schemas stand for many tables.
CREATE OR REPLACE FUNCTION @name@.code_places() RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  tables CONSTANT oid[] := @name@.given_code(ARRAY(
    SELECT unnest(CASE
      WHEN object_type = 'index' THEN ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = objid)
      WHEN object_type = 'statistics object' THEN ARRAY(SELECT stxrelid FROM pg_statistic_ext WHERE oid = objid)
      WHEN object_type ^@ 'composite type'
      THEN @name@.dependants('pg_type'::regclass, @name@.row_types(ARRAY[objid]), NULL)
      WHEN classid = 'pg_class'::regclass THEN ARRAY[objid] END)
    FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp' OR object_type ^@ 'stat'));
BEGIN
  RETURN CASE WHEN cardinality(tables) <= 32 THEN tables
              ELSE ARRAY(SELECT DISTINCT relnamespace FROM pg_class WHERE oid = ANY (tables)) END;
END $$;

-- Advisory locks do not reach a standby, but a moment's exclusive lock on a relation does. So it replays
-- no further until the reads that have seen the old stamp are over. An index serves, as pg_dump locks none.
CREATE OR REPLACE FUNCTION @name@.await_standbys() RETURNS void LANGUAGE plpgsql SET client_min_messages = error AS $$
BEGIN
  PERFORM @name@.run(format('ALTER INDEX %s OWNER TO CURRENT_USER', indexrelid::regclass), true)
  FROM pg_index WHERE indrelid = to_regclass('@name@.tidemark_upgrade');
  RAISE 'the lock is given up';
EXCEPTION WHEN raise_exception OR object_not_in_prerequisite_state THEN
  NULL;
END $$;

-- An index may have taken hours to build, so the wait has no limit of Tidemark's.
CREATE OR REPLACE FUNCTION @name@.on_code() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  places CONSTANT oid[] := CASE TG_TAG
    WHEN 'CREATE CAST' THEN '{0}'
    WHEN 'ALTER SCHEMA'
    THEN ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE NOT @name@.keeps_name(objid))
    ELSE @name@.latest('@name@.code_places()')::oid[] END;
BEGIN
  IF places <> '{}' THEN
    PERFORM pg_advisory_xact_lock_shared(@name@.code_key(id)) FROM unnest(places) id;
    PERFORM setval(to_regclass('@name@.code_stamp'), hashtextextended(gen_random_uuid()::text, 0));
    PERFORM @name@.is_free(@name@.plan_key(id), true) FROM unnest(places) id;
    PERFORM @name@.await_standbys() WHERE pg_sequence_last_value(to_regclass('@name@.stamp_pos')) IS NOT NULL;
  END IF;
END $$;

-- Under REPLICA IDENTITY FULL, PostgreSQL gathers the whole old row in one piece of memory, and so
-- refuses to update or delete a row that is stored in more than 1 GB.

-- Whether the table has such a row in its first 4 GB, which leaves out the values stored out of line.
-- Those are not read. Each piece is rolled back to give up its lock, so that no DDL waits for long.
-- Null if the search could run another role's code.
CREATE OR REPLACE FUNCTION @name@.oversized(relation regclass) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off
SET constraint_exclusion = off AS $$
DECLARE
  limit_bytes CONSTANT bigint := 1000 << 20;
  piece CONSTANT int := 1024;
  size CONSTANT text := (
    SELECT string_agg(format('coalesce(pg_column_size(%I), 0)::bigint', attname), ' + ')
    FROM pg_attribute WHERE attrelid = relation AND attlen = -1 AND NOT attisdropped);
  qualified CONSTANT text := relation;
  pages bigint;
  oversized boolean := false;
BEGIN
  SELECT least(pg_relation_size(oid), 4::bigint << 30) / current_setting('block_size')::int INTO pages
  FROM pg_class WHERE oid = relation AND size IS NOT NULL AND pg_relation_size(reltoastrelid) > limit_bytes;
  FOR page IN 0..coalesce(pages, 0) - 1 BY piece LOOP
    BEGIN
      -- No index, policy, or view that has taken the name may run its code as the administrator.
      EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', qualified);
      IF (@name@.clearance(relation, current_user)).code IS NOT NULL THEN
        RETURN NULL;
      END IF;
      EXIT WHEN to_regclass(qualified) IS DISTINCT FROM relation OR row_security_active(relation);
      EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s WHERE ctid >= $1 AND ctid < $2 AND %s > $3)',
                     qualified, size)
      INTO oversized USING format('(%s,0)', page)::tid, format('(%s,0)', page + piece)::tid, limit_bytes;
      RAISE 'the lock is given up';
    EXCEPTION WHEN raise_exception THEN
      EXIT WHEN oversized;
    END;
  END LOOP;
  RETURN oversized;
END $$;

-- The role that Tidemark logs in as. Grants cannot tell, as anyone may be given the same ones, so the
-- script and then the nodes write its name down. The grants serve only once it has been renamed.
CREATE OR REPLACE FUNCTION @name@.capture_role() RETURNS oid LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN coalesce(
    to_regrole(quote_ident((SELECT description FROM pg_description WHERE classoid = 'pg_proc'::regclass
                AND objoid = to_regproc('@name@.capture_role') AND objsubid = 0)))::oid,
    (SELECT grantee FROM pg_namespace, aclexplode(nspacl) WITH ORDINALITY WHERE nspname = '@name@'
     ORDER BY grantee IN (nspowner, 0), ordinality LIMIT 1));
END $$;
COMMENT ON FUNCTION @name@.capture_role IS E'@role@';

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
  IF current_setting('server_version_num')::int < 150000 THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT (WITH line (oid) AS (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid))
    SELECT json_build_object('publication', pubname, 'listed', listed) FROM (
      SELECT prpubid, prattrs IS NOT NULL FROM line JOIN pg_publication_rel ON prrelid = line.oid
      UNION ALL
      SELECT pnpubid, false FROM line JOIN pg_class k USING (oid)
      JOIN pg_publication_namespace ON pnnspid = k.relnamespace
      UNION ALL
      SELECT oid, false FROM (SELECT * FROM pg_publication WHERE pubname < 'tidemark$' UNION ALL SELECT * FROM pg_publication WHERE pubname >= 'tidemark&') shared WHERE puballtables) taken (oid, listed)
    JOIN pg_publication p USING (oid)
    WHERE (pubupdate OR pubdelete) AND NOT pubname ^@ 'tidemark$'
      AND pubname::text NOT IN (
        SELECT concat(nspname, suffix) FROM pg_namespace, (SELECT '$' || nullif(n, 0) AS suffix FROM generate_series(0, 32) n) suffixes WHERE nspname ^@ 'tidemark_')
      AND (listed OR EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
          AND attgenerated <> '' AND attgenerated::text <> to_jsonb(p) ->> 'pubgencols'))
    ORDER BY listed DESC, pubname LIMIT 1) FROM pg_class c WHERE c.oid = relation);
END $$;

-- Whether the table may be given REPLICA IDENTITY FULL and be published.
CREATE OR REPLACE FUNCTION @name@.capturable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @name@.loggable(relation) AND @name@.clash(relation) IS NULL
    AND (SELECT pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
           AND CASE WHEN (c.relreplident = 'i' AND EXISTS (
      SELECT FROM pg_subscription_rel
      WHERE srrelid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid)))
    AND NOT EXISTS (
      SELECT FROM pg_index pk JOIN pg_index ri USING (indrelid)
      WHERE indrelid = c.oid AND pk.indisprimary AND pk.indimmediate AND ri.indisreplident
        AND pk.indkey[:pk.indnkeyatts - 1] <@ ri.indkey[:ri.indnkeyatts - 1])) THEN 'subscription' WHEN c.relkind = 'r' AND c.relreplident <> 'f' THEN (SELECT min(extname::text) FROM pg_extension WHERE extname IN ('pglogical', 'spock', 'pgactive', 'bdr')
   AND EXISTS (SELECT FROM pg_replication_origin WHERE NOT starts_with(roname, 'pg_'))) END IS NULL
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
      AND @name@.shows_every_row(c.oid) AND ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND EXISTS (SELECT FROM unnest(CASE WHEN (SELECT typtype = 'b' AND typelem = 0 FROM pg_type WHERE oid = atttypid)
THEN ARRAY[atttypid] ELSE ARRAY(
  WITH RECURSIVE used (type) AS (
    SELECT atttypid
    UNION
    SELECT part FROM used, LATERAL (
      SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(
        SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
      FROM pg_type WHERE oid = type
      UNION ALL
      SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part)
    WHERE part <> 0)
  TABLE used) END) part WHERE part < 16384 AND format_type(part, NULL) ~ '^(reg[a-z]+|aclitem)$') ORDER BY attnum) <@ tolerated::text[];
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

-- The tables in these tables' families that another publication may clash with. DDL may hold the
-- locks of 10,000 partitions, and asking about each would take seconds, so this looks at a family
-- only if there is a reason. A command gives a child no generated column that its parent lacks.
CREATE OR REPLACE FUNCTION @name@.exposed(relations oid[]) RETURNS SETOF oid
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  theirs record;
  listed oid[];
  generated oid[];
BEGIN
  IF current_setting('server_version_num')::int < 150000 THEN
    RETURN;
  END IF;
  FOR theirs IN
    SELECT oid, puballtables, to_jsonb(p) ->> 'pubgencols' AS sent FROM (SELECT * FROM pg_publication WHERE pubname < 'tidemark$' UNION ALL SELECT * FROM pg_publication WHERE pubname >= 'tidemark&') p
    WHERE (pubupdate OR pubdelete) AND pubname <> ALL (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))))
  LOOP
    listed := listed
      || ARRAY(SELECT prrelid FROM pg_publication_rel WHERE prpubid = theirs.oid AND prattrs IS NOT NULL);
    generated := ARRAY(
      SELECT DISTINCT attrelid FROM pg_attribute
      WHERE attrelid = ANY (relations) AND attgenerated <> '' AND attgenerated::text <> theirs.sent);
    CONTINUE WHEN generated = '{}';
    RETURN QUERY SELECT member FROM unnest(@name@.family(generated)) member
    WHERE theirs.puballtables OR member IN (SELECT unnest(@name@.family(ARRAY(
      SELECT prrelid FROM pg_publication_rel WHERE prpubid = theirs.oid
      UNION ALL
      SELECT c.oid FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid
      WHERE pnpubid = theirs.oid AND relkind IN ('r', 'p')))));
  END LOOP;
  IF listed <> '{}' THEN
    RETURN QUERY SELECT unnest(@name@.family(listed)) INTERSECT SELECT unnest(@name@.family(relations));
  END IF;
END $$;

-- The tables that were once published, and may have kept the full identity. Unlike an
-- unlogged table, a comment outlasts a crash, and pg_upgrade keeps both that and the tables' ids.
CREATE OR REPLACE FUNCTION @name@.former_tables() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce(obj_description('@name@.former_tables'::regproc, 'pg_proc'), '{}');
END $$;

CREATE OR REPLACE FUNCTION @name@.note_former_tables(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (relations || (SELECT @name@.former_tables())) AND relreplident = 'f');
BEGIN
  PERFORM @name@.run(format('COMMENT ON FUNCTION @name@.former_tables IS %L', tables), true)
  WHERE NOT tables <@ @name@.former_tables();
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger has failed, which must not keep a table captured.
  NULL;
END $$;

-- Takes REPLICA IDENTITY FULL back from each table that another publication now clashes with, and
-- gives it a key as its identity. The application's writes matter more than the table's capture.
-- A table with no key is left: PostgreSQL refuses its updates under any identity.
-- The blamed publications are those that the running command concerns. For a clash with one of them
-- any table gives way, as nothing records which ones Tidemark once gave that identity. If this role
-- may not alter a table that is captured, readable or selected, or was captured, the command is refused instead.
CREATE OR REPLACE FUNCTION @name@.give_way(relations oid[], blamed name[]) RETURNS void
LANGUAGE plpgsql STABLE SET lock_timeout = '500ms'
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  reader CONSTANT oid := (SELECT oid FROM pg_roles WHERE oid = @name@.capture_role() AND NOT rolsuper);
  relation regclass;
  publication text;
  identity text;
  chosen oid;
  alterable boolean;
  captured boolean;
  concerned boolean;
BEGIN
  FOR relation, publication, alterable IN
    SELECT oid, (WITH line (oid) AS (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid))
    SELECT json_build_object('publication', pubname, 'listed', listed) FROM (
      SELECT prpubid, prattrs IS NOT NULL FROM line JOIN pg_publication_rel ON prrelid = line.oid
      UNION ALL
      SELECT pnpubid, false FROM line JOIN pg_class k USING (oid)
      JOIN pg_publication_namespace ON pnnspid = k.relnamespace
      UNION ALL
      SELECT oid, false FROM (SELECT * FROM pg_publication WHERE pubname < 'tidemark$' UNION ALL SELECT * FROM pg_publication WHERE pubname >= 'tidemark&') shared WHERE puballtables) taken (oid, listed)
    JOIN pg_publication p USING (oid)
    WHERE (pubupdate OR pubdelete) AND NOT pubname ^@ 'tidemark$'
      AND pubname::text NOT IN (
        SELECT concat(nspname, suffix) FROM pg_namespace, (SELECT '$' || nullif(n, 0) AS suffix FROM generate_series(0, 32) n) suffixes WHERE nspname ^@ 'tidemark_')
      AND (listed OR EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
          AND attgenerated <> '' AND attgenerated::text <> to_jsonb(p) ->> 'pubgencols'))
    ORDER BY listed DESC, pubname LIMIT 1) ->> 'publication', pg_has_role(relowner, 'USAGE') FROM pg_class c
    WHERE oid = ANY (relations) AND relkind = 'r' AND relpersistence = 'p' AND relreplident = 'f'
  LOOP
    CONTINUE WHEN publication IS NULL;
    captured := @name@.published(relation) IS NOT NULL;
    concerned := captured OR has_any_column_privilege(reader, relation, 'SELECT') IS TRUE
      OR (@name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude'))
      OR relation = ANY (@name@.former_tables());
    CONTINUE WHEN publication <> ALL (blamed) AND NOT concerned;
    -- The best key is one that every column list includes, and that has no generated column.
    SELECT CASE WHEN indisprimary THEN 'DEFAULT' ELSE format('USING INDEX %I', relname) END, indexrelid
    INTO identity, chosen FROM pg_index JOIN pg_class ON oid = indexrelid, LATERAL (
      SELECT array_agg(attname) AS names, count(*) FILTER (WHERE attnotnull) AS required,
        bool_or(attgenerated <> '') AS generated
      FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])) key
    WHERE indrelid = relation AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
      AND required = indnkeyatts
    ORDER BY generated OR EXISTS (
      SELECT FROM pg_publication_rel WHERE prattrs IS NOT NULL
        AND prrelid IN (SELECT relation UNION SELECT relid FROM pg_partition_ancestors(relation))
        AND NOT names <@ ARRAY(
          SELECT attname FROM pg_attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs))),
      indisprimary DESC, indexrelid LIMIT 1;
    CONTINUE WHEN NOT FOUND;
    IF alterable THEN
      PERFORM @name@.oust_autovacuum(relation::text);
      -- Another index can take the name at any moment, and the command works out its expressions.
      alterable := identity = 'DEFAULT' OR (@name@.clearance(relation, current_user)).code IS NULL;
    END IF;
    IF NOT alterable THEN
      CONTINUE WHEN publication <> ALL (blamed) OR NOT concerned;
      RAISE object_not_in_prerequisite_state USING MESSAGE = format(
        'the publication %s would make updates of %s fail, and Tidemark may not take REPLICA IDENTITY FULL back from it',
        publication, relation),
        HINT = format('First run ALTER TABLE %s REPLICA IDENTITY %s. Tidemark then does not capture it.',
          relation, identity);
    END IF;
    PERFORM @name@.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', relation, identity))
    -- A writer that has yet to notice logs more than it must, so none need be shut out.
    WHERE NOT @name@.swap_identity(relation, 'f', CASE identity WHEN 'DEFAULT' THEN 'd' ELSE 'i' END::"char", chosen);
    -- The event triggers do this too, but may be off.
    PERFORM @name@.unpublish(relation);
    RAISE WARNING USING MESSAGE = format(CASE
      WHEN captured THEN 'Tidemark no longer captures %s, and has set its replica identity to %s'
      ELSE 'Tidemark has set the replica identity of %s to %s' END, relation, identity),
          DETAIL = format('With REPLICA IDENTITY FULL, the publication %s would make its updates fail.', publication),
          HINT = 'tidemark check says what to do.';
  END LOOP;
EXCEPTION WHEN lock_not_available THEN
  RAISE lock_not_available USING HINT = 'Try again.', MESSAGE = format(
    'Tidemark must take REPLICA IDENTITY FULL back from %s, or the publication %s would make its updates fail, but the table is in use',
    relation, publication);
END $$;

-- pg_upgrade to 18 restores the publication without its generated columns, and PostgreSQL then
-- refuses updates of the tables that have one. It runs none of our code, so a node calls this first.
CREATE OR REPLACE FUNCTION @name@.publish_generated_columns() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  publication name;
BEGIN
  FOR publication IN
    SELECT pubname FROM (SELECT 's'::"char") older (pubgencols), LATERAL (
      SELECT pubname FROM pg_publication
      WHERE pubname = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@')))) AND pubgencols <> 's') ours
  LOOP
    PERFORM @name@.mend_singles(ARRAY(SELECT prrelid FROM pg_publication_rel)) WHERE publication = '@name@';
    PERFORM @name@.run(format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', publication));
  END LOOP;
END $$;

-- For clashes that no DDL has brought: those from an upgrade of PostgreSQL, or from before 0.4.0.
CREATE OR REPLACE FUNCTION @name@.protect_writes() RETURNS void
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ SELECT @name@.give_way(array_agg(relation), '{}')
      FROM @name@.exposed(ARRAY(SELECT oid FROM pg_class WHERE relreplident = 'f')) relation
      HAVING count(*) > 0 $$;

-- A clash comes with a publication, a generated column, or a table's move under a publication.
CREATE OR REPLACE FUNCTION @name@.settle_clashes() RETURNS void LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  relations oid[];
  blamed name[];
BEGIN
  IF NOT EXISTS (SELECT FROM (SELECT * FROM pg_publication WHERE pubname < 'tidemark$' UNION ALL SELECT * FROM pg_publication WHERE pubname >= 'tidemark&') p WHERE (pubupdate OR pubdelete) AND pubname <> ALL (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))))) THEN
    RETURN;
  END IF;
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
             WHERE object_type IN ('publication', 'publication namespace')) THEN
    relations := ARRAY(SELECT oid FROM pg_class WHERE relreplident = 'f');
  ELSE
    relations := ARRAY(
      SELECT coalesce(prrelid, objid) FROM pg_event_trigger_ddl_commands()
      LEFT JOIN pg_publication_rel r ON object_type = 'publication relation' AND r.oid = objid
      WHERE classid = 'pg_class'::regclass OR prrelid IS NOT NULL);
  END IF;
  relations := ARRAY(SELECT @name@.exposed(relations));
  IF relations <> '{}' THEN
    blamed := ARRAY(
      SELECT pubname FROM (SELECT * FROM pg_publication WHERE pubname < 'tidemark$' UNION ALL SELECT * FROM pg_publication WHERE pubname >= 'tidemark&') p WHERE EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() WHERE CASE
          WHEN object_type = 'publication' THEN objid = p.oid
          WHEN object_type LIKE 'publication %' THEN
            (pg_identify_object_as_address(classid, objid, 0)).object_args[1] = pubname
          ELSE true END));
    PERFORM @name@.give_way(relations, blamed);
  END IF;
END $$;

-- A command that finds Tidemark's publications in order and leaves them so, as OWNER TO does, has kept
-- nothing out of the log. Its own snapshot shows the former guard, unless others have changed a part since.
CREATE OR REPLACE FUNCTION @name@.keep_guard() RETURNS void LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  former CONSTANT text := @name@.guard();
  comment CONSTANT text := 'COMMENT ON FUNCTION @name@.guarded_parts IS %L';
BEGIN
  IF former <> @name@.latest('@name@.guard()')
     AND NOT EXISTS (SELECT FROM (SELECT xmax FROM pg_publication UNION ALL SELECT xmax FROM pg_event_trigger) parts
                     WHERE NOT @name@.stands(xmax))
     AND @name@.latest($sql$SELECT bool_and(NOT pubviaroot AND (rolsuper OR rolname = current_user)
                                            AND pg_has_role(pubowner, 'USAGE'))
       FROM pg_publication JOIN pg_roles r ON r.oid = pubowner WHERE pubname = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))))$sql$)::boolean THEN
    PERFORM @name@.run(format(comment, NULL));
    PERFORM @name@.run(format(comment, json_build_object(@name@.latest('@name@.guard()'), former)));
  END IF;
EXCEPTION WHEN OTHERS THEN
  -- The command goes through, and costs a gap.
  NULL;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_clash() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  -- A single has a table that is published already, and is no part of the guard.
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity ^@ '"tidemark$' AND object_type = 'publication') THEN
    RETURN;
  END IF;
  PERFORM @name@.latest('@name@.mend_singles(%L)', array_agg(objid)::text) FROM pg_event_trigger_ddl_commands()
  WHERE classid = 'pg_class'::regclass AND current_setting('server_version_num')::int >= 180000 HAVING count(*) > 0;
  PERFORM @name@.keep_guard() FROM pg_event_trigger_ddl_commands() WHERE object_type = 'publication';
  PERFORM @name@.publish_generated_columns();
  PERFORM @name@.latest('@name@.settle_clashes()');
END $$;

-- From PostgreSQL 15 on, a transaction that adds a table to a publication keeps that publication
-- locked until it ends. A new table must be added by the transaction that makes it, which must
-- not wait for another. So there are spare publications, named with "$" and a number, and the relay
-- reads them all. Nodes add to the main one, which a long migration therefore leaves free.

-- Whether a stream from the slot can name a publication that transaction "made" created. Before 18,
-- decoding fails at a change from before that. So the slot must need no older catalog.
CREATE OR REPLACE FUNCTION @name@.precedes_slot(made xid8) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- age() is good for 2^31 transactions, and a restored dump brings another cluster's id.
  RETURN NOT EXISTS (
    SELECT FROM pg_replication_slots WHERE slot_name = '@name@' AND age(made::xid) <= age(catalog_xmin)
      AND pg_snapshot_xmax(pg_current_snapshot())::text::bigint - made::text::bigint BETWEEN 0 AND 2147483647);
END $$;

-- Whether the relay can name the spares. Those that were added beside an existing slot are left empty
-- until they precede it. Once one has a table, that must have been so.
--
-- Version 14 takes no such lock, and must not be given several names: if another transaction changes
-- a publication while it goes through them for a partition, it leaves that partition's changes out.
CREATE OR REPLACE FUNCTION @name@.spares_readable() RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF current_setting('server_version_num')::int < 150000 THEN
    RETURN false;
  END IF;
  RETURN @name@.precedes_slot((SELECT obj_description(oid, 'pg_publication')::xid8 FROM pg_publication
                               WHERE pubname = '@name@$1'))
    OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
               WHERE pubname = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@')))) AND pubname <> '@name@');
END $$;

-- Publishes a table in the first spare that is free, or else in the main publication. Writers may be
-- queued behind this transaction, so it waits only briefly. If all are busy, slip_in() or add_spare()
-- may do it. A transaction with many tables keeps to the one that it holds, by a note that any user can write.
CREATE OR REPLACE FUNCTION @name@.publish_new(relation regclass, again boolean) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  held CONSTANT text := current_setting('@name@.spare', true);
  usable text[] := CASE WHEN @name@.spares_readable() THEN ('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@'))) ELSE '{@name@}' END;
  given_up CONSTANT text := CASE WHEN again THEN 'still none' ELSE 'none' END;
  publication text;
BEGIN
  IF held = ANY (usable) THEN
    -- No transaction can be in its way, but it takes turns with others to extend the catalog's files.
    SET LOCAL lock_timeout = '5s';
    PERFORM @name@.add_to(held, relation);
    RETURN true;
  ELSIF held = given_up THEN
    usable := '{}';
  END IF;
  -- A relay passes rows that cannot be sent by the last spare, so that stays empty if it can.
  FOR publication IN SELECT one FROM unnest(usable) one ORDER BY one = '@name@', one = '@name@$32', random() LOOP
    BEGIN
      PERFORM set_config('lock_timeout', '200ms', true) WHERE publication = '@name@';
      PERFORM @name@.add_to(publication, relation);
      RETURN true;
    EXCEPTION WHEN lock_not_available THEN
      NULL;
    END;
  END LOOP;
  -- The transaction's other tables need not wait in turn.
  PERFORM set_config('@name@.spare', given_up, true);
  RETURN CASE WHEN @name@.slip_in(relation) THEN true ELSE @name@.add_spare(relation) END;
END $$;

-- The reserve has a publication for each transaction that the server can have open. They publish nothing,
-- and no stream names them, so they cost nothing until one becomes a spare. Other users can make
-- publications of any name, so the owner counts too. A comment has the transaction that made each.
CREATE OR REPLACE FUNCTION @name@.reserve() RETURNS TABLE (publication name, made xid8) LANGUAGE sql STABLE AS $$
  SELECT pubname, substring(obj_description(p.oid, 'pg_publication') FROM '^[0-9]{1,18}$')::xid8
  FROM pg_publication p JOIN pg_roles r ON r.oid = pubowner
  WHERE pubname > '@name@$x' AND pubname < '@name@$y' AND NOT (pubinsert OR puballtables)
    AND (rolsuper OR rolname = current_user) AND pubname <> ALL (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@')))) $$;

-- Nobody can foresee it.
CREATE OR REPLACE FUNCTION @name@.spare_name() RETURNS text LANGUAGE sql AS $$
  SELECT '@name@$x' || right(gen_random_uuid()::text, 12) $$;

-- A node calls this whenever it connects, as it must after a change of these settings.
CREATE OR REPLACE FUNCTION @name@.fill_reserve() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms'
SET client_min_messages = error AS $$
DECLARE
  publication text;
BEGIN
  IF current_setting('server_version_num')::int < 150000 OR NOT pg_try_advisory_xact_lock(hashtext('@name@')) THEN
    RETURN;
  END IF;
  FOR publication IN SELECT @name@.spare_name() FROM generate_series((SELECT count(*) + 1 FROM @name@.reserve()), (
    SELECT sum(current_setting(places)::int)
    FROM unnest('{max_connections, max_prepared_transactions, max_worker_processes, max_wal_senders}'::text[]) places))
  LOOP
    PERFORM @name@.run(format('CREATE PUBLICATION %I WITH (publish = %L)', publication, ''));
    -- A slot that is made later never decodes the log from before now.
    PERFORM @name@.run(format('COMMENT ON PUBLICATION %I IS %L', publication, pg_current_xact_id()))
    FROM pg_replication_slots WHERE slot_name = '@name@';
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  -- The administrator may lack CREATE on the database by now, or another's event trigger may object.
  NULL;
END $$;

-- Makes a spare of a publication in the reserve, which later transactions use too. A function of the same
-- name in Tidemark's schema marks it. From version 18 on, a stream may name a publication that is
-- younger than its log, so a new one serves if the reserve has none.
CREATE OR REPLACE FUNCTION @name@.add_spare(relation regclass) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  any_age CONSTANT boolean := current_setting('server_version_num')::int >= 180000;
  command text;
  spare text;
BEGIN
  IF NOT @name@.spares_readable() THEN
    RETURN false;
  END IF;
  FOR command, spare IN SELECT * FROM (
    SELECT 'ALTER PUBLICATION %1$I SET', unnest(@name@.latest(
      'ARRAY(SELECT publication FROM @name@.reserve() WHERE %L OR @name@.precedes_slot(made))', any_age::text)::text[])
    UNION ALL
    SELECT 'CREATE PUBLICATION %1$I WITH', @name@.spare_name() WHERE any_age) ways ORDER BY 1, random()
  LOOP
    BEGIN
      PERFORM @name@.run(format(command || $sql$ (%2$s); SET LOCAL lock_timeout = '500ms';
        CREATE FUNCTION @name@.%1$I() RETURNS void LANGUAGE sql AS ''$sql$, spare, @name@.publication_options()));
      PERFORM @name@.add_to(spare, relation);
      RETURN true;
    EXCEPTION WHEN lock_not_available OR duplicate_function OR internal_error THEN
      -- Another transaction has taken this one. The last is "tuple concurrently updated".
      NULL;
    END;
  END LOOP;
  RETURN false;
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger may object.
  RETURN false;
END $$;

-- Writes the rows that ALTER PUBLICATION would, without its lock on the publication, as version 14 does.
-- That lock keeps a publication's tables and schemas from clashing, and this one has no schemas.
-- False unless the administrator is a superuser, and the transaction's snapshot shows the table's present row.
CREATE OR REPLACE FUNCTION @name@.slip_in(relation oid) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  publication CONSTANT oid := @name@.latest($sql$SELECT oid FROM pg_publication WHERE pubname = '@name@'$sql$);
  membership oid;
BEGIN
  -- This has every session, and the decoder, look the table's publications up again.
  UPDATE pg_class SET relreplident = 'f' WHERE oid = relation AND relreplident = 'f';
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  membership := pg_nextoid('pg_publication_rel', 'oid', 'pg_publication_rel_oid_index');
  INSERT INTO pg_publication_rel (oid, prpubid, prrelid) VALUES (membership, publication, relation);
  INSERT INTO pg_depend (classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype)
  SELECT 'pg_publication_rel'::regclass, membership, 0, catalog, id, 0, 'a'
  FROM (VALUES ('pg_publication'::regclass, publication), ('pg_class', relation)) parts (catalog, id);
  RETURN true;
EXCEPTION WHEN insufficient_privilege OR serialization_failure OR lock_not_available THEN
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION @name@.add_to(publication text, relation regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.run(format('ALTER PUBLICATION %I ADD TABLE ONLY %s', publication, relation));
  -- A relay that has not named this spare must begin again.
  PERFORM @name@.emit('S', convert_to(publication, 'UTF8')) WHERE publication <> '@name@';
  PERFORM set_config('@name@.spare', publication, true);
END $$;

SELECT @name@.fill_reserve();

-- The patterns of source.include and source.exclude, for the trigger of arrivals.sql, which must
-- work while no node runs. They are kept in a comment, as that survives a crash and is in no publication.
CREATE OR REPLACE FUNCTION @name@.select_tables(include text[], exclude text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  selection CONSTANT text := json_build_object('include', include, 'exclude', exclude);
BEGIN
  IF to_regclass('@name@.tidemark_scratch_held') IS NOT NULL THEN
    DELETE FROM @name@.tidemark_scratch_held WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id);
  END IF;
  IF obj_description('@name@.listed'::regproc, 'pg_proc') = selection THEN
    -- Only now, as others see a sequence before they see the comment that was written with it.
    IF @name@.selection_is_aside() THEN
      PERFORM setval('@name@.selection_aside', 0);
      DELETE FROM @name@.tidemark_scratch_selection;
    END IF;
    PERFORM @name@.review_copies();
    RETURN;
  END IF;
  BEGIN
    PERFORM @name@.run(format('COMMENT ON FUNCTION @name@.listed IS %L', selection));
  EXCEPTION WHEN OTHERS THEN
    PERFORM setval('@name@.selection_aside', 1);
  END;
  INSERT INTO @name@.tidemark_scratch_selection SELECT true, selection WHERE @name@.selection_is_aside()
  ON CONFLICT (single) DO UPDATE SET patterns = excluded.patterns;
  PERFORM @name@.review_copies();
END $$;

-- Another's event trigger may refuse the comment. The patterns are then kept aside, and the sequence
-- says so. A crash empties the table, so nothing is selected until a node connects.
CREATE SEQUENCE IF NOT EXISTS @name@.selection_aside MINVALUE 0;
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_selection (
  single boolean PRIMARY KEY, patterns text) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.selection_is_aside() RETURNS boolean LANGUAGE sql AS $$
  SELECT coalesce(pg_sequence_last_value(to_regclass('@name@.selection_aside')) = 1, false) $$;

CREATE OR REPLACE FUNCTION @name@.selection() RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @name@.selection_is_aside() THEN
    RETURN (SELECT patterns FROM @name@.tidemark_scratch_selection);
  END IF;
  RETURN obj_description('@name@.listed'::regproc, 'pg_proc');
END $$;

CREATE OR REPLACE FUNCTION @name@.patterns(list text) RETURNS TABLE (pattern text, as_like text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT one, replace(regexp_replace(one, E'[%_\\\\]', E'\\\\\\&', 'g'), '*', '%')
  FROM json_array_elements_text(@name@.selection() -> list) one;
END $$;

-- The table's own name if the list has it, or else the longest pattern that it matches.
CREATE OR REPLACE FUNCTION @name@.closest(relation oid, list text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT pattern FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, @name@.patterns(list)
    WHERE c.oid = relation AND n.nspname || '.' || c.relname LIKE as_like
    ORDER BY strpos(pattern, '*') > 0, length(pattern) DESC, pattern COLLATE "C" LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION @name@.listed(relation oid, list text) RETURNS boolean
LANGUAGE sql STABLE AS $$ SELECT @name@.closest(relation, list) IS NOT NULL $$;

-- Whether it is included, yet is a part of an excluded table, and is included no more closely than that.
CREATE OR REPLACE FUNCTION @name@.held_back(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_partition_ancestors(relation) WHERE relid <> relation AND @name@.listed(relid, 'exclude')
      AND @name@.closest(relid, 'include') = @name@.closest(relation, 'include'));
END $$;

-- Whether source.include has its very name, or that of a table above it.
CREATE OR REPLACE FUNCTION @name@.named_in_include(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM (SELECT relation UNION SELECT relid::oid FROM pg_partition_ancestors(relation)) line (id)
                 WHERE strpos(@name@.closest(id, 'include'), '*') = 0) $$;

-- Whether it is a working copy that is to be held back. copies.sql has the rule.
CREATE OR REPLACE FUNCTION @name@.is_copy(relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @name@.held_for(relation) IS NULL THEN
    RETURN false;
  END IF;
  RETURN @name@.published(relation) IS NULL AND NOT @name@.named_in_include(relation);
END $$;

-- Whether the patterns select a table. Nodes trust what is published, so this must hold back what they would.
CREATE OR REPLACE FUNCTION @name@.selected(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude')
    AND NOT @name@.held_back(relation) AND NOT @name@.is_copy(relation);
END $$;

-- Notes which tables are working copies of an excluded table, or of one that Tidemark's role may not read.
-- No catalog keeps that, and only the command that makes the copy shows it. Originals.java reads the notes.
--
-- A note is the comment of an empty function, as that survives a crash and is in no publication. It goes by
-- the copy's name, so it also survives a dump. It has that name, and in "of" those of the originals.

CREATE OR REPLACE FUNCTION @name@.note_name(nspname name, relname name) RETURNS name
LANGUAGE sql IMMUTABLE AS $$ SELECT ('copy$' || to_hex(hashtextextended(quote_ident(nspname) || '.' || relname, 0)))::name $$;

CREATE OR REPLACE FUNCTION @name@.noted_originals(nspname name, relname name) RETURNS jsonb
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT obj_description(oid, 'pg_proc')::jsonb -> 'of' FROM pg_proc
          WHERE proname = @name@.note_name(nspname, relname) AND pronamespace = '@name@'::regnamespace);
END $$;

CREATE OR REPLACE FUNCTION @name@.copy_notes() RETURNS TABLE (holder name, note jsonb)
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT proname, obj_description(oid, 'pg_proc')::jsonb FROM pg_proc
  WHERE proname > 'copy$' AND proname < 'copy%' AND pronamespace = '@name@'::regnamespace;
END $$;

CREATE OR REPLACE FUNCTION @name@.copy_exists(note jsonb) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                 WHERE nspname = (note ->> 'schema')::name AND relname = (note ->> 'table')::name) $$;

-- With null, it removes the note. A copy that cannot be noted would be emitted, so its command must not commit.
CREATE OR REPLACE FUNCTION @name@.note_copy(nspname name, relname name, originals jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  statement CONSTANT text := format(
    CASE WHEN originals IS NULL THEN 'DROP FUNCTION IF EXISTS @name@.%I'
         ELSE 'CREATE OR REPLACE FUNCTION @name@.%1$I() RETURNS void LANGUAGE sql AS ''''; COMMENT ON FUNCTION @name@.%1$I IS %2$L' END,
    @name@.note_name(nspname, relname), jsonb_build_object('schema', nspname, 'table', relname, 'of', originals));
BEGIN
  BEGIN
    PERFORM @name@.run(statement);
  EXCEPTION WHEN OTHERS THEN
    PERFORM @name@.run(statement, true);
  END;
EXCEPTION WHEN OTHERS THEN
  IF originals IS NOT NULL THEN
    RAISE object_in_use USING HINT = 'Add it to source.exclude.', MESSAGE = format(
      'Tidemark must note that %I.%I is a copy of a table that it leaves out, but that gave an error: %s',
      nspname, relname, SQLERRM);
  END IF;
END $$;

-- What a copy of this table would note. Null if the table's rows may come out.
CREATE OR REPLACE FUNCTION @name@.as_original(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  IF @name@.published(relation) IS NOT NULL
     OR NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind IN ('r', 'p')) THEN
    RETURN NULL;
  END IF;
  RETURN coalesce(
    (SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'table', relname))
     FROM (SELECT relation UNION SELECT relid::oid FROM pg_partition_ancestors(relation)) line (id)
       JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
     WHERE @name@.listed(id, 'exclude')),
    CASE WHEN @name@.is_copy(relation) THEN @name@.held_for(relation) END,
    (SELECT jsonb_build_array(jsonb_build_object('schema', nspname, 'table', relname, 'closed', true))
     FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
     WHERE c.oid = relation AND NOT EXISTS (
       WITH RECURSIVE family (member) AS (
         SELECT relation UNION ALL SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = member)
       SELECT FROM family WHERE @name@.may_read(reader, member))));
END $$;

-- The originals for whose sake the table is held back, as a note has them.
CREATE OR REPLACE FUNCTION @name@.held_for(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN (
    SELECT jsonb_agg(DISTINCT jsonb_build_object('schema', tied.nspname, 'table', tied.relname, 'closed', NOT excluded))
    FROM pg_class c, LATERAL (SELECT originals.* FROM (
  SELECT root.oid, root.relname, root.relnamespace, c.oid AS leaf,
    (SELECT nspname FROM pg_namespace WHERE oid = root.relnamespace),
    EXISTS (SELECT FROM pg_depend
            WHERE classid = 'pg_namespace'::regclass AND objid = root.relnamespace AND deptype = 'e') AS in_extension,
    NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_new' AND oid < root.oid) AS older
  FROM pg_class root
  WHERE root.oid = CASE WHEN c.relispartition THEN pg_partition_root(c.oid)::oid ELSE c.oid END
    AND c.relkind IN ('r', 'p') OFFSET 0) c, LATERAL (
SELECT s.nspname::text, t.relname::text, (o.by_id AND c.in_extension)
  OR (o.relkind = 'r' AND has_any_column_privilege(reader, c.leaf, 'SELECT') AND NOT (
     has_any_column_privilege(reader, o.oid, 'SELECT') AND has_schema_privilege(reader, o.relnamespace, 'USAGE'))
  ) IS TRUE AS held
FROM (SELECT part FROM string_to_array(c.relname, '_') words, generate_subscripts(words, 1) head,
  generate_series(head, cardinality(words)) tail, array_to_string(words[head:tail], '_') part
WHERE part <> c.relname AND (c.older OR c.in_extension)) parts, LATERAL (
    SELECT oid, relkind, reltype, relnamespace, false AS by_id FROM pg_class
    WHERE relname = part::name AND relnamespace = c.relnamespace AND c.older
    UNION ALL SELECT oid, relkind, reltype, relnamespace, true FROM pg_class
    WHERE oid = CASE WHEN part !~ '^[0-9]{5,10}$' THEN NULL WHEN part::bigint < 4294967296 THEN part::oid END
    OFFSET 0) o,
  LATERAL (SELECT o.oid UNION SELECT relid::oid FROM pg_partition_ancestors(o.oid)) line (id),
  LATERAL (SELECT relname, relnamespace FROM pg_class WHERE oid = line.id OFFSET 0) t,
  LATERAL (SELECT nspname FROM pg_namespace WHERE oid = t.relnamespace OFFSET 0) s
WHERE o.relkind IN ('r', 'p') AND coalesce(pg_partition_root(o.oid)::oid, o.oid) <> c.oid AND (
  EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND atttypid = o.reltype)
  OR (SELECT 2 * count(*) FILTER (WHERE EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = a.attname)) > count(*)
      FROM pg_attribute a WHERE attrelid = o.oid AND attnum > 0 AND NOT attisdropped))
UNION ALL
SELECT noted.schema, noted."table", noted.closed IS TRUE AND (o.oid <> c.oid AND readable) IS NOT TRUE
FROM pg_proc f, jsonb_to_recordset(obj_description(f.oid, 'pg_proc')::jsonb -> 'of')
  noted (schema text, "table" text, closed boolean, if_replaced boolean)
  LEFT JOIN LATERAL (
    SELECT t.oid, has_any_column_privilege(reader, t.oid, 'SELECT') AND has_schema_privilege(reader, s.oid, 'USAGE') AS readable
    FROM pg_class t JOIN pg_namespace s ON s.oid = t.relnamespace
    WHERE s.nspname = noted.schema::name AND t.relname = noted."table"::name OFFSET 0) o ON true
WHERE proname = ('copy$' || to_hex(hashtextextended(quote_ident(nspname) || '.' || relname, 0)))::name AND pronamespace = to_regnamespace('@name@')
  AND CASE WHEN o.oid IS NULL THEN noted.if_replaced IS NULL
           ELSE o.oid = c.oid OR pg_partition_root(o.oid) IS DISTINCT FROM c.oid END) originals OFFSET 0) tied, LATERAL (SELECT EXISTS (
      SELECT FROM @name@.patterns('exclude') WHERE tied.nspname || '.' || tied.relname LIKE as_like)) matched (excluded)
    WHERE c.oid = relation AND (held OR excluded));
END $$;

-- Adds to a table's note. False if the original's rows may come out, or if the copy's cannot.
CREATE OR REPLACE FUNCTION @name@.tie_copy(copy oid, original oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
DECLARE
  originals CONSTANT jsonb := @name@.as_original(original);
BEGIN
  -- A later grant is someone's decision, unlike the default privileges.
  PERFORM @name@.note_copy(nspname, relname, coalesce(@name@.noted_originals(nspname, relname), '[]') || originals)
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid = copy AND originals IS NOT NULL AND NOT @name@.listed(copy, 'exclude')
    AND (has_any_column_privilege(@name@.capture_role(), copy, 'SELECT') OR EXISTS (
      SELECT FROM jsonb_array_elements(originals) one WHERE (one -> 'closed')::boolean IS NOT TRUE));
  RETURN FOUND;
END $$;

-- The share of the original's column names that the copy has.
CREATE OR REPLACE FUNCTION @name@.overlap(copy oid, original oid) RETURNS float8 LANGUAGE sql STABLE AS $$
  SELECT avg(EXISTS (SELECT FROM pg_attribute WHERE attrelid = copy AND attname = a.attname)::int)::float8
  FROM pg_attribute a WHERE attrelid = original AND attnum > 0 AND NOT attisdropped $$;

-- The names, without their schemas, that stand in this SQL after the regular expression "lead".
CREATE OR REPLACE FUNCTION @name@.names_in(source text, lead text) RETURNS name[] LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  word CONSTANT text := $re$(?:"(?:[^"]|"")+"|[^][:space:]"'.,;():[]+)$re$;
BEGIN
  RETURN ARRAY(
    SELECT DISTINCT CASE WHEN hit[1] ^@ '"' THEN replace(substr(left(hit[1], -1), 2), '""', '"') ELSE lower(hit[1]) END
    FROM regexp_matches(source COLLATE "C", format('%s(?:%2$s[[:space:]]*[.][[:space:]]*)*(%2$s)', lead, word), 'gi') hit);
END $$;

-- The tables, in any schema, that have one of those names.
CREATE OR REPLACE FUNCTION @name@.tables_named(source text, lead text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  names CONSTANT name[] := @name@.names_in(source, lead);
BEGIN
  RETURN ARRAY(SELECT c.oid  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT (n.nspname ^@ 'tidemark_'
    AND (c.relname IN ('tidemark_state', 'tidemark_upgrade', 'tidemark_objects') OR c.relname ^@ 'tidemark_scratch'))
 AND c.relname = ANY (names) AND c.relkind IN ('r', 'p'));
END $$;

-- Whether the statement may read tables that it does not name: by a view, a user's function or a prepared query.
CREATE OR REPLACE FUNCTION @name@.reads_indirectly(statement text) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  names CONSTANT name[] := @name@.names_in(statement, '');
BEGIN
  RETURN 'execute' = ANY (names)
    OR EXISTS (SELECT FROM pg_class WHERE relname = ANY (names) AND relkind = 'v' AND oid >= 16384)
    OR EXISTS (SELECT FROM pg_proc WHERE proname = ANY (names) AND oid >= 16384 AND provolatile <> 'i'
                 AND pronamespace <> '@name@'::regnamespace);
END $$;

-- The tables that this transaction has read, or has taken a definition from. It keeps that lock to its end.
CREATE OR REPLACE FUNCTION @name@.tables_read() RETURNS oid[] LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  locked CONSTANT oid[] := ARRAY(
    SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('AccessShareLock', 'RowShareLock'));
BEGIN
  RETURN ARRAY(SELECT c.oid  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT (n.nspname ^@ 'tidemark_'
    AND (c.relname IN ('tidemark_state', 'tidemark_upgrade', 'tidemark_objects') OR c.relname ^@ 'tidemark_scratch'))
 AND c.oid = ANY (locked) AND c.relkind IN ('r', 'p'));
END $$;

-- An empty table is a template to whatever is not named after it.
CREATE OR REPLACE FUNCTION @name@.is_template(original oid, copy oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT NOT EXISTS (SELECT FROM pg_class c, LATERAL (SELECT part FROM string_to_array(c.relname, '_') words, generate_subscripts(words, 1) head,
  generate_series(head, cardinality(words)) tail, array_to_string(words[head:tail], '_') part
WHERE part <> c.relname) parts
                     WHERE c.oid = copy AND part IN (o.relname::text, o.oid::text))
    AND pg_relation_size(original) = 0 AND NOT o.relhassubclass
  FROM pg_class o WHERE o.oid = original $$;

-- The tables that a new one was made from. "command" may have other statements too, and lacks the text of one
-- in an SQL function. The transaction may have locked a table for other reasons. So a lock counts alone only
-- where the text does not show what a query reads.
CREATE OR REPLACE FUNCTION @name@.made_from(copy oid, by_query boolean, command text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  own_name CONSTANT text COLLATE "C" := (SELECT replace(lower(relname), '"', '""') FROM pg_class WHERE oid = copy);
  statement text;
  named oid[];
  originals oid[];
BEGIN
  IF by_query THEN
    -- A semicolon in a literal or a comment ends no statement.
    SELECT string_agg(hit[1], ';') INTO statement
    FROM regexp_matches(command COLLATE "C", $re$(?:'[^']*'|--[^\n]*|/[*][^*]*[*]/|[^;'])+$re$, 'g') hit
    WHERE CASE WHEN strpos(lower(hit[1]), own_name) > 0 THEN copy = ANY (@name@.tables_named(hit[1], '')) END;
    originals := @name@.tables_read();
    IF statement IS NOT NULL AND NOT @name@.reads_indirectly(statement) THEN
      named := @name@.tables_named(statement, '');
      originals := ARRAY(SELECT unnest(originals) INTERSECT SELECT unnest(@name@.family(named)));
    END IF;
    -- Nobody has withheld a table that is merely outside source.include, so a report on it is no copy.
    originals := ARRAY(
      SELECT id FROM unnest(originals) id WHERE CASE WHEN id <> copy THEN @name@.overlap(copy, id) > 0.5
        OR @name@.listed(id, 'include') OR NOT @name@.as_original(id) @> '[{"closed": true}]' END);
  ELSE
    named := CASE WHEN strpos(command, 'SQL function "') > 0 THEN @name@.tables_read()
                  WHEN strpos(lower(command COLLATE "C"), 'like') > 0 THEN @name@.tables_named(command, 'like[[:space:]]*') END;
    originals := ARRAY(SELECT id FROM unnest(named) id WHERE CASE WHEN id <> copy AND @name@.overlap(copy, id) = 1
                   THEN @name@.as_original(id) IS NOT NULL END);
    -- Last, as it takes long in a large migration.
    IF originals <> '{}' THEN
      originals := ARRAY(SELECT unnest(originals) INTERSECT SELECT unnest(@name@.tables_read()));
    END IF;
  END IF;
  RETURN ARRAY(
    SELECT id FROM unnest(originals) id WHERE NOT @name@.is_template(id, copy)
    UNION
    SELECT c.oid  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT (n.nspname ^@ 'tidemark_'
    AND (c.relname IN ('tidemark_state', 'tidemark_upgrade', 'tidemark_objects') OR c.relname ^@ 'tidemark_scratch'))
 AND c.oid = ANY (ARRAY(
      SELECT t.typrelid FROM pg_attribute a JOIN pg_type own ON own.oid = atttypid, pg_type t
      WHERE attrelid = copy AND attnum > 0 AND t.oid IN (own.oid, own.typelem) AND t.typrelid <> 0)));
END $$;

CREATE OR REPLACE FUNCTION @name@.note_births(created oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  born record;
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  FOR born IN
    SELECT c.oid, nspname, relname, EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
      WHERE objid = c.oid AND command_tag IN ('CREATE TABLE AS', 'SELECT INTO')) AS by_query
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (created) AND NOT relispartition
  LOOP
    PERFORM @name@.note_copy(born.nspname, born.relname, NULL)
    WHERE @name@.noted_originals(born.nspname, born.relname) IS NOT NULL;
    PERFORM @name@.latest('@name@.tie_copy(%s, %s)', born.oid::text, id::text)
    FROM unnest(@name@.made_from(born.oid, born.by_query, concat(stack, ';', current_query()))) id;
  END LOOP;
END $$;

-- A tool that lists the copy's columns itself shows the tie only by the trigger that keeps the copy up to date.
-- It makes that before it fills the copy. A table that has been written to is in use, and stays.
CREATE OR REPLACE FUNCTION @name@.note_trigger(made oid) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  original CONSTANT oid := (SELECT tgrelid FROM pg_trigger WHERE oid = made);
  copy oid;
  leaves oid[];
BEGIN
  IF @name@.as_original(original) IS NULL THEN
    RETURN;
  END IF;
  FOR copy IN
    SELECT c.oid FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid, pg_class c
    WHERE t.oid = made AND c.oid <> original AND NOT c.relispartition AND c.oid = ANY (@name@.tables_named(
      replace(prosrc || ' ' || encode(tgargs, 'escape'), E'\\000', ' '), ''))
  LOOP
    CONTINUE WHEN @name@.overlap(copy, original) <= 0.5;
    leaves := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (copy || @name@.family(ARRAY[copy])) AND relkind = 'r');
    CONTINUE WHEN EXISTS (SELECT FROM unnest(leaves) id WHERE NOT @name@.never_written(id));
    CONTINUE WHEN NOT @name@.tie_copy(copy, original);
    PERFORM @name@.unpublish_all(ARRAY(SELECT id FROM unnest(@name@.followed(leaves)) id WHERE NOT @name@.named_in_include(id)));
  END LOOP;
END $$;

-- Being STABLE, this sees the tables under their former names.
--
-- A new name ends a copy's note, as it would an exclusion, unless it is the original's. An excluded table that
-- has a copy is being swapped for that. If it has none but its new name has the former, the commit shows
-- whether another table has taken its place.
CREATE OR REPLACE FUNCTION @name@.note_renames(renamed oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  excluded CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('exclude'));
  old record;
  kept jsonb;
BEGIN
  FOR old IN
    SELECT nspname, relname, object_names[1]::name AS new_schema, object_names[2]::name AS new_name,
      jsonb_build_object('schema', nspname, 'table', relname) AS entry, @name@.noted_originals(nspname, relname) AS originals
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_identify_object_as_address('pg_class'::regclass, c.oid, 0)
    WHERE c.oid = ANY (renamed) AND relkind IN ('r', 'p') AND NOT relispartition
  LOOP
    CONTINUE WHEN (old.nspname, old.relname) = (old.new_schema, old.new_name);
    kept := CASE
      WHEN old.originals IS NOT NULL AND (old.new_name = old.relname
        OR old.originals @> jsonb_build_array(jsonb_build_object('table', old.new_name))) THEN old.originals
      WHEN NOT old.nspname || '.' || old.relname LIKE ANY (excluded) THEN NULL
      WHEN EXISTS (SELECT FROM @name@.copy_notes() WHERE note -> 'of' @> jsonb_build_array(old.entry)
                   AND holder <> @name@.note_name(old.nspname, old.relname) AND @name@.copy_exists(note))
        THEN jsonb_build_array(old.entry)
      WHEN old.new_name <> old.relname AND strpos('_' || old.new_name || '_', '_' || old.relname || '_') > 0
        THEN jsonb_build_array(old.entry || '{"if_replaced": true}') END;
    -- The patterns see to one that takes an excluded name.
    kept := CASE WHEN NOT old.new_schema || '.' || old.new_name LIKE ANY (excluded) THEN kept END;
    PERFORM @name@.note_copy(old.nspname, old.relname, NULL) WHERE old.originals IS NOT NULL;
    PERFORM @name@.note_copy(old.new_schema, old.new_name, kept)
    WHERE kept IS NOT NULL OR @name@.noted_originals(old.new_schema, old.new_name) IS NOT NULL;
  END LOOP;
END $$;

-- Whether only the commit shows if it has been swapped for another table.
CREATE OR REPLACE FUNCTION @name@.may_be_swapped_out(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                 WHERE c.oid = relation AND @name@.noted_originals(nspname, relname) @> '[{"if_replaced": true}]');
END $$;

-- Makes the note say what holds the table back now, so that it no longer depends on other tables.
CREATE OR REPLACE FUNCTION @name@.settle_note(relation oid) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  PERFORM @name@.note_copy(nspname, relname, @name@.held_for(relation))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation;
END $$;

-- Only such a table can be a copy that has no note. Most are not, and this takes a fraction of is_copy()'s time.
CREATE OR REPLACE FUNCTION @name@.may_be_named_after_another(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_class c, LATERAL (SELECT part FROM string_to_array(c.relname, '_') words, generate_subscripts(words, 1) head,
  generate_series(head, cardinality(words)) tail, array_to_string(words[head:tail], '_') part
WHERE part <> c.relname) parts
    WHERE c.oid = relation AND (part ~ '^[0-9]{5,10}$' OR EXISTS (
      SELECT FROM pg_class WHERE relname = part::name AND relnamespace = c.relnamespace OFFSET 0)));
END $$;

-- Removes the notes of dropped copies, and notes those that are older than the triggers.
CREATE OR REPLACE FUNCTION @name@.review_copies() RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  included CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('include'));
  excluded CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('exclude'));
  waiting CONSTANT oid[] := ARRAY(
    SELECT c.oid  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT (n.nspname ^@ 'tidemark_'
    AND (c.relname IN ('tidemark_state', 'tidemark_upgrade', 'tidemark_objects') OR c.relname ^@ 'tidemark_scratch'))
 AND c.relkind IN ('r', 'p') AND NOT c.relispartition AND strpos(c.relname, '_') > 0
      AND n.nspname || '.' || c.relname LIKE ANY (included) AND NOT n.nspname || '.' || c.relname LIKE ANY (excluded)
    EXCEPT
    SELECT prrelid FROM pg_publication_rel WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]));
BEGIN
  PERFORM @name@.run(format('DROP FUNCTION @name@.%I', holder)) FROM @name@.copy_notes() WHERE NOT @name@.copy_exists(note);
  PERFORM @name@.settle_note(c.oid) FROM unnest(waiting) id JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
  WHERE CASE WHEN @name@.may_be_named_after_another(id) THEN @name@.is_copy(id) END
    AND @name@.noted_originals(nspname, relname) IS NULL;
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger may object. A note that stays does no harm, and the next call tries again.
  NULL;
END $$;

-- A new partition is given the grant that its table or its siblings have, and is left out with its table.

CREATE OR REPLACE FUNCTION @name@.may_read(reader oid, relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN has_any_column_privilege(reader, relation, 'SELECT') AND EXISTS (
    SELECT FROM pg_class WHERE oid = relation AND has_schema_privilege(reader, relnamespace, 'USAGE'));
END $$;

-- The table whose grant a new partition may copy: one above it, through which Tidemark's role could
-- read the partition anyway, or else a captured partition of the same table. Null if there is none.
CREATE OR REPLACE FUNCTION @name@.precedent(relation oid) RETURNS oid
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off
SET enable_bitmapscan = off AS $$
DECLARE
  above CONSTANT oid[] :=
    ARRAY(SELECT relid FROM pg_partition_ancestors(relation) WHERE relid <> relation);
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN (
    WITH RECURSIVE family (member) AS (
      SELECT above[cardinality(above)]
      UNION ALL
      SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = member)
    SELECT member FROM (
      SELECT unnest(above)
      WHERE NOT EXISTS (SELECT FROM unnest(above) parent WHERE @name@.listed(parent, 'exclude'))
      UNION ALL
      SELECT member FROM family WHERE EXISTS (
        SELECT FROM pg_publication_rel WHERE prrelid = member
          AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]))) found (member)
    WHERE @name@.may_read(reader, member) LIMIT 1);
END $$;

-- The statements that let a role read a new partition as it does the precedent. Null if it may not read
-- that, or if the use of the partition's schema would open other tables, as after a REVOKE.
CREATE OR REPLACE FUNCTION @name@.grants_to(reader regrole, relation regclass, precedent oid) RETURNS text
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  namespace CONSTANT regnamespace := (SELECT relnamespace FROM pg_class WHERE oid = relation);
  statements text := '';
BEGIN
  IF NOT @name@.may_read(reader, precedent) THEN
    RETURN NULL;
  END IF;
  IF NOT has_any_column_privilege(reader, relation, 'SELECT') THEN
    statements := format('GRANT SELECT %s ON %s TO %s;', (
      SELECT '(' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute
      WHERE NOT has_table_privilege(reader, precedent, 'SELECT')
        AND attrelid = precedent AND attnum > 0 AND NOT attisdropped
        AND has_column_privilege(reader, precedent, attnum, 'SELECT')), relation, reader);
  END IF;
  IF has_schema_privilege(reader, namespace, 'USAGE') THEN
    RETURN statements;
  END IF;
  RETURN CASE WHEN NOT EXISTS (
    SELECT FROM pg_class c WHERE relnamespace = namespace AND relkind IN ('r', 'p') AND oid <> relation
      AND CASE WHEN NOT has_any_column_privilege(reader, oid, 'SELECT') THEN false
        -- A table that this transaction has made was never closed. A move leaves the system columns alone.
        WHEN NOT EXISTS (SELECT FROM pg_attribute
                         WHERE attrelid = c.oid AND attnum < 0 AND NOT @name@.mine(xmin)) THEN false
        WHEN relkind = 'r' THEN true
        WHEN pg_partition_root(oid) <> pg_partition_root(relation)
          AND NOT (@name@.selected(oid) AND @name@.precedent(oid) IS NOT NULL) THEN true
        -- A part of the same table, or one whose first leaf would be granted anyway, counts by its other leaves.
        ELSE EXISTS (SELECT FROM pg_class leaf WHERE leaf.oid = ANY (@name@.family(ARRAY[c.oid]))
                       AND leaf.relkind <> 'p' AND leaf.oid <> relation) END)
  THEN statements || format('SELECT @name@.open_schema(%s, %s);', namespace::oid, reader::oid) END;
END $$;

-- Another transaction may be granting the same. If it takes long over that, a note says so.
CREATE OR REPLACE FUNCTION @name@.open_schema(namespace oid, reader oid) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
DECLARE
  step CONSTANT text := format('GRANT USAGE ON SCHEMA %s TO %s', namespace::regnamespace, reader::regrole);
BEGIN
  PERFORM @name@.run(step);
EXCEPTION WHEN lock_not_available OR internal_error THEN
  PERFORM @name@.note('unopened', '{1}') WHERE NOT @name@.insist(ARRAY[format('SELECT @name@.run(%L)', step)]);
END $$;

-- Those for Tidemark's role, or null if there is no grant to copy. During a change of role,
-- nodes log in as two, which both have what only the set-up script grants.
CREATE OR REPLACE FUNCTION @name@.grants_for(relation regclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  precedent CONSTANT oid := @name@.precedent(relation);
BEGIN
  IF precedent IS NULL THEN
    RETURN NULL;
  END IF;
  RETURN @name@.grants_to(reader, relation, precedent) || (
    SELECT coalesce(string_agg(@name@.grants_to(grantee, relation, precedent), ''), '') FROM (
      SELECT grantee FROM pg_class, aclexplode(relacl)
      WHERE oid = '@name@.tidemark_state'::regclass AND grantee NOT IN (relowner, reader, 0)
      INTERSECT
      SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE oid = '@name@.note_capture_role'::regproc) others);
END $$;

-- The partitions that would have been given that grant, but for an excluded table above them. Nothing
-- else tells one of them from a partition whose grant was revoked. After a crash, they need the script.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_held (id oid PRIMARY KEY) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.hold_grant(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_held') IS NOT NULL AND pg_partition_root(relation) <> relation
     AND @name@.latest('@name@.held_back(%1$s) AND NOT @name@.may_read(@name@.capture_role(), %1$s)',
                       relation::text)::boolean THEN
    BEGIN
      INSERT INTO @name@.tidemark_scratch_held VALUES (relation);
    EXCEPTION WHEN unique_violation OR serialization_failure OR lock_not_available THEN
      NULL;
    END;
  END IF;
END $$;

-- Whether it was held. It no longer is.
CREATE OR REPLACE FUNCTION @name@.claim_grant(relation oid) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_held') IS NOT NULL THEN
    DELETE FROM @name@.tidemark_scratch_held WHERE id = relation;
  END IF;
  RETURN FOUND;
END $$;

-- The published leaves below these tables that have an excluded table above them.
CREATE OR REPLACE FUNCTION @name@.held_leaves(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(@name@.followed(@name@.family(relations))) id WHERE @name@.held_back(id));
END $$;

-- The transaction may yet free them. So they stay published, and the relay withholds their changes from here on.
CREATE OR REPLACE FUNCTION @name@.withhold_partitions(relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  leaves CONSTANT oid[] := @name@.held_leaves(relations);
BEGIN
  IF leaves <> '{}' THEN
    PERFORM @name@.emit_names('W', leaves);
    -- This keeps the next row behind that message, as in announce_group().
    PERFORM pg_logical_emit_message(true, '@name@', ''::text);
    PERFORM @name@.at_commit('withdraw', leaves);
  END IF;
END $$;

-- Unpublishes those that it has not freed, and lets the others' changes pass. If that fails, it must not commit.
CREATE OR REPLACE FUNCTION @name@.withdraw_partitions(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  leaves CONSTANT oid[] := @name@.held_leaves(relations);
BEGIN
  PERFORM @name@.emit_ids('R', ARRAY(SELECT id FROM unnest(@name@.followed(relations)) id WHERE @name@.selected(id)));
  PERFORM @name@.oust_autovacuum(id::regclass::text) FROM unnest(leaves) id;
  PERFORM @name@.unpublish_all(leaves);
EXCEPTION WHEN OTHERS THEN
  RAISE object_in_use USING HINT = 'Try again.', MESSAGE = format(
    'Tidemark must take %s out of its publication, as it is now part of an excluded table, but that gave an error: %s',
    leaves[1]::regclass, SQLERRM);
END $$;

-- Finds what a command has made of its tables. Its own snapshot shows how they were, but was taken
-- before it had their locks. So that lacks whatever others have committed since, even whole tables.

-- For the xmax of a row in that snapshot: false if a transaction that has ended may have replaced it.
CREATE OR REPLACE FUNCTION @name@.stands(replacer xid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT replacer = '0' OR @name@.running(replacer) $$;

-- What makes each of these tables another, if it changes. An old snapshot can show two rows for one,
-- and then that of this transaction counts.
CREATE OR REPLACE FUNCTION @name@.standing(relations oid[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN (SELECT jsonb_object_agg(oid, jsonb_build_object(
      'sure', sure, 'name', relnamespace || '.' || relname, 'logged', relpersistence = 'p',
      'hidden', CASE WHEN relrowsecurity THEN NOT @name@.shows_every_row(oid) ELSE false END,
      'retyped', EXISTS (SELECT FROM pg_type t WHERE t.oid = reltype AND @name@.mine(t.xmin))) ORDER BY sure)
    FROM pg_class c, LATERAL (SELECT @name@.stands(c.xmax)) seen (sure)
    WHERE oid = ANY (relations) AND relkind IN ('r', 'p'));
END $$;

-- Those that the command may have renamed, made logged, or put under row-level security. The "unseen"
-- are those whose past the snapshot cannot vouch for. They are judged by what such a command leaves
-- behind: a rename rewrites the table's type, and SET LOGGED gives it a new file. An arrival too many
-- does no harm, as a lane that follows the table passes over it.
CREATE OR REPLACE FUNCTION @name@.changes(
  relations oid[], OUT renamed oid[], OUT logged oid[], OUT hidden oid[], OUT unseen oid[])
LANGUAGE plpgsql STABLE AS $$
BEGIN
  SELECT array_agg(id::oid) FILTER (WHERE CASE WHEN sure THEN was -> 'name' <> now -> 'name'
                                               ELSE (now -> 'retyped')::boolean END),
    array_agg(id::oid) FILTER (WHERE CASE
      WHEN sure THEN was -> 'logged' < now -> 'logged'
      WHEN (now -> 'logged')::boolean THEN @name@.latest(
        '@name@.unpublished(@name@.rewritten(%L, @name@.first_oid()), NULL)', ARRAY[id]::text) <> '{}' END),
    array_agg(id::oid) FILTER (WHERE (now -> 'hidden')::boolean AND NOT (sure AND (was -> 'hidden')::boolean)),
    array_agg(id::oid) FILTER (WHERE NOT sure)
  INTO renamed, logged, hidden, unseen
  FROM jsonb_each(@name@.latest('@name@.standing(%L)', relations::text)::jsonb) after (id, now)
  LEFT JOIN jsonb_each(@name@.standing(relations)) before (id, was) USING (id),
  LATERAL (SELECT (was -> 'sure')::boolean IS TRUE) seen (sure);
END $$;

-- Whether the command's snapshot shows for sure that it was a partition with no excluded table above it.
CREATE OR REPLACE FUNCTION @name@.was_free(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN (
    WITH RECURSIVE line (id) AS (
      SELECT relation
      UNION
      SELECT inhparent FROM line JOIN pg_inherits ON inhrelid = id)
    SELECT bool_and(@name@.stands(c.xmax) AND @name@.stands(n.xmax) AND NOT @name@.listed(id, 'exclude'))
      AND count(DISTINCT id) > 1
    FROM line JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace);
END $$;

-- Finds the partitions whose parents a command has changed. ATTACH and DETACH report only the parent.

-- Those that may be partitioned. A partition that is younger than the snapshot counts too.
CREATE OR REPLACE FUNCTION @name@.partitioned(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(relations) id WHERE pg_partition_root(id) IS NOT NULL
               AND NOT EXISTS (SELECT FROM pg_class WHERE oid = id AND relkind <> 'p'));
END $$;

-- Each child of these partitioned tables, with the transaction that attached it.
CREATE OR REPLACE FUNCTION @name@.children(parents oid[]) RETURNS bigint[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT xmin::text::bigint << 32 | inhrelid::bigint FROM pg_inherits WHERE inhparent = ANY (parents));
END $$;

-- The tables that this transaction may have detached, for when its snapshot cannot tell.
CREATE OR REPLACE FUNCTION @name@.maybe_detached(parents oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (ARRAY(
      SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'))
    AND relkind IN ('r', 'p') AND NOT relispartition AND oid <> ALL (parents) AND @name@.mine(xmin));
END $$;

-- The partitions, at any depth, that the command has attached to these tables or detached from them.
-- Its own snapshot shows how things were, unless that is older than the command, or the command has
-- committed once already, as DETACH CONCURRENTLY does, which empties the note of its start.
CREATE OR REPLACE FUNCTION @name@.moved(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  parents CONSTANT oid[] := @name@.partitioned(relations);
  has_committed CONSTANT boolean := current_setting('@name@.first_oid', true) = '';
  tops oid[];
BEGIN
  IF parents = '{}' THEN
    RETURN '{}';
  END IF;
  tops := ARRAY(
    SELECT (child & 4294967295)::oid FROM unnest(
      @name@.children(parents) || @name@.latest('@name@.children(%L)', parents::text)::bigint[]) child
    GROUP BY child HAVING count(*) = 1);
  IF current_setting('transaction_isolation') NOT LIKE 'read %' OR has_committed THEN
    tops := tops || ARRAY(
      SELECT id FROM unnest(@name@.latest('@name@.maybe_detached(%L)', parents::text)::oid[]) id
      WHERE has_committed OR NOT EXISTS (
        SELECT FROM pg_class WHERE oid = id AND NOT relispartition AND @name@.stands(xmax)));
  END IF;
  RETURN @name@.latest('@name@.family(%L)', tops::text)::oid[];
END $$;

-- These partitioned tables, if the command may have renamed them or moved them to another schema, and
-- all below them.
CREATE OR REPLACE FUNCTION @name@.under_new_names(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  parents oid[] := @name@.partitioned(relations);
BEGIN
  IF parents <> '{}' THEN
    parents := (@name@.changes(parents)).renamed;
  END IF;
  RETURN CASE WHEN parents <> '{}' THEN @name@.latest('@name@.family(%L)', parents::text) ELSE '{}' END;
END $$;

-- Renaming, opening or closing a schema locks none of its tables. So one transaction can do that while another
-- puts a table there, and neither sees the other. Both look again at their commits, and the later finds it.

-- Has the commit look at the schema. "seen" is the name under which this transaction has announced its
-- own tables there, or null if it has renamed the schema.
CREATE OR REPLACE FUNCTION @name@.watch_schema(namespace oid, seen name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  setting CONSTANT text := '@name@.schema_' || namespace;
BEGIN
  IF seen IS NULL OR concat(current_setting(setting, true)) = '' THEN
    PERFORM set_config(setting, coalesce('as ' || seen, 'renamed'), true);
    PERFORM @name@.note('unusable', ARRAY[namespace])
    WHERE NOT has_schema_privilege(@name@.capture_role(), namespace, 'USAGE');
    PERFORM @name@.at_commit('watch', ARRAY['pg_class'::regclass::oid, namespace]);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.watch_schemas_of(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  PERFORM @name@.watch_schema(oid, nspname) FROM pg_namespace
  WHERE oid = ANY (ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY (relations) AND relpersistence = 'p'));
END $$;

-- For those that the command has closed to the role. Its own snapshot shows that they were open.
CREATE OR REPLACE FUNCTION @name@.watch_closed_schemas() RETURNS void LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  closed CONSTANT oid[] := @name@.latest('@name@.closed_schemas(@name@.capture_role())');
BEGIN
  PERFORM @name@.watch_schema(oid, nspname) FROM pg_namespace WHERE oid = ANY (closed)
    AND @name@.allows(coalesce(nspacl, acldefault('n', nspowner)), reader, 'USAGE');
END $$;

-- Whether another transaction has the turn, and has altered a table or else the schema, as one with a right to it has.
CREATE OR REPLACE FUNCTION @name@.turn_is_rightful(namespace oid, key bigint, changer boolean) RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN (changer OR EXISTS (SELECT FROM pg_namespace WHERE oid = namespace AND xmax <> '0' AND @name@.running(xmax)))
    AND EXISTS (
      SELECT FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      GROUP BY virtualtransaction
      HAVING bool_or(locktype = 'advisory' AND objsubid = 1 AND classid::bigint << 32 | objid::bigint = key)
        AND bool_or(NOT changer OR mode = 'AccessExclusiveLock'));
END $$;

-- Keeps the two commits apart. Any user can take an advisory lock, so a commit goes on without it.
-- But a rightful holder, such as a prepared transaction, has had its last look, so nobody would tell of the table.
CREATE OR REPLACE FUNCTION @name@.take_turn(namespace oid, changer boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  key CONSTANT bigint := ~@name@.plan_key(namespace);
BEGIN
  IF changer THEN
    PERFORM pg_advisory_xact_lock(key);
  ELSE
    PERFORM pg_advisory_xact_lock_shared(key);
  END IF;
  -- Naming a table brings the server's caches of the catalog up to date.
  EXECUTE 'SELECT FROM pg_namespace LIMIT 0';
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  IF @name@.latest('@name@.turn_is_rightful(%s, %s, %L)', namespace::text, key::text, changer::text)::boolean THEN
    RAISE object_in_use USING HINT = 'Try again once that has ended.', MESSAGE = format(
      'Tidemark cannot follow this command while a transaction that has %s the schema %s has yet to commit',
      CASE WHEN changer THEN 'put a table into' ELSE 'renamed, granted or closed' END, namespace::regnamespace);
  END IF;
END $$;

-- Those in the schema that this transaction has made, renamed or moved there.
CREATE OR REPLACE FUNCTION @name@.own_tables(namespace oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  tables CONSTANT oid[] := @name@.tables_in('pg_namespace', ARRAY[namespace]);
BEGIN
  RETURN ARRAY(SELECT id::oid FROM jsonb_each(@name@.standing(tables)) found (id, now) WHERE (now -> 'retyped')::boolean);
END $$;

-- Announces the tables whose schema has another name, or other grants, than the log has for them.
CREATE OR REPLACE FUNCTION @name@.settle_schema(namespace oid, seen text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  late oid[];
  published oid[];
BEGIN
  IF seen IS DISTINCT FROM (SELECT 'as ' || nspname FROM pg_namespace WHERE oid = namespace) THEN
    late := ARRAY(
      SELECT id FROM unnest(CASE seen WHEN 'renamed' THEN @name@.tables_in('pg_namespace', ARRAY[namespace])
                                      ELSE @name@.own_tables(namespace) END) id
      EXCEPT SELECT unnest(@name@.own_tables(namespace)) WHERE seen = 'renamed'
      EXCEPT SELECT unnest(@name@.notes('named')));
    published := @name@.followed(late);
    PERFORM @name@.announce(published, 'DEFINITION');
    late := @name@.unpublished(@name@.family(late), NULL);
    PERFORM @name@.announce_known(published);
    PERFORM @name@.adopt_all(published, 'renamed'), @name@.adopt_all(late, 'freed');
  END IF;
  IF NOT has_schema_privilege(@name@.capture_role(), namespace, 'USAGE') THEN
    published := @name@.followed(@name@.tables_in('pg_namespace', ARRAY[namespace]));
    PERFORM @name@.note_grants(published) WHERE published <> '{}';
  ELSIF namespace = ANY (@name@.notes('unusable')) AND NOT (SELECT @name@.mine(xmin) FROM pg_namespace WHERE oid = namespace) THEN
    -- Another transaction has opened it since this one put its tables there.
    late := @name@.own_tables(namespace);
    published := @name@.followed(late);
    PERFORM @name@.note_grants(published) WHERE published <> '{}';
    PERFORM @name@.adopt_readable(late);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.follow_schema(namespace oid) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  seen CONSTANT text := current_setting('@name@.schema_' || namespace, true);
BEGIN
  PERFORM set_config('@name@.schema_' || namespace, '', true);
  PERFORM @name@.take_turn(oid, @name@.mine(xmin) AND (
    seen ^@ 'as ' AND has_schema_privilege(@name@.capture_role(), oid, 'USAGE')) IS NOT TRUE)
  FROM pg_namespace WHERE oid = namespace;
  PERFORM @name@.latest('@name@.settle_schema(%s, %L)', namespace::text, seen);
END $$;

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

-- Has a table that arrives logged from its command on, if Tidemark's role may read it. No other
-- transaction may have written to it unlogged and commit later. Mostly the command's own lock sees to
-- that. Where it has none, unlocked.sql does.

-- Whether this transaction has taken in a hundred new tables. To end a subtransaction, PostgreSQL goes
-- through all of its files, locks and relations, so the triggers then catch no more errors. Only other
-- encodings have names that cannot be logged. A user who forges the note can only fail their own command.
CREATE OR REPLACE FUNCTION @name@.in_bulk() RETURNS boolean LANGUAGE sql AS $$
  SELECT length(concat(current_setting('@name@.made', true))) >= 200 AND getdatabaseencoding() = 'UTF8' $$;

-- Whether the patterns select it, and it is a table of the user's.
CREATE OR REPLACE FUNCTION @name@.wanted(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.selection_is_aside() AND @name@.selection() IS NULL THEN
    RAISE 'it lacks the patterns of source.include until a node connects';
  END IF;
  RETURN EXISTS (SELECT  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT (n.nspname ^@ 'tidemark_'
    AND (c.relname IN ('tidemark_state', 'tidemark_upgrade', 'tidemark_objects') OR c.relname ^@ 'tidemark_scratch'))
 AND c.oid = relation AND c.relkind = 'r')
    AND @name@.has_secret() AND (@name@.selected(relation)
      -- Only the commit decides whether a published one is part of an excluded table.
      OR @name@.published(relation) IS NOT NULL
        AND @name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude'));
END $$;

-- A vacuum can leave a table that had rows with no page, but then it has counted them.
CREATE OR REPLACE FUNCTION @name@.never_written(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT relfilenode = oid AND reltuples < 0 AND pg_relation_size(oid) = 0
          FROM pg_class WHERE oid = relation);
END $$;

-- Whether this transaction has made or renamed it, and so has its exclusive lock.
CREATE OR REPLACE FUNCTION @name@.named_here(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT @name@.mine(t.xmin) FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = relation);
END $$;

-- Whether nobody else can be at work on its rows.
CREATE OR REPLACE FUNCTION @name@.unused(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN @name@.named_here(relation) THEN true ELSE pg_relation_size(relation) = 0 END $$;

-- What the set-up script would run for it. Null if nothing is to be done.
-- Only a partition is given a grant, as the operator has decided that for its table.
-- One that is freed or late, and has the full identity, may have had its grant revoked, unless it was "held".
CREATE OR REPLACE FUNCTION @name@.preparation(relation regclass, reason text, locked boolean) RETURNS text
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.published(relation) IS NOT NULL
     OR NOT (@name@.capturable(relation) AND @name@.shows_every_row(relation)) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT concat(
      CASE WHEN locked THEN format('LOCK TABLE ONLY %s IN %s MODE NOWAIT;', relation,
        CASE relreplident WHEN 'f' THEN 'SHARE ROW EXCLUSIVE' ELSE 'ACCESS EXCLUSIVE' END) END,
      CASE WHEN relispartition AND (reason NOT IN ('freed', 'late') OR relreplident <> 'f')
           THEN @name@.grants_for(relation) END,
      CASE WHEN relreplident = 'f' THEN NULL
           WHEN locked THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation)
           ELSE format('SELECT @name@.give_identity(%s)', oid) END)
    FROM pg_class WHERE oid = relation);
END $$;

-- Has the table logged if it can be, and returns the cause with which to announce it. Null if there is
-- nothing to tell. "reason" is "new", "renamed", "attached", "granted", "freed" from a table above it,
-- or "late" for a second try at the commit.
CREATE OR REPLACE FUNCTION @name@.take_in(relation regclass, reason text, locked boolean) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  id CONSTANT text := relation::oid;
  held CONSTANT boolean :=
    CASE WHEN reason <> 'new' AND pg_partition_root(relation) IS NOT NULL THEN @name@.claim_grant(relation) END;
  preparation CONSTANT text :=
    format('@name@.preparation(%s, %L, %L)', id, CASE WHEN held THEN 'held' ELSE reason END, locked);
  steps text;
BEGIN
  -- These two keep their names, so a node knows of them already, and takes over where this gives up.
  IF reason = 'granted' AND NOT (relation = ANY (@name@.notes('named')) OR @name@.latest('@name@.unused(%s)', id)::boolean)
     OR reason = 'attached' AND @name@.latest('@name@.grants_for(%s)', id) IS NULL THEN
    RETURN NULL;
  END IF;
  steps := @name@.latest(preparation);
  IF steps IS NOT NULL AND NOT locked THEN
    PERFORM @name@.require_lock(relation, 'SHARE UPDATE EXCLUSIVE');
    steps := @name@.latest(preparation);
  END IF;
  IF steps IS NOT NULL THEN
    PERFORM @name@.run(steps) WHERE steps <> '';
    -- Asked again, as the lock may be new.
    IF @name@.latest('@name@.may_read(@name@.capture_role(), %1$s) AND @name@.publishable(%1$s)
                      AND @name@.published(%1$s) IS NULL', id)::boolean THEN
      PERFORM CASE WHEN @name@.publish_new(relation, reason = 'late') THEN @name@.add_single(relation, false)
                   ELSE @name@.postpone(relation, reason) END;
    END IF;
    PERFORM @name@.postpone(relation, reason) WHERE @name@.take_notes('unopened') <> '{}';
    PERFORM @name@.note('made', '{1}') WHERE reason = 'new' AND NOT @name@.in_bulk();
  ELSIF reason IN ('granted', 'attached', 'late') THEN
    RETURN NULL;
  END IF;
  RETURN CASE WHEN reason = 'renamed' THEN 'RENAMED'
              WHEN @name@.latest('@name@.never_written(%s)', id)::boolean THEN 'CREATED'
              ELSE 'ATTACHED' END;
END $$;

-- For a table that has met another's lock. The commit tries again, and after that a node.
CREATE OR REPLACE FUNCTION @name@.postpone(relation oid, reason text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF reason = 'late' THEN
    PERFORM @name@.owe_identity(relation);
  ELSE
    PERFORM @name@.at_commit('last retry', ARRAY[relation], @name@.with_identity(ARRAY[relation], 'f'));
  END IF;
END $$;

-- Those that were "prepared" and have lost the full identity since are meant to stay out.
CREATE OR REPLACE FUNCTION @name@.retry(relations oid[], prepared oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.latest('@name@.settle_note(%s)', id::text) FROM unnest(relations) id
  WHERE @name@.latest('@name@.may_be_swapped_out(%s)', id::text)::boolean;
  PERFORM @name@.adopt_all(relations, 'late') WHERE prepared <@ @name@.with_identity(prepared, 'f');
END $$;

-- As take_in(), for any table. One that cannot be logged is announced all the same.
CREATE OR REPLACE FUNCTION @name@.adopt(relation regclass, reason text, locked boolean) RETURNS text
LANGUAGE plpgsql SET lock_timeout = '50ms' AS $$
BEGIN
  IF NOT @name@.latest('@name@.wanted(%s)', relation::oid::text)::boolean THEN
    PERFORM @name@.hold_grant(relation) WHERE reason IN ('new', 'renamed', 'attached');
    RETURN NULL;
  ELSIF reason = 'new' AND @name@.in_bulk() THEN
    -- To give up here fails the migration, so it must outlast a slow extension of a catalog's file.
    SET LOCAL lock_timeout = '5s';
    RETURN @name@.take_in(relation, reason, locked);
  END IF;
  BEGIN
    IF reason <> 'renamed' OR NOT @name@.latest('@name@.may_be_swapped_out(%s)', relation::oid::text)::boolean THEN
      RETURN @name@.take_in(relation, reason, locked);
    END IF;
    PERFORM @name@.postpone(relation, reason);
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    PERFORM @name@.postpone(relation, reason);
  WHEN OTHERS THEN
    IF reason <> 'granted' THEN
      RAISE WARNING 'Tidemark could not capture % (%); run tidemark check', relation, SQLERRM;
    END IF;
  END;
  -- Its cause will not say that it may have had rows while it was not selected.
  PERFORM @name@.emit_ids('F', ARRAY[relation]) WHERE reason = 'renamed';
  RETURN CASE WHEN reason NOT IN ('granted', 'late') THEN 'ATTACHED' END;
END $$;

-- True if any was announced.
CREATE OR REPLACE FUNCTION @name@.adopt_all(relations oid[], reason text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  unlocked CONSTANT oid[] := CASE WHEN reason IN ('new', 'attached') THEN '{}'
                                  ELSE @name@.latest('@name@.unlocked(%L)', relations::text) END;
  plain CONSTANT oid[] := CASE WHEN unlocked <> '{}' THEN @name@.latest('@name@.identities(%L)', unlocked::text) END;
  causes CONSTANT text[] :=
    ARRAY(SELECT @name@.adopt(relation, reason, relation <> ALL (unlocked)) FROM unnest(relations) relation);
BEGIN
  PERFORM @name@.lock_at_commit(unlocked, plain, reason) WHERE unlocked <> '{}';
  PERFORM @name@.latest('@name@.announce(%L, %L)', array_agg(relation)::text, cause)
  FROM unnest(relations, causes) adopted (relation, cause) WHERE cause IS NOT NULL GROUP BY cause;
  RETURN FOUND;
END $$;

-- A GRANT locks no table, nor does the rename of a table's schema or parent. Such a table is published
-- under a lock that holds up no reader or writer, so that the transaction's own changes are logged.
-- Others' are not yet, so the commit waits for its writers. If one stays, a node takes the table in.

-- Those that are not published, and that others may be using.
CREATE OR REPLACE FUNCTION @name@.unlocked(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(@name@.unpublished(relations, NULL)) id WHERE NOT @name@.named_here(id));
END $$;

-- Those that have this replica identity now.
CREATE OR REPLACE FUNCTION @name@.with_identity(relations oid[], identity text) RETURNS oid[] LANGUAGE sql AS $$
  SELECT @name@.latest('ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (%L) AND relreplident = %L)',
                       relations::text, identity)::oid[] $$;

-- A row for each that lacks the full identity: the table, the code of its identity's letter, and its index or zero.
CREATE OR REPLACE FUNCTION @name@.identities(relations oid[]) RETURNS oid[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT ARRAY[oid, relreplident::int::oid, coalesce(indexrelid, 0)]
               FROM pg_class LEFT JOIN pg_index ON indrelid = oid AND indisreplident
               WHERE oid = ANY (relations) AND relreplident <> 'f') $$;

-- Writes what ALTER TABLE would, without that command's exclusive lock. False unless the administrator
-- is a superuser, and the transaction's snapshot shows the table's present rows with the former identity,
-- or any if that is null. A "key" that can no longer serve leaves the table as if that had been dropped.
CREATE OR REPLACE FUNCTION @name@.swap_identity(relation oid, former "char", next "char", key oid DEFAULT 0)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_class SET relreplident = next WHERE oid = relation AND relreplident = coalesce(former, relreplident);
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  UPDATE pg_index SET indisreplident = NOT indisreplident
  WHERE indrelid = relation AND indisreplident <> (next = 'i' AND indexrelid = key AND NOT EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = relation AND attnum = ANY (indkey[:indnkeyatts - 1]) AND NOT attnotnull));
  -- An old snapshot lacks the indexes that are younger.
  IF NOT @name@.latest('ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = %s AND (indisreplident OR indexrelid = %s))',
                       relation::text, key::text)::oid[] <@ ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation) THEN
    RAISE serialization_failure;
  END IF;
  -- This changes nothing and blocks no writer, but has every pipeline's triggers unpublish the table.
  PERFORM @name@.run(format('ALTER TABLE ONLY %s RESET (tidemark)', relation::regclass), true) WHERE former = 'f';
  RETURN true;
EXCEPTION WHEN insufficient_privilege OR serialization_failure THEN
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION @name@.give_identity(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.swap_identity(relation, NULL, 'f') THEN
    PERFORM @name@.require_lock(relation, 'ACCESS EXCLUSIVE');
    PERFORM @name@.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation::regclass));
  END IF;
END $$;

-- "plain" are their identities() from before they were taken in.
CREATE OR REPLACE FUNCTION @name@.lock_at_commit(unlocked oid[], plain oid[], reason text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  altered CONSTANT oid[] := @name@.with_identity(plain[:][1:1], 'f');
  taken CONSTANT oid[] := ARRAY(
    SELECT DISTINCT unnest(altered || @name@.latest('@name@.followed(%L)', unlocked::text)::oid[]) ORDER BY 1);
BEGIN
  IF taken <> '{}' THEN
    PERFORM @name@.at_commit('last lock', taken, plain);
    -- These had their names before, so what others write until the commit is owed a gap.
    PERFORM @name@.at_commit('last weigh', taken) WHERE reason IN ('granted', 'late');
  END IF;
END $$;

-- Says that these tables, whose arrivals this transaction has logged, may have changes that the log lacks.
CREATE OR REPLACE FUNCTION @name@.weigh(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit_ids('L', ARRAY(SELECT id FROM unnest(relations) id WHERE pg_relation_size(id) > 0));
END $$;

-- A writer that stays would go on logging keys alone, which would pass for whole rows. So its table
-- gets back the identity that "altered" has for it.
CREATE OR REPLACE FUNCTION @name@.await_writers(relations oid[], altered oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  present CONSTANT oid[] := ARRAY(SELECT id FROM unnest(relations) id WHERE pg_relation_filenode(id) IS NOT NULL);
  busy oid[];
  former oid[];
BEGIN
  IF present <> '{}' AND NOT @name@.lock_all(present, 'SHARE', true) THEN
    busy := ARRAY(SELECT id FROM unnest(present) id WHERE NOT @name@.lock_all(ARRAY[id], 'SHARE', false));
    PERFORM @name@.emit_ids('L', busy), @name@.latest('@name@.unpublish_all(%L)', busy::text);
    FOR place IN 1..cardinality(altered) / 3 LOOP
      former := ARRAY(SELECT unnest(altered[place:place]));
      PERFORM @name@.swap_identity(former[1], 'f', former[2]::int::"char", former[3]), @name@.owe_identity(former[1])
      WHERE former[1] = ANY (busy);
    END LOOP;
  END IF;
END $$;

-- The tables to which the trigger would have given the full identity, but for a lock.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_owed (id oid) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.owe_identity(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_owed') IS NOT NULL AND @name@.with_identity(ARRAY[relation], 'f') = '{}' THEN
    INSERT INTO @name@.tidemark_scratch_owed VALUES (relation);
  END IF;
END $$;

-- The other transactions that have locked the table, or only those that may write to it.
CREATE OR REPLACE FUNCTION @name@.users_of(id oid, readers boolean) RETURNS text[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT virtualtransaction FROM pg_locks WHERE relation = id AND pid IS DISTINCT FROM pg_backend_pid()
               AND (readers OR mode NOT IN ('AccessShareLock', 'RowShareLock')) AND mode <> 'SIReadLock') $$;

-- A node calls this each time that it tries to publish the table. So it makes writers queue behind it
-- only once it has seen that the table's users come and go quickly.
CREATE OR REPLACE FUNCTION @name@.pay_identity(relation oid, patient boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  exclusive boolean;
  users text[];
  brisk boolean := false;
BEGIN
  IF to_regclass('@name@.tidemark_scratch_owed') IS NULL THEN
    RETURN;
  END IF;
  DELETE FROM @name@.tidemark_scratch_owed WHERE id = relation;
  IF NOT FOUND OR @name@.publishable(relation) THEN
    RETURN;
  END IF;
  exclusive := NOT has_table_privilege('pg_class', 'UPDATE');
  users := @name@.users_of(relation, exclusive);
  FOR nap IN 1..30 LOOP
    EXIT WHEN brisk OR NOT patient;
    PERFORM pg_sleep(0.01);
    brisk := NOT users && @name@.users_of(relation, exclusive);
  END LOOP;
  IF NOT @name@.lock_all(ARRAY[relation], CASE WHEN exclusive THEN 'ACCESS' ELSE 'SHARE ROW' END || ' EXCLUSIVE', brisk) THEN
    RAISE lock_not_available;
  END IF;
  PERFORM @name@.give_identity(relation) WHERE @name@.capturable(relation) AND @name@.shows_every_row(relation);
END $$;

-- Finds the tables that a GRANT has opened to Tidemark's role. The command does not say which it was for.

-- Unlike has_table_privilege() and its kin, this can be asked about an earlier version of a catalog row.
CREATE OR REPLACE FUNCTION @name@.allows(acl aclitem[], reader oid, privilege text) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM aclexplode(nullif(acl, '{}')) WHERE privilege_type = privilege
                 AND CASE grantee WHEN 0 THEN true ELSE pg_has_role(reader, grantee, 'USAGE') END) $$;

-- The roles through which the list allows that, with zero for PUBLIC.
CREATE OR REPLACE FUNCTION @name@.grantees(acl aclitem[], reader oid, privilege text) RETURNS SETOF oid
LANGUAGE sql STABLE AS $$
  SELECT grantee FROM aclexplode(nullif(acl, '{}')) WHERE privilege_type = privilege
    AND CASE grantee WHEN 0 THEN true ELSE pg_has_role(reader, grantee, 'USAGE') END $$;

-- Whether the command's snapshot shows for sure that the role could not read it.
CREATE OR REPLACE FUNCTION @name@.was_closed(reader oid, relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (
    SELECT bool_and(@name@.stands(c.xmax) AND @name@.stands(n.xmax) AND NOT (
      @name@.allows(coalesce(nspacl, acldefault('n', nspowner)), reader, 'USAGE')
      AND (@name@.allows(coalesce(relacl, acldefault('r', relowner)), reader, 'SELECT') OR EXISTS (
        SELECT FROM pg_attribute a WHERE attrelid = relation
          AND (@name@.allows(attacl, reader, 'SELECT') OR NOT @name@.stands(a.xmax))))))
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation) IS TRUE;
END $$;

-- The tables that have been given the full identity, and are not published.
CREATE OR REPLACE FUNCTION @name@.waiting() RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class WHERE relkind = 'r' AND relreplident = 'f'
    EXCEPT
    SELECT prrelid FROM pg_publication_rel WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]));
END $$;

-- Those whose grants this transaction may have changed.
CREATE OR REPLACE FUNCTION @name@.granted_here(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations)
      AND (@name@.mine(c.xmin) OR @name@.mine(n.xmin) OR c.oid = ANY ((SELECT @name@.touched(relations))::oid[])));
END $$;

-- Those of them that the role may read.
CREATE OR REPLACE FUNCTION @name@.opened(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  tables CONSTANT oid[] := ARRAY(SELECT id FROM unnest(relations) id WHERE has_any_column_privilege(reader, id, 'SELECT'));
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(@name@.granted_here(tables)) id WHERE @name@.may_read(reader, id));
END $$;

-- The tables on which the command may have given the role a right that it lacked. In the command's own
-- snapshot, the rows that it has replaced have an xmax.
CREATE OR REPLACE FUNCTION @name@.widened(reader oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
DECLARE
  schemas CONSTANT oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE CASE WHEN xmax <> '0' THEN NOT (
    @name@.stands(xmax) AND @name@.allows(coalesce(nspacl, acldefault('n', nspowner)), reader, 'USAGE')) END);
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class c WHERE relkind = 'r' AND relreplident = 'f' AND CASE
      WHEN relnamespace = ANY (schemas) THEN true
      WHEN xmax <> '0' THEN NOT (
        @name@.stands(xmax) AND @name@.allows(coalesce(relacl, acldefault('r', relowner)), reader, 'SELECT'))
      WHEN NOT has_table_privilege(reader, oid, 'SELECT')
      THEN EXISTS (SELECT FROM pg_attribute a WHERE attrelid = c.oid AND a.xmax <> '0' OFFSET 0) END);
END $$;

-- The entries of these tables' and schemas' access lists that serve the role, each as its relation or schema, its
-- number as in gained(), and its grantee. A row that an ended transaction may have replaced has none.
CREATE OR REPLACE FUNCTION @name@.entries(reader oid, relations oid[], schemas oid[]) RETURNS text[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT concat_ws(' ', id, place, grantee) FROM (
      SELECT oid, 0, xmax, coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace WHERE oid = ANY (schemas)
      UNION ALL
      SELECT oid, -1, xmax, coalesce(relacl, acldefault('r', relowner)) FROM pg_class WHERE oid = ANY (relations)
      UNION ALL
      SELECT attrelid, attnum, xmax, attacl FROM pg_attribute
      WHERE attrelid = ANY (relations) AND attnum > 0 AND attacl IS NOT NULL) lists (id, place, replacer, acl),
      @name@.grantees(acl, reader, CASE place WHEN 0 THEN 'USAGE' ELSE 'SELECT' END) grantee
    WHERE @name@.stands(replacer));
END $$;

-- Those of these tables and schemas whose own rows in the catalog this transaction has written.
CREATE OR REPLACE FUNCTION @name@.written_here(relations oid[], schemas oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (relations) AND @name@.mine(xmin)
               UNION ALL SELECT oid FROM pg_namespace WHERE oid = ANY (schemas) AND @name@.mine(xmin));
END $$;

-- The published tables and the schemas to whose access lists the command has added an entry that serves the role.
-- That counts even where the role has the right already, as it can lose that before the commit.
CREATE OR REPLACE FUNCTION @name@.newly_listed(reader oid, OUT tables oid[], OUT schemas oid[])
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE command_tag = 'GRANT' AND object_type = 'SCHEMA') THEN
    schemas := ARRAY(SELECT oid FROM pg_namespace WHERE xmax <> '0');
    schemas := @name@.latest('@name@.written_here(NULL, %L)', schemas::text);
  ELSE
    tables := ARRAY(SELECT oid FROM pg_class WHERE xmax <> '0');
    tables := @name@.latest('@name@.written_here(%L, NULL)', tables::text);
    -- A command that grants only columns replaces no row of pg_class. No other pays for this search.
    IF NOT EXISTS (SELECT FROM pg_class WHERE oid = ANY (tables) AND @name@.running(xmax)) THEN
      tables := tables || ARRAY(SELECT DISTINCT attrelid FROM pg_attribute WHERE xmax <> '0');
    END IF;
    tables := @name@.latest('@name@.followed(%L)', tables::text);
  END IF;
  IF tables || schemas <> '{}' THEN
    SELECT array_agg(DISTINCT split_part(entry, ' ', 1)::oid) FILTER (WHERE split_part(entry, ' ', 2) <> '0'),
      array_agg(DISTINCT split_part(entry, ' ', 1)::oid) FILTER (WHERE split_part(entry, ' ', 2) = '0')
    INTO tables, schemas FROM (
      SELECT unnest(@name@.latest('@name@.entries(%s, %L, %L)', reader::text, tables::text, schemas::text)::text[])
      EXCEPT SELECT unnest(@name@.entries(reader, tables, schemas))) added (entry);
  END IF;
END $$;

-- At a REVOKE, notes the tables that the role could read until then, and not just as a member. A GRANT in the
-- same transaction ends no gap of theirs, so a script that revokes and grants everything need describe none.
CREATE OR REPLACE FUNCTION @name@.note_readable(reader oid) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(
    SELECT oid FROM pg_class WHERE relreplident = 'f' AND CASE WHEN xmax <> '0' THEN @name@.stands(xmax)
      AND ARRAY(SELECT @name@.grantees(relacl, reader, 'SELECT')) && ARRAY[0, reader]::oid[]
      AND has_schema_privilege(reader, relnamespace, 'USAGE') END);
BEGIN
  PERFORM @name@.note('readable', @name@.latest('@name@.granted_here(%L)', tables::text)::oid[]) WHERE tables <> '{}';
END $$;

-- By table, the role's rights that rest on catalog rows of this transaction, which no other can change before
-- its commit, each with its grantees. Zero stands for the schema, -1 for the whole table, and any other number
-- for that column.
CREATE OR REPLACE FUNCTION @name@.gained(reader oid, relations oid[]) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN (
    SELECT json_object_agg(c.oid, (
      SELECT coalesce(json_object_agg(place, grantees), '{}') FROM (
        SELECT place, array_agg(grantee::bigint) AS grantees FROM (
          SELECT 0, n.xmin, nspacl
          UNION ALL
          SELECT -1, c.xmin, relacl
          UNION ALL
          SELECT attnum, xmin, attacl FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attacl IS NOT NULL)
          lists (place, writer, acl),
          @name@.grantees(acl, reader, CASE place WHEN 0 THEN 'USAGE' ELSE 'SELECT' END) grantee
        WHERE @name@.mine(writer) GROUP BY place) rights))
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations));
END $$;

-- Logs them as arrivals, with the snapshot that describes them. No lock keeps their DDL or another
-- REVOKE out, so the relay adds what that did not see. Another GRANT may yet make them readable. See Regrants.java.
CREATE OR REPLACE FUNCTION @name@.announce_regrants(relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- Rights are read from caches, which a new lock brings up to the snapshot.
  PERFORM pg_relation_size('pg_seclabel');
  PERFORM @name@.emit('O', @name@.in_utf8(json_build_object(
      'snapshot', pg_current_snapshot()::text, 'tables', @name@.announcement(tables, 'ATTACHED', 32767),
      'gained', @name@.gained(@name@.capture_role(), tables))::text)),
    -- As in announce_group().
    pg_logical_emit_message(true, '@name@', ''::text)
  FROM @name@.alike(ARRAY(SELECT id FROM unnest(@name@.followed(relations)) id WHERE @name@.selected(id))) tables
  WHERE @name@.has_secret();
END $$;

-- A description that finds a right missing closes its table at its commit, so no GRANT may commit in between.
-- Each of the two sides marks its commit by a shared lock, and then waits for the other side's. A GRANT fails if
-- that stays. The other side fails only if it is being prepared, as it otherwise commits first.
CREATE OR REPLACE FUNCTION @name@.order_grants(granting boolean, relations oid[]) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  insists CONSTANT boolean := granting OR concat(current_query()) ~* '\mprepare\M';
  side CONSTANT int := granting::int;
  waits boolean;
BEGIN
  BEGIN
    PERFORM pg_advisory_xact_lock_shared(~@name@.plan_key(side));
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    -- Any user can take an advisory lock.
    NULL;
  END;
  waits := CASE WHEN EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()) THEN insists
                ELSE @name@.latest('@name@.contested(%L)', relations::text) <> '{}' END;
  IF waits THEN
    BEGIN
      PERFORM pg_advisory_xact_lock(~@name@.plan_key(1 - side));
      -- Only a rollback gives the lock up.
      RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
      NULL;
    WHEN lock_not_available OR deadlock_detected THEN
      IF insists THEN
        RAISE object_in_use USING HINT = 'Try again once that has ended.', MESSAGE = format(
          'Tidemark cannot follow this command while a transaction that has %s has yet to commit',
          CASE WHEN granting THEN 'changed a table which Tidemark''s role may not read whole'
               ELSE 'given Tidemark''s role a right' END);
      END IF;
    END;
    -- As in take_turn().
    EXECUTE 'SELECT FROM pg_namespace LIMIT 0';
  END IF;
END $$;

-- A table stays published when the role loses a right on it, so the log has its rows when that comes back.
-- It is described at once for the transaction's own rows, and at the commit in case that is outdated by then.
CREATE OR REPLACE FUNCTION @name@.follow_regrants() RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  tables oid[];
  schemas oid[];
  members oid[];
  listed oid[];
BEGIN
  SELECT * INTO listed, schemas FROM @name@.newly_listed(reader);
  tables := ARRAY(SELECT unnest(listed || @name@.widened(reader)) EXCEPT SELECT unnest(@name@.notes('readable')));
  IF schemas <> '{}' THEN
    members := @name@.latest('@name@.tables_in(%L, %L)', 'pg_namespace', schemas::text);
    tables := tables || members;
    PERFORM @name@.at_commit('announce latecomers', schemas, members) WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
  IF tables <> '{}' THEN
    tables := @name@.latest('@name@.granted_here(@name@.followed(%L))', tables::text);
    PERFORM @name@.latest('@name@.announce_regrants(%L)', tables::text),
      @name@.at_commit('announce regrants', tables, ARRAY(SELECT unnest(listed || members) INTERSECT SELECT unnest(tables)))
    WHERE tables <> '{}';
  END IF;
END $$;

-- Takes in those of these tables that waited for a grant, and that the role may read by now.
CREATE OR REPLACE FUNCTION @name@.adopt_readable(relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(
    SELECT id FROM (SELECT unnest(relations) INTERSECT SELECT unnest(@name@.waiting())) waited (id)
    WHERE @name@.may_read(@name@.capture_role(), id) ORDER BY 1);
BEGIN
  PERFORM @name@.announce_known(tables), @name@.adopt_all(tables, 'granted') WHERE tables <> '{}';
END $$;

-- For the tables that others have put into these schemas since the GRANT on them, which found the "members".
CREATE OR REPLACE FUNCTION @name@.follow_latecomers(schemas oid[], members oid[]) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  late CONSTANT oid[] := ARRAY(
    SELECT id FROM (SELECT unnest(@name@.tables_in('pg_namespace', schemas)) EXCEPT SELECT unnest(members)) added (id)
    WHERE NOT @name@.named_here(id));
BEGIN
  IF late <> '{}' THEN
    PERFORM @name@.announce_regrants(late);
    PERFORM @name@.adopt_readable(late) WHERE NOT current_setting('transaction_read_only')::boolean;
  END IF;
END $$;

-- A partition counts also if this very command has opened a table above it. Any other GRANT on that
-- table must not give back what was revoked from the partition.
CREATE OR REPLACE FUNCTION @name@.adopt_granted() RETURNS void LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  waiting CONSTANT oid[] := @name@.latest('@name@.waiting()');
  above oid[] := ARRAY(SELECT DISTINCT relid FROM unnest(waiting) id, pg_partition_ancestors(id) WHERE relid <> id);
  tables oid[];
BEGIN
  PERFORM @name@.follow_regrants();
  IF waiting = '{}' THEN
    RETURN;
  END IF;
  above := ARRAY(SELECT id FROM unnest(@name@.latest('@name@.opened(%L)', above::text)::oid[]) id
                 WHERE @name@.was_closed(@name@.capture_role(), id));
  tables := ARRAY(
    SELECT unnest(@name@.latest('@name@.opened(%L) || @name@.family(%L)', waiting::text, above::text)::oid[])
    INTERSECT SELECT unnest(waiting) ORDER BY 1);
  PERFORM @name@.announce_known(tables), @name@.adopt_all(tables, 'granted') WHERE tables <> '{}';
END $$;

-- Finds the tables that take a name which the patterns select. Each is announced in that very
-- transaction, and taken in by intake.sql. If it cannot be announced, the log says that some table is
-- unaccounted for, which is a gap. If it cannot even say that, the command fails.

CREATE OR REPLACE FUNCTION @name@.emit_ids(kind text, relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.emit(kind, convert_to(to_json(relations::bigint[])::text, 'UTF8'))
  WHERE relations <> '{}' AND @name@.has_secret();
END $$;

-- Logs these tables with the names that the snapshot shows.
CREATE OR REPLACE FUNCTION @name@.emit_names(kind text, relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  PERFORM @name@.emit(kind, @name@.in_utf8(json_build_object(
    'tables', json_object_agg(c.oid, json_build_object('schema', nspname, 'table', relname)))::text))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations)
  HAVING count(*) > 0 AND @name@.has_secret();
END $$;

-- For tables that the command drops or renames. One that its snapshot shows as selected, yet with the
-- default identity, may never have been announced: EXPLAIN ANALYZE makes a table and fires no trigger.
CREATE OR REPLACE FUNCTION @name@.announce_missed(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  missed CONSTANT oid[] := ARRAY(
    SELECT c.oid  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT (n.nspname ^@ 'tidemark_'
    AND (c.relname IN ('tidemark_state', 'tidemark_upgrade', 'tidemark_objects') OR c.relname ^@ 'tidemark_scratch'))
 AND c.oid = ANY (relations) AND CASE
      WHEN relkind = 'r' AND relpersistence = 'p' AND relreplident = 'd' AND NOT (relispartition OR relrowsecurity)
      THEN @name@.selected(c.oid) END);
BEGIN
  IF missed <> '{}' THEN
    BEGIN
      PERFORM @name@.emit_names('N', missed);
    EXCEPTION WHEN lock_not_available THEN
      -- A command on a table that is not captured is not refused for a secret that is locked.
      NULL;
    END;
  END IF;
END $$;

-- For tables whose arrival is not their first. One that the relay does not know was made in a gap.
CREATE OR REPLACE FUNCTION @name@.announce_known(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit_ids('K', relations);
END $$;

-- Those that hold rows, and are not published. Unless "parents" is null, only the partitions of those.
CREATE OR REPLACE FUNCTION @name@.unpublished(relations oid[], parents oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relkind = 'r' AND (parents IS NULL
      OR EXISTS (SELECT FROM pg_partition_ancestors(oid) WHERE relid = ANY (parents)))
    EXCEPT SELECT unnest(@name@.followed(relations)));
END $$;

-- The relations of these schemas or extensions.
CREATE OR REPLACE FUNCTION @name@.tables_in(catalog regclass, objects oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT objid FROM pg_depend WHERE refclassid = catalog
               AND refobjid = ANY (objects) AND classid = 'pg_class'::regclass);
END $$;

-- Being STABLE, this sees the catalog without what the command did.
CREATE OR REPLACE FUNCTION @name@.follow_arrivals(created oid[], altered oid[], namespaces oid[], extensions oid[])
RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  renamed oid[];
  logged oid[];
  hidden oid[];
  unseen oid[];
  moved oid[];
  attached oid[];
  freed oid[];
BEGIN
  IF extensions IS NOT NULL THEN
    altered := altered || @name@.latest('@name@.tables_in(%L, %L)', 'pg_extension', extensions::text)::oid[];
  END IF;
  IF altered <> '{}' THEN
    SELECT * INTO renamed, logged, hidden, unseen FROM @name@.changes(altered);
    moved := @name@.moved(altered);
  END IF;
  IF namespaces IS NOT NULL THEN
    renamed := renamed || @name@.latest('@name@.tables_in(%L, %L)', 'pg_namespace', namespaces::text)::oid[];
    PERFORM @name@.note('named', renamed), @name@.watch_schema(id, NULL) FROM unnest(namespaces) id;
  ELSIF created || renamed <> '{}' THEN
    PERFORM @name@.latest('@name@.watch_schemas_of(%L)', (created || renamed)::text);
  END IF;
  PERFORM @name@.announce_missed(renamed), @name@.note_renames(renamed) WHERE renamed <> '{}';
  PERFORM @name@.latest('@name@.note_births(%L)', created::text) WHERE created <> '{}';
  IF moved <> '{}' THEN
    attached := @name@.latest('@name@.unpublished(%L, %L)', moved::text, altered::text);
  END IF;
  -- A partition is selected only while no table above it is excluded.
  IF moved || renamed <> '{}' THEN
    PERFORM @name@.latest('@name@.withhold_partitions(%L)', (moved || renamed)::text);
    freed := ARRAY(
      SELECT unnest(@name@.latest('@name@.unpublished(@name@.family(%L) || %L::oid[], NULL)',
                                  renamed::text, moved::text)::oid[])
      EXCEPT SELECT unnest(renamed || attached));
    freed := ARRAY(SELECT id FROM unnest(freed) id WHERE NOT @name@.was_free(id));
  END IF;
  PERFORM @name@.announce_known(array_agg(id)) FROM unnest(logged || renamed || attached || freed) id
  WHERE id = ANY (unseen) OR @name@.selected(id);
  PERFORM @name@.adopt_all(created || logged, 'new') WHERE created || logged <> '{}';
  PERFORM @name@.adopt_all(renamed, 'renamed') WHERE renamed <> '{}';
  PERFORM @name@.adopt_all(attached, 'attached') WHERE attached <> '{}';
  PERFORM @name@.emit_ids('F', freed);
  PERFORM @name@.adopt_all(freed, 'freed') WHERE freed <> '{}';
  -- Row-level security comes just after CREATE TABLE, and shows that the grant was not meant.
  PERFORM @name@.latest('@name@.unpublish_all(%L)', ARRAY[relation]::text) FROM unnest(hidden) relation
  WHERE @name@.latest('@name@.unused(%s)', relation::text)::boolean;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_arrival() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '500ms' AS $$
DECLARE
  created oid[];
  altered oid[];
  namespaces oid[];
  extensions oid[];
  granted boolean;
BEGIN
  IF TG_TAG = 'GRANT' AND @name@.own_command() THEN
    RETURN;
  ELSIF TG_TAG = 'CREATE TRIGGER' THEN
    PERFORM @name@.latest('@name@.note_trigger(%s)', objid::text) FROM pg_event_trigger_ddl_commands()
    WHERE @name@.has_secret();
    RETURN;
  END IF;
  SELECT array_agg(DISTINCT objid) FILTER (WHERE object_type = 'table' AND command_tag !~ '^ALTER'),
    array_agg(DISTINCT objid) FILTER (WHERE object_type = 'table' AND TG_TAG ~ '^ALTER'),
    array_agg(objid) FILTER (WHERE CASE WHEN command_tag = 'ALTER SCHEMA' THEN NOT @name@.keeps_name(objid) END),
    array_agg(objid) FILTER (WHERE command_tag = 'ALTER EXTENSION'),
    bool_or(command_tag = 'GRANT' AND object_type IN ('TABLE', 'SCHEMA'))
  INTO created, altered, namespaces, extensions, granted
  FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp';
  -- Ending a subtransaction is slow after a large command, so none is begun in vain.
  IF @name@.in_bulk() AND granted IS NOT TRUE THEN
    PERFORM @name@.follow_arrivals(created, altered, namespaces, extensions);
  ELSIF granted OR coalesce(created, altered, namespaces, extensions) IS NOT NULL THEN
    BEGIN
      PERFORM @name@.follow_arrivals(created, altered, namespaces, extensions);
      PERFORM @name@.adopt_granted() WHERE granted;
    EXCEPTION WHEN object_in_use THEN
      RAISE;
    WHEN OTHERS THEN
      PERFORM @name@.announce_group('{0}', 'UNKNOWN')
      WHERE coalesce(created, altered, namespaces, extensions) IS NOT NULL;
      -- A warning quotes the command, so with a bad character it could not be sent either.
      IF SQLSTATE NOT IN ('22021', '22P05') THEN
        RAISE WARNING 'Tidemark could not look for new tables in this command (%); run tidemark check', SQLERRM;
      END IF;
    END;
  END IF;
END $$;

-- Whether the command that fired a trigger is one of Tidemark's own. A user's command can pass for one.
CREATE OR REPLACE FUNCTION @name@.own_command() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RETURN stack ~ '@name@[.](adopt|prepare|attempt)[(]';
END $$;

-- The first takes its event trigger with it.
DROP FUNCTION IF EXISTS @name@.on_partition() CASCADE;
DROP FUNCTION IF EXISTS @name@.adopt(regclass), @name@.new_partitions(), @name@.publish_partition(regclass),
  @name@.add_to_spare(regclass), @name@.follow_arrivals(oid[], oid[], oid[]), @name@.tables_in(oid[]),
  @name@.loose_partitions(oid[]), @name@.preparation(regclass), @name@.waiting(oid), @name@.publish_new(regclass),
  @name@.adopt(regclass, text), @name@.take_in(regclass, text);

-- A dump has each table's place in Tidemark's publications. If it is restored beside the triggers, they
-- have published the table by then, and PostgreSQL refuses to add it to the same publication again.
-- So it leaves just before a client's statement which is nothing but that command, as pg_dump writes it.
-- The command puts it back or fails, so no change goes unlogged.
CREATE OR REPLACE FUNCTION @name@.make_room() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  word CONSTANT text := '(?:(?:"[^"]*")+|[^[:space:]".,;*()]+)';
  names CONSTANT text[] := regexp_match(current_query(), format(
    E'^(?:[[:space:]]|--[^\n\r]*\n)*ALTER PUBLICATION (%1$s) ADD TABLE ONLY (%1$s[.]%1$s);?[[:space:]]*$', word));
  publication name;
  relation oid;
BEGIN
  IF names IS NOT NULL AND pg_has_role(session_user, current_user, 'MEMBER') THEN
    publication := (parse_ident(names[1]))[1];
    relation := to_regclass(names[2]);
    IF publication = ANY (@name@.latest('@name@.holders(%L)', relation::text)::name[]) THEN
      PERFORM @name@.note('returning', ARRAY[relation]);
      PERFORM @name@.drop_from(publication, ARRAY[relation::regclass]);
      PERFORM @name@.take_notes('returning');
    ELSIF publication ^@ '@singles@' AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = publication) THEN
      -- It went with the table, and the restore of one schema makes no publication. A node drops it again.
      PERFORM @name@.run(format('CREATE PUBLICATION %I WITH (publish = %L)', publication, ''));
    END IF;
  END IF;
END $$;

-- The table that is leaving only for that moment. Anyone can write the note, so only the administrator's counts.
CREATE OR REPLACE FUNCTION @name@.returning_tables() RETURNS oid[] LANGUAGE sql AS $$
  SELECT CASE WHEN pg_has_role(session_user, current_user, 'MEMBER') THEN @name@.notes('returning') ELSE '{}' END $$;

-- PostgreSQL refuses SET UNLOGGED for a published table, so the table leaves the publication before
-- that command. A trigger is told nothing of a command that has yet to run, which leaves its text.
-- If that is misread, the command is refused after all, or another table of the same user that the
-- text names has a gap and a repair.

-- The others have a search path of their own. This one has only the user's rights.
CREATE OR REPLACE FUNCTION @name@.note_path() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_catalog.set_config('@name@.path', pg_catalog.current_schemas(true)::pg_catalog.text, true);
END $$;

-- The names of the tables that these statements make unlogged, as they are written.
CREATE OR REPLACE FUNCTION @name@.unlogged_names(statements text) RETURNS text[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  word CONSTANT text := '(?:(?:"[^"]*")+|[^ ".,;*()]+)';
BEGIN
  RETURN ARRAY(SELECT hit[1] FROM regexp_matches(regexp_replace(statements, '[[:space:]]', ' ', 'g'), format(
    E'\\mALTER +TABLE +(?:IF +EXISTS +)?(?:ONLY +)?(%1$s(?: *[.] *%1$s)*)(?:[^;]*,)?[ *]*\\mSET +UNLOGGED',
    word), 'gi') hit);
END $$;

-- Those in the client's own text, where comments, strings and the bodies of functions do not count.
-- It may hold thousands of commands, so it is read once. A user who forges the note could as well
-- have sent such a text.
CREATE OR REPLACE FUNCTION @name@.clients_names() RETURNS text[] LANGUAGE plpgsql AS $body$
DECLARE
  inert CONSTANT text :=
    E'--[^\n]*|/[*](?:[^*]|[*]+[^*/])*[*]+/|''[^'']*''|[$][a-z_]*[$](?:[^$]|[$][0-9])*[$][a-z_]*[$]';
  sent CONSTANT text := concat(extract(epoch FROM statement_timestamp()), ' ', octet_length(current_query()));
BEGIN
  IF current_setting('@name@.text_read', true) IS DISTINCT FROM sent THEN
    PERFORM set_config('@name@.text_read', sent, true), set_config('@name@.text_names',
      @name@.unlogged_names(regexp_replace(current_query(), inert, ' ', 'gi'))::text, true);
  END IF;
  RETURN current_setting('@name@.text_names');
END $body$;

-- The user's published tables that have these names.
CREATE OR REPLACE FUNCTION @name@.to_be_unlogged(names text[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  path CONSTANT name[] := current_setting('@name@.path');
BEGIN
  RETURN @name@.followed(ARRAY(
    SELECT named.oid FROM unnest(names) written, parse_ident(written) parts, LATERAL (
      SELECT c.oid, relowner
      FROM unnest(CASE cardinality(parts) WHEN 1 THEN path ELSE ARRAY[parts[cardinality(parts) - 1]::name] END)
        WITH ORDINALITY schemas (nspname, place)
      JOIN pg_namespace n USING (nspname)
      JOIN pg_class c ON relnamespace = n.oid AND relname = parts[cardinality(parts)]::name
      ORDER BY place LIMIT 1) named
    WHERE pg_has_role(session_user, relowner, 'MEMBER')));
END $$;

-- The call stack has a statement that a function runs.
CREATE OR REPLACE FUNCTION @name@.make_way() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stack text;
  relation regclass;
BEGIN
  IF @name@.own_command() THEN
    RETURN;
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF TG_TAG = 'ALTER PUBLICATION' THEN
    PERFORM @name@.make_room() WHERE strpos(stack, E'\n') = 0;
    RETURN;
  END IF;
  PERFORM @name@.fire_before(concat(stack, current_query()));
  IF strpos(lower(concat(stack, current_query()) COLLATE "C"), 'unlogged') = 0 THEN
    RETURN;
  END IF;
  BEGIN
    FOREACH relation IN ARRAY @name@.latest('@name@.to_be_unlogged(%L::text[])',
      (@name@.unlogged_names(stack) || @name@.clients_names())::text)::oid[]
    LOOP
      -- The command would wait for this table too, so the wait has no limit of Tidemark's.
      EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', relation);
      PERFORM @name@.latest('@name@.unpublish_all(%L)', ARRAY[relation::oid]::text);
    END LOOP;
  EXCEPTION WHEN object_in_use OR lock_not_available OR transaction_rollback THEN
    RAISE;
  WHEN OTHERS THEN
    RAISE WARNING 'Tidemark could not tell which table is to be unlogged (%)', SQLERRM;
  END;
END $$;

-- Those of these tables that the caller has now locked, which keeps out all DDL on their columns.
-- It waits for nobody. LOCK needs a grant on the whole table, and a subquery that is not run needs none.
CREATE OR REPLACE FUNCTION @name@.lock_tables(relations oid[]) RETURNS SETOF oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1ms' SET row_security = on AS $$
DECLARE
  relation oid;
  qualified text;
BEGIN
  FOREACH relation IN ARRAY relations LOOP
    BEGIN
      qualified := relation::regclass::text;
      EXECUTE format(CASE WHEN has_table_privilege(relation, 'SELECT')
                          THEN 'LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT'
                          ELSE 'WITH unread AS (SELECT FROM ONLY %s) SELECT' END, qualified);
      IF to_regclass(qualified) = relation THEN
        RETURN NEXT relation;
      END IF;
    EXCEPTION WHEN lock_not_available OR undefined_table OR invalid_schema_name OR syntax_error
                OR insufficient_privilege THEN
      NULL;
    END;
  END LOOP;
END $$;

-- Logs edits of gates, each followed by its table's definition. A table that cannot be locked is left
-- out, and its edit is sent again. Either Tidemark's role or the administrator may be shut out of a
-- schema, so each locks what it can.
CREATE OR REPLACE FUNCTION @name@.edit_gates(edits jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relations CONSTANT oid[] := ARRAY(SELECT (edit ->> 'relation')::oid FROM jsonb_array_elements(edits) edit);
BEGIN
  PERFORM @name@.log_edits(edits, relations, ARRAY(SELECT @name@.lock_tables(relations)));
END $$;

CREATE OR REPLACE FUNCTION @name@.log_edits(edits jsonb, relations oid[], locked oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
BEGIN
  locked := locked || ARRAY(SELECT @name@.lock_tables(ARRAY(SELECT unnest(relations) EXCEPT SELECT unnest(locked))));
  IF locked <> '{}' THEN
    PERFORM @name@.emit('E', convert_to(edits::text, 'UTF8'));
    PERFORM @name@.announce(locked, 'GATE');
  END IF;
END $$;

-- The roles whose rights this one has, through the memberships of at least this age; all if it is null.
CREATE OR REPLACE FUNCTION @name@.roles_of(holder oid, least_age int) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET jit = off SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE own (id) AS (
      SELECT holder
      UNION
      SELECT roleid FROM own JOIN pg_auth_members m ON member = id
      WHERE pg_has_role(holder, roleid, 'USAGE') AND age(m.xmin) < least_age IS NOT TRUE)
    SELECT id FROM own ORDER BY id);
END $$;

-- What the caller's rights depend on, and no event trigger sees. The high half of the hash is of its
-- attributes and memberships, and the low half of which of its roles own anything, for REASSIGN OWNED.
-- The hash is read after the position, so it vouches for every commit below that.
CREATE OR REPLACE FUNCTION @name@.rights(OUT pos bigint, OUT hash bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET jit = off SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  pos := pg_current_wal_insert_lsn() - '0/0';
  SELECT (hashtext(concat(array_agg(id ORDER BY id), pg_has_role('pg_database_owner', 'USAGE'),
      bool_or(rolsuper)))::bigint << 32)
    | (hashtext(concat(array_agg(id ORDER BY id) FILTER (WHERE EXISTS (
      SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = id AND deptype = 'o'
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) OFFSET 0))))::bigint
       & 4294967295)
  INTO hash FROM pg_roles, unnest(@name@.roles_of(oid, NULL)) id WHERE rolname = current_user;
END $$;

-- Whether the role that had this hash, the caller or a former one of Tidemark's, has at most gained rights since.
CREATE OR REPLACE FUNCTION @name@.has_kept_rights(seen bigint) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_roles r,
      LATERAL (SELECT age(xmin) FROM pg_auth_members WHERE member = ANY ((SELECT @name@.roles_of(r.oid, NULL))::oid[])
               UNION SELECT 2147483647) ages (least_age),
      unnest(ARRAY[false, pg_has_role(r.oid, 'pg_database_owner', 'USAGE')]) owner, unnest(ARRAY[false, rolsuper]) super
    WHERE r.oid IN (SELECT grantee FROM pg_proc p, aclexplode(proacl) WHERE p.oid = '@name@.rights'::regproc)
      AND hashtext(concat(@name@.roles_of(r.oid, least_age), owner, super)) = seen >> 32);
END $$;

-- The hash under which a relay last compared the gates with the grants; zero at first.
CREATE SEQUENCE IF NOT EXISTS @name@.rights_seen MINVALUE -9223372036854775808 START 0;

-- Returns it, after setting it unless the argument is null.
CREATE OR REPLACE FUNCTION @name@.note_rights(hash bigint) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(setval('@name@.rights_seen', hash), last_value) FROM @name@.rights_seen $$;

-- What a relay must know to pass over a commit that cannot be decoded. See UndecodedCommits.java.

-- Where a trigger last saw the role lack a right on a published table. Its message may be in such a commit.
CREATE SEQUENCE IF NOT EXISTS @name@.lacked_right MINVALUE 0;

CREATE OR REPLACE FUNCTION @name@.note_lacking_right() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A read-only transaction has noted it before, if it has taken the right.
  PERFORM setval(to_regclass('@name@.lacked_right'), (pg_current_wal_insert_lsn() - '0/0')::bigint)
  WHERE NOT current_setting('transaction_read_only')::boolean;
END $$;

-- The triggers of an earlier release did not note it.
SELECT @name@.note_lacking_right()
WHERE to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.may_have_lost_right') IS NULL;

-- In any transaction that the slot has yet to give. A position beyond the log's end has come with a dump.
CREATE OR REPLACE FUNCTION @name@.may_have_lost_right() RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT last_value BETWEEN restart_lsn - '0/0' AND pg_current_wal_insert_lsn() - '0/0'
  FROM @name@.lacked_right, pg_replication_slots WHERE slot_name = '@name@' $$;

-- The end of the last record that this WAL sender got through. Null unless the administrator may see statistics.
CREATE OR REPLACE FUNCTION @name@.decoded_until(sender int) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT (sent_lsn - '0/0')::bigint FROM pg_stat_replication WHERE pid = sender $$;

-- A command such as ALTER TYPE ... ADD VALUE locks no table, so others may alter a table that uses the
-- type before it commits. It changes no row either, so the tables are described only at the commit.
-- Grants are told then too, as a transaction may add a column first and grant it afterwards.

-- Those that this transaction may have closed to the role.
CREATE OR REPLACE FUNCTION @name@.closed_schemas(reader oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid FROM pg_namespace
               WHERE oid > 0 AND @name@.mine(xmin) AND NOT has_schema_privilege(reader, oid, 'USAGE'));
END $$;

-- The published tables whose grants this transaction may have narrowed. REVOKE does not say.
CREATE OR REPLACE FUNCTION @name@.narrowed() RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  partial CONSTANT oid[] := ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])
      AND NOT has_table_privilege(reader, prrelid, 'SELECT'));
  closed CONSTANT oid[] := @name@.closed_schemas(reader);
BEGIN
  RETURN @name@.touched(partial)
    || ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (partial) AND @name@.mine(xmin))
    || CASE WHEN closed <> '{}' THEN @name@.followed(ARRAY(
      SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ANY (closed)
        AND classid = 'pg_class'::regclass AND @name@.shut_out(reader, objid, refobjid))) END;
END $$;

-- For the tables of a type, a schema or an extension. With no catalog, for the grants.
-- With pg_class, for the new tables of a schema.
-- RESET ALL empties the notes, so they may spare a second look, but never the first.
CREATE OR REPLACE FUNCTION @name@.announce_deferred(catalog oid, id oid) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  tables oid[];
BEGIN
  IF catalog = 'pg_class'::regclass THEN
    PERFORM @name@.follow_schema(id);
  ELSIF catalog <> 0 THEN
    PERFORM @name@.announce(@name@.followed(@name@.dependants(catalog, ARRAY[id], NULL)), 'DEFINITION');
  ELSE
    IF @name@.take_notes('judged') = '{}' THEN
      tables := @name@.followed(@name@.take_notes('ungranted') || @name@.narrowed());
      PERFORM @name@.order_grants(false, tables) WHERE tables <> '{}';
      PERFORM @name@.latest('@name@.announce(%L, %L)', tables::text, 'GRANTS') WHERE tables <> '{}';
    END IF;
    PERFORM @name@.note('judged', '{1}');
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.announce_at_commit(catalog oid, id oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.at_commit('announce', ARRAY[catalog, id]);
END $$;

CREATE OR REPLACE FUNCTION @name@.note_grants(ungranted oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.note('ungranted', ungranted), @name@.note_lacking_right();
  PERFORM @name@.take_notes('judged');
  PERFORM @name@.announce_at_commit(0, 0);
END $$;

-- While a trigger waits for the commit, its table cannot be truncated, so none waits in vain. Once one
-- does, there is no need to look at every table again.
CREATE OR REPLACE FUNCTION @name@.follow_revoke() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit('H', convert_to(hash, 'UTF8'))
  FROM @name@.latest('SELECT @name@.memberships() WHERE @name@.has_secret()') hash WHERE hash IS NOT NULL;
  IF @name@.take_notes('revoked') = '{}' THEN
    IF @name@.latest('@name@.narrowed()') = '{}' THEN
      RETURN;
    END IF;
    -- What the transaction drops or moves, the commit cannot judge.
    PERFORM @name@.emit('U', '') WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
  PERFORM @name@.note('revoked', '{1}'), @name@.note_grants('{}');
END $$;

-- After a revocation, names those of these dropped tables that the role could read whole all along.
CREATE OR REPLACE FUNCTION @name@.vouch_for(dropped oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.notes('revoked') <> '{}' THEN
    PERFORM @name@.emit_ids('V', ARRAY(
      SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, @name@.capture_role() reader
      WHERE c.oid = ANY (dropped) GROUP BY c.oid
      HAVING bool_and(@name@.allows(relacl, reader, 'SELECT') AND @name@.allows(nspacl, reader, 'USAGE')
                      AND NOT @name@.mine(c.xmin) AND NOT @name@.mine(n.xmin))));
  END IF;
END $$;

-- The published tables that a command has affected, in groups that are alike.
CREATE OR REPLACE FUNCTION @name@.groups(
  tag text, catalogs oid[], objects oid[], moved oid[], labels jsonb, claims jsonb) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  RETURN (SELECT json_agg(json_build_object(
      'cause', cause, 'tables', tables, 'publishable', @name@.publishable(tables[1])))
    FROM @name@.affected(tag, catalogs, objects, moved, labels, claims),
      @name@.alike(@name@.followed(relations)) tables);
END $$;

-- Announces them. Like its callers, this is STABLE and so runs under the command's own snapshot,
-- which shows the catalog without what the command did. That tells which columns it has added.
CREATE OR REPLACE FUNCTION @name@.spread(tag text, catalogs oid[], objects oid[])
RETURNS void LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
DECLARE
  labels jsonb;
  claims jsonb;
  moved oid[];
  affected json;
  found record;
BEGIN
  -- A partition answers to the exclusions of its parents' names. ALTER INDEX can rename a table too.
  IF tag IN ('ALTER TABLE', 'ALTER INDEX') THEN
    moved := @name@.under_new_names(objects);
  END IF;
  IF tag = 'ALTER TABLE' THEN
    moved := moved || @name@.moved(objects);
  END IF;
  IF tag = 'ALTER TYPE' THEN
    labels := nullif(current_setting('@name@.own_labels', true), '');
  END IF;
  -- A claim lasts until its transaction can be seen, so claims are read before the catalog.
  IF @name@.latest('@name@.claim_types(%L)', objects::text)::boolean
     OR tag = 'ALTER TYPE' OR objects IS NULL THEN
    claims := @name@.claims();
  END IF;
  -- Not in the loop's cursor: closing one that has taken many locks goes through all of the transaction's.
  affected := @name@.latest('@name@.groups(%L, %L, %L, %L, %L, %L)',
    tag, catalogs::text, objects::text, moved::text, labels::text, claims::text);
  FOR found IN SELECT * FROM json_to_recordset(affected) AS groups (cause text, tables oid[], publishable boolean)
  LOOP
    -- A generated column whose expression was dropped may come into view as if it were new.
    PERFORM @name@.announce_group(array_agg(relation), found.cause, older) FROM (
      SELECT relation, max(older) AS older FROM (
        SELECT unnest(found.tables), 0
        UNION ALL
        SELECT oid, least(relnatts, CASE WHEN found.cause = 'DEFAULT_DROPPED' THEN (
          SELECT min(attnum) - 1 FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> ''
            AND NOT EXISTS (SELECT FROM pg_attrdef e
                            WHERE adrelid = c.oid AND adnum = attnum AND e.xmax = '0')) END)
        FROM pg_class c WHERE oid = ANY (found.tables)) widths (relation, older)
      GROUP BY relation) tables
    GROUP BY older;
    IF NOT found.publishable THEN
      PERFORM @name@.latest('@name@.unpublish_all(%L)', found.tables::text);
    END IF;
  END LOOP;
END $$;

-- One command takes all out of a publication, unless one of them turns out not to be in it.
-- A transaction that has made a partition keeps a publication locked to its end, and these tables'
-- writers are queued behind this one, so it waits only briefly. Tables that go by their primary key
-- can stay until a node takes them out. Others could not be updated, at once or after a DROP INDEX,
-- so their DDL must not commit.
CREATE OR REPLACE FUNCTION @name@.unpublish_all(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET lock_timeout = '500ms' AS $$
DECLARE
  holder name;
  members regclass[];
BEGIN
  FOR holder, members IN
    SELECT publication, array_agg(relation)
    FROM unnest(relations) relation, unnest(@name@.holders(relation)) publication GROUP BY publication ORDER BY publication
  LOOP
    BEGIN
      PERFORM @name@.drop_from(holder, members);
    EXCEPTION WHEN undefined_object THEN
      PERFORM @name@.unpublish(relation) FROM unnest(members) relation;
    END;
  END LOOP;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  IF EXISTS (SELECT FROM pg_class c WHERE oid = ANY (relations) AND NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indimmediate
      AND indisprimary AND c.relreplident = 'd'))
  THEN
    RAISE object_in_use USING HINT = 'Try again.', MESSAGE = format(
      'Tidemark must take %s out of its publication, or its updates would fail, but another transaction is changing that publication',
      relations[1]::regclass);
  END IF;
END $$;

-- For a command that could not be followed, and may have left any table unfit to be published.
-- If that cannot be mended, as when another's event trigger fails, the command must not commit.
CREATE OR REPLACE FUNCTION @name@.unpublish_unfit() RETURNS void
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  unfit CONSTANT oid[] := ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE CASE WHEN prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])
               THEN NOT @name@.publishable(prrelid) END
    GROUP BY prrelid);
BEGIN
  PERFORM @name@.unpublish_all(unfit);
EXCEPTION WHEN object_in_use THEN
  RAISE;
WHEN OTHERS THEN
  RAISE USING ERRCODE = SQLSTATE, MESSAGE = format(
    'Tidemark must take %s out of its publication, or its updates could fail, but that gave an error: %s',
    unfit[1]::regclass, SQLERRM),
    HINT = 'If an event trigger of yours says that, give its function a search_path, and have it allow ALTER PUBLICATION.';
END $$;

-- Announces the tables that left the publication, alone or because they were dropped, and notes
-- those that lost a column or a default. True if there are any of the latter.
CREATE OR REPLACE FUNCTION @name@.follow_drops() RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET enable_sort = off SET jit = off AS $$
DECLARE
  departed oid[];
  shortened oid[];
  undefaulted oid[];
  unconstrained boolean;
BEGIN
  SELECT array_agg(relation) FILTER (WHERE unpublished AND relation IS NOT NULL
                                       AND relation <> ALL ((SELECT @name@.returning_tables())::oid[])),
    array_agg(relation) FILTER (WHERE lost_column),
    array_agg(relation) FILTER (WHERE lost_default AND NOT gone AND relation IS NOT NULL),
    bool_or(lost_constraint AND NOT gone)
  INTO departed, shortened, undefaulted, unconstrained FROM (
    SELECT bool_or(object_type = 'publication relation') AS unpublished,
      bool_or(object_type = 'table') AS gone, bool_or(objsubid > 0) AS lost_column,
      bool_or(object_type = 'default value') AS lost_default,
      bool_or(object_type = 'table constraint') AS lost_constraint,
      coalesce(max(objid) FILTER (WHERE classid = 'pg_class'::regclass),
        CASE WHEN bool_or(object_type <> 'table constraint') THEN (
          SELECT oid FROM pg_class WHERE relname = table_name
            AND relnamespace = to_regnamespace(quote_ident(namespace))) END) AS relation
    FROM (SELECT *, address_names[1]::name AS namespace, address_names[2]::name AS table_name
          FROM pg_event_trigger_dropped_objects()) dropped
    WHERE NOT is_temporary AND (objsubid > 0 OR object_type IN ('table', 'default value', 'table constraint')
      OR object_type = 'publication relation' AND address_args[1] = ANY (('{@publications@}'::name[] || ARRAY(SELECT proname FROM pg_proc WHERE proname > ('@name@' || '$x')::name AND proname < ('@name@' || '$y')::name AND pronamespace = to_regnamespace('@name@')))))
    GROUP BY namespace, table_name) tables;
  PERFORM @name@.announce(departed, 'VALUES'),
    @name@.note('values', shortened), @name@.note('default', undefaulted),
    @name@.note('constraint', CASE WHEN unconstrained THEN '{1}'::oid[] END);
  PERFORM @name@.leave_singles(departed) WHERE departed IS NOT NULL;
  RETURN coalesce(shortened, undefaulted) IS NOT NULL;
END $$;

-- Has every table read again. Nothing need be said in a log that no relay will trust.
CREATE OR REPLACE FUNCTION @name@.distrust_all() RETURNS void LANGUAGE sql STABLE AS $$
  SELECT @name@.announce(ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])), 'UNKNOWN')
  WHERE @name@.guard() IS NOT NULL $$;

-- The command's own snapshot shows the schema as it was, unless another has since replaced that row.
CREATE OR REPLACE FUNCTION @name@.keeps_name(namespace oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_namespace WHERE oid = namespace
    AND to_regnamespace(quote_ident(nspname)) = namespace AND @name@.stands(xmax)) $$;

-- For the event "commit" of deferred.sql, the tag has the arguments of announce_deferred().
CREATE OR REPLACE FUNCTION @name@.handle(event text, tag text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  CASE event
  WHEN 'ddl_command_start' THEN
    PERFORM @name@.note_first_oid() WHERE CASE WHEN @name@.in_bulk() THEN @name@.first_oid() IS NULL ELSE true END;
    PERFORM set_config('@name@.own_labels', @name@.latest('@name@.own_labels()'), true)
    WHERE tag = 'ALTER TYPE';
  WHEN 'sql_drop' THEN
    PERFORM @name@.announce_missed(array_agg(objid)), @name@.vouch_for(array_agg(objid))
    FROM pg_event_trigger_dropped_objects()
    WHERE object_type = 'table' AND NOT is_temporary HAVING count(*) > 0;
    -- ALTER TABLE fires one more trigger, which takes the notes.
    IF @name@.latest('@name@.follow_drops()')::boolean AND tag <> 'ALTER TABLE' THEN
      PERFORM @name@.spread(tag, NULL::oid[], NULL::oid[]);
    END IF;
  WHEN 'commit' THEN
    PERFORM @name@.latest('@name@.announce_deferred(%s)', tag);
  ELSE
    -- These revoke without saying so. A schema that keeps its name has another owner.
    IF tag = 'DROP OWNED' OR tag = 'ALTER SCHEMA'
       AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE @name@.keeps_name(objid)) THEN
      PERFORM @name@.watch_closed_schemas(), @name@.follow_revoke();
      RETURN;
    END IF;
    IF tag = 'REVOKE' THEN
      IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('TABLE', 'SCHEMA')) THEN
        PERFORM @name@.watch_closed_schemas(), @name@.follow_revoke();
        PERFORM @name@.note_readable(@name@.capture_role()) WHERE @name@.notes('revoked') <> '{}';
      END IF;
      RETURN;
    END IF;
    PERFORM @name@.spread(tag, coalesce(array_agg(classid), '{}'), coalesce(array_agg(objid), '{}'))
    FROM pg_event_trigger_ddl_commands()
    WHERE classid IN ('pg_class'::regclass, 'pg_type'::regclass, 'pg_extension'::regclass)
      OR classid = 'pg_namespace'::regclass AND NOT @name@.keeps_name(objid);
  END CASE;
END $$;

-- A command that can be neither followed nor announced as unknown must not commit.
CREATE OR REPLACE FUNCTION @name@.follow(event text, tag text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.handle(event, tag);
EXCEPTION WHEN object_in_use OR transaction_rollback OR insufficient_resources THEN
  -- These pass, and the command can be tried again.
  RAISE;
WHEN lock_not_available THEN
  RAISE lock_not_available USING HINT = 'Try again.', MESSAGE =
    'Tidemark must log this command, but another transaction has locked what it needs for that',
    DETAIL = 'A job that refreshes all materialized views should leave out the schema @name@.';
WHEN OTHERS THEN
  PERFORM @name@.latest('@name@.distrust_all()');
  PERFORM @name@.latest('@name@.unpublish_unfit()');
  RAISE WARNING 'Tidemark could not follow this command (%), and will read its tables again', SQLERRM;
END $$;

-- Runs inside the application's DDL, behind which writers may be queued.
CREATE OR REPLACE FUNCTION @name@.on_ddl() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '500ms' AS $$
BEGIN
  IF @name@.in_bulk() THEN
    PERFORM @name@.handle(TG_EVENT, TG_TAG);
  ELSE
    PERFORM @name@.follow(TG_EVENT, TG_TAG);
  END IF;
END $$;

-- Only now, as dropping fires the trigger, and those of earlier releases call these functions.
DROP FUNCTION IF EXISTS @name@.spread(oid, oid, boolean), @name@.spread(oid[], oid[], boolean[]),
  @name@.spread(text, oid[], oid[], boolean[]), @name@.affected(text, oid[], oid[], boolean[]),
  @name@.note(text, int, text), @name@.touched(oid, boolean), @name@.dependants(oid, oid[]),
  @name@.locked_tables(), @name@.announce_alike(oid[], text), @name@.grant_like(regclass, oid),
  @name@.groups(text, oid[], oid[], jsonb, jsonb), @name@.affected(text, oid[], oid[], jsonb, jsonb),
  @name@.announce_lost_grants(oid[], int[]), @name@.follow_moves(oid[]), @name@.announce_grants(oid[]),
  @name@.subtransaction(), @name@.give_way(oid[]);
DROP TABLE IF EXISTS @name@.tidemark_scratch;

-- Runs tasks just before the application's transaction commits, by a deferred trigger on this table.
--
-- The transaction may be read-only by then, so that a task can log messages but write no receipts. So it
-- has a random "pass", which no user sees, and whose hash is logged with a receipt beforehand.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_types (
  task text, ids oid[], some_ids oid[], round text, pass bytea) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.carry_out(task text, ids oid[], some_ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- A transaction that has turned read-only could act on nothing that it found.
  writable CONSTANT boolean := NOT current_setting('transaction_read_only')::boolean;
BEGIN
  -- One that shuts writers out goes to the back of the queue, behind the application's own deferred checks.
  IF task ^@ 'last ' THEN
    task := substr(task, 6);
    IF writable THEN
      PERFORM @name@.at_commit(task, ids, some_ids);
      RETURN;
    END IF;
  END IF;
  CASE task
  WHEN 'announce', 'watch' THEN
    PERFORM @name@.follow('commit', array_to_string(ids, ', ')) WHERE writable OR task = 'announce';
  WHEN 'announce regrants', 'announce latecomers' THEN
    BEGIN
      IF task = 'announce regrants' THEN
        PERFORM @name@.order_grants(true, some_ids) WHERE some_ids <> '{}';
        PERFORM @name@.latest('@name@.announce_regrants(%L)', ids::text);
      ELSE
        PERFORM @name@.take_turn(id, true) FROM unnest(ids) id;
        PERFORM @name@.latest('@name@.follow_latecomers(%L, %L)', ids::text, some_ids::text);
      END IF;
    EXCEPTION WHEN lock_not_available OR read_only_sql_transaction THEN
      -- It only brings what the GRANT has logged up to date, and must not fail the commit.
      NULL;
    END;
  WHEN 'retry' THEN
    PERFORM @name@.retry(ids, some_ids) WHERE writable;
  WHEN 'lock' THEN
    PERFORM @name@.await_writers(ids, some_ids);
  WHEN 'weigh' THEN
    PERFORM @name@.weigh(ids);
  WHEN 'withdraw' THEN
    PERFORM @name@.latest('@name@.withdraw_partitions(%L)', ids::text);
  END CASE;
END $$;

-- Whether the task may log messages in a transaction that has turned read-only.
CREATE OR REPLACE FUNCTION @name@.needs_pass(task text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT task ~ 'announce|weigh|withdraw' $$;

-- A trigger fires for a row that has been deleted since.
CREATE OR REPLACE FUNCTION @name@.enqueue(task text, ids oid[], some_ids oid[]) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  place tid;
  ticket bytea;
BEGIN
  INSERT INTO @name@.tidemark_scratch_types
  VALUES (task, ids, some_ids, concat(current_setting('@name@.round', true)), sha256(uuid_send(gen_random_uuid())))
  RETURNING ctid, sha256(pass) INTO place, ticket;
  DELETE FROM @name@.tidemark_scratch_types WHERE ctid = place;
  IF @name@.needs_pass(task) THEN
    PERFORM @name@.emit('T', ticket) WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.at_commit(task text, ids oid[], some_ids oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_read_only')::boolean THEN
    PERFORM @name@.carry_out(task, ids, some_ids);
  ELSIF to_regclass('@name@.tidemark_scratch_types') IS NOT NULL THEN
    IF @name@.notes('hurry') = '{}' THEN
      SET CONSTRAINTS @name@.on_commit DEFERRED;
    END IF;
    PERFORM @name@.enqueue(task, ids, some_ids);
  ELSIF task NOT IN ('announce', 'watch') THEN
    PERFORM @name@.carry_out(task, ids, some_ids);
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  -- Nothing may be deferred from a function that a materialized view or an index calls.
  PERFORM @name@.carry_out(task, ids, some_ids);
END $$;

-- Whether SET CONSTRAINTS has fired the trigger, and not the commit. A probe then fires it at once too.
-- The first task that finds this defers the trigger again, so it tells the others by starting a new round.
CREATE OR REPLACE FUNCTION @name@.fired_early(round text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF @name@.notes('hurry') <> '{}' OR current_setting('transaction_read_only')::boolean THEN
    RETURN false;
  END IF;
  IF round = concat(current_setting('@name@.round', true)) THEN
    PERFORM @name@.take_notes('probed'), @name@.enqueue('probe', NULL, NULL);
    IF @name@.take_notes('probed') = '{}' THEN
      RETURN false;
    END IF;
    PERFORM set_config('@name@.round', gen_random_uuid()::text, true);
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
DECLARE
  shown text;
BEGIN
  IF NEW.task = 'probe' THEN
    PERFORM @name@.note('probed', '{1}');
  ELSIF @name@.fired_early(NEW.round) THEN
    PERFORM @name@.at_commit(NEW.task, NEW.ids, NEW.some_ids);
  ELSE
    -- Not by PERFORM, whose plan would hold the pass. Any user can have plans printed.
    IF current_setting('transaction_read_only')::boolean THEN
      shown := set_config('@name@.pass', encode(NEW.pass, 'hex'), true);
    END IF;
    PERFORM @name@.log_copy(decode('01', 'hex') || 'Y') WHERE shown IS NOT NULL AND @name@.needs_pass(NEW.task);
    PERFORM @name@.carry_out(NEW.task, NEW.ids, NEW.some_ids);
    PERFORM @name@.log_copy(decode('01', 'hex') || 'Z') WHERE shown IS NOT NULL AND @name@.needs_pass(NEW.task);
    PERFORM set_config('@name@.pass', '', true);
  END IF;
  -- Without this, the copies of the transaction's messages do not count as complete.
  PERFORM @name@.copy_message(pg_current_wal_insert_lsn(), decode('01', 'hex') || 'Z')
  WHERE @name@.needs_pass(NEW.task) AND NOT current_setting('transaction_read_only')::boolean;
  RETURN NULL;
END $$;

-- A table cannot be altered while its trigger waits, so a loop over all tables has it fire now.
CREATE OR REPLACE FUNCTION @name@.fire_before(command text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF strpos(command, 'tidemark_scratch_types') > 0
     AND EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc) THEN
    PERFORM @name@.note('hurry', '{1}');
    SET CONSTRAINTS @name@.on_commit IMMEDIATE;
    PERFORM @name@.take_notes('hurry');
  END IF;
END $$;

DO $$
BEGIN
  -- Earlier releases had other columns.
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@name@.tidemark_scratch_types'::regclass AND attname = 'pass') THEN
    ALTER TABLE @name@.tidemark_scratch_types DROP IF EXISTS catalog, DROP IF EXISTS id, ADD IF NOT EXISTS task text,
      ADD IF NOT EXISTS ids oid[], ADD IF NOT EXISTS some_ids oid[], ADD IF NOT EXISTS round text, ADD pass bytea;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc) THEN
    CREATE CONSTRAINT TRIGGER on_commit AFTER INSERT ON @name@.tidemark_scratch_types
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION @name@.on_commit();
  END IF;
  IF EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc AND tgenabled <> 'A') THEN
    ALTER TABLE @name@.tidemark_scratch_types ENABLE ALWAYS TRIGGER on_commit;
  END IF;
END $$;

-- pg_upgrade to 18 restores Tidemark's publications without their generated columns, and PostgreSQL
-- then refuses updates of the tables that have one. No node need be running, and event triggers are
-- restored after all other DDL. But the statistics of indexes are restored later still, and a
-- restored value is checked against its domain. So this domain's check mends the publications before
-- the new server has had a client. ANALYZE runs it too, as does the restore of a plain dump.
CREATE OR REPLACE FUNCTION @name@.mend_after_upgrade() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  step text;
BEGIN
  FOR step IN
    SELECT unnest('{publish_generated_columns, protect_writes}'::text[]) FROM pg_publication p
    WHERE pubname = '@name@' AND to_jsonb(p) ->> 'pubgencols' <> 's'
  LOOP
    BEGIN
      EXECUTE format('SELECT @name@.%I()', step);
    EXCEPTION WHEN OTHERS THEN
      -- The upgrade must go through. A node does the same when it connects.
      RAISE WARNING 'Tidemark could not run %() (%)', step, SQLERRM;
    END;
  END LOOP;
  RETURN true;
END $$;

-- An index has statistics only for an expression, and they keep a value only if several rows have it.
DO $$
BEGIN
  IF to_regtype('@name@.mended') IS NULL THEN
    CREATE DOMAIN @name@.mended AS int CHECK (@name@.mend_after_upgrade());
  END IF;
  IF to_regclass('@name@.tidemark_upgrade') IS NULL THEN
    CREATE MATERIALIZED VIEW @name@.tidemark_upgrade AS SELECT unnest('{1, 1}'::int[]) AS one;
    CREATE INDEX ON @name@.tidemark_upgrade ((one::@name@.mended));
  END IF;
END $$;
ANALYZE @name@.tidemark_upgrade;

-- Makes the event_triggers(). What is in order is left untouched.
DO $$
DECLARE
  missing text;
BEGIN
  SELECT string_agg(format(
    E'DROP EVENT TRIGGER IF EXISTS %I;\nCREATE EVENT TRIGGER %1$I ON %s%s EXECUTE FUNCTION @name@.%I();\n'
      || 'ALTER EVENT TRIGGER %1$I ENABLE ALWAYS;',
    name, event, ' WHEN TAG IN (''' || replace(tags, ', ', ''', ''') || ''')', handler), E'\n')
  INTO missing FROM @name@.event_triggers()
  WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name AND evtenabled = 'A'
                    AND evtfoid = to_regproc('@name@.' || handler)
                    AND evttags IS NOT DISTINCT FROM string_to_array(tags, ', '));
  -- Earlier releases had this one.
  IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_rewrite') THEN
    missing := concat_ws(E'\n', missing, 'DROP EVENT TRIGGER @name@_rewrite;');
  END IF;
  IF missing IS NOT NULL THEN
    -- A superuser may have to run it later. As one statement, it lets no DDL go unseen.
    CALL @name@.attempt(concat_ws(E'\n', 'DO $triggers$ DECLARE',
      'intact CONSTANT boolean := @name@.accepted_guard() = (@name@.guarded_parts()).hash;', 'BEGIN', missing,
      'PERFORM @name@.accept_guard(@name@.guard()) WHERE intact;', 'END $triggers$;'));
  END IF;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regproc('@name@.on_drop_owned')) THEN
    DROP FUNCTION IF EXISTS @name@.on_drop_owned();
  END IF;
END $$;

-- Stamps, by which a standby shows how far it has followed which primary. Sequences suit this: they
-- are replicated, take no row lock, leave no dead rows, and are in no publication of tables.
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_boot;
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_pos;
GRANT SELECT, UPDATE ON SEQUENCE @name@.stamp_boot, @name@.stamp_pos TO @role@;

-- A standby's pg_current_snapshot() lists no running transactions. This works them out, and gives
-- the snapshot in the same form with them, or null if it cannot be sure.
--
-- Two settings carry what is known from call to call: every transaction below @name@.asked_below
-- has ended, except those in @name@.unended. The others are asked about now, which is after the
-- snapshot was taken. One that is in progress now was in progress then, and one that aborted left no
-- rows. But one that has committed may have done so on either side of the snapshot, unless it is
-- the very one that set the snapshot's upper end.
CREATE OR REPLACE FUNCTION @name@.probe() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  taken pg_snapshot := pg_current_snapshot();
  low bigint := pg_snapshot_xmin(taken)::text;
  top bigint := pg_snapshot_xmax(taken)::text;
  asked_below bigint := current_setting('@name@.asked_below');
  unended bigint[] := current_setting('@name@.unended');
  running bigint[] := '{}';
  sure boolean := true;
  id bigint;
  status text;
BEGIN
  IF top < asked_below OR NOT pg_is_in_recovery() THEN
    RETURN NULL;
  END IF;
  WHILE asked_below < top LOOP
    unended := unended || asked_below;
    asked_below := asked_below + 1;
  END LOOP;
  FOREACH id IN ARRAY unended LOOP
    CONTINUE WHEN id < low;
    status := pg_xact_status(id::text::xid8);
    IF status = 'in progress' THEN
      running := running || id;
    ELSIF id <> top - 1 AND status IS DISTINCT FROM 'aborted' THEN
      sure := false;
    END IF;
  END LOOP;
  status := set_config('@name@.asked_below', top::text, false);
  status := set_config('@name@.unended', running::text, false);
  RETURN CASE WHEN sure THEN low || ':' || top || ':' || array_to_string(running, ',') END;
END $$;

-- A large table with no primary key is copied page by page, so the relay must know on which pages each
-- change was made. The extension pg_walinspect tells that, from PostgreSQL 15 on.

-- The function that describes one record of the log; null unless the extension is there and may be used.
CREATE OR REPLACE FUNCTION @name@.record_inspector() RETURNS regproc
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT p.oid::regproc FROM pg_extension e
  JOIN pg_depend ON refclassid = 'pg_extension'::regclass AND refobjid = e.oid AND classid = 'pg_proc'::regclass
  JOIN pg_proc p ON p.oid = objid
  WHERE extname = 'pg_walinspect' AND proname = 'pg_get_wal_record_info'
    AND has_schema_privilege(pronamespace, 'USAGE') AND has_function_privilege(p.oid, 'EXECUTE') $$;

-- The blocks of the records at these positions, and nothing of their contents. A failure gives no rows,
-- which costs the tables that are being copied by page a repair, and stops no others.
CREATE OR REPLACE FUNCTION @name@.changed_blocks(positions bigint[]) RETURNS TABLE (pos bigint, blocks text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN QUERY EXECUTE format(
    'SELECT one, block_ref FROM unnest($1) one, %s(pg_lsn(one)) WHERE start_lsn = pg_lsn(one)',
    @name@.record_inspector()) USING positions;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Tidemark cannot look up the pages of changes: %', SQLERRM;
END $$;

-- Makes the extension, if it is missing and the administrator may.
CREATE OR REPLACE FUNCTION @name@.tells_pages(relation oid) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class JOIN pg_am a ON a.oid = relam
                 WHERE pg_class.oid = relation AND amhandler = 'heap_tableam_handler'::regproc) THEN
    RETURN false;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_walinspect') THEN
    PERFORM @name@.run('CREATE EXTENSION pg_walinspect SCHEMA pg_catalog');
  END IF;
  RETURN @name@.record_inspector() IS NOT NULL;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $$;

REVOKE ALL ON ALL ROUTINES IN SCHEMA @name@ FROM PUBLIC;
-- Default privileges may have opened the new schema to others. A former role keeps its rights while
-- it has the slot, as its nodes are still at work. It can read the marks in the log in any case.
DO $$
DECLARE
  other text;
BEGIN
  FOR other IN
    SELECT CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_namespace, aclexplode(nspacl || (
      SELECT relacl FROM pg_class WHERE oid = '@name@.tidemark_state'::regclass))
    WHERE nspname = '@name@' AND grantee <> nspowner AND NOT EXISTS (
      SELECT FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
      WHERE slot_name = '@name@' AND usesysid = grantee)
  LOOP
    EXECUTE format('REVOKE ALL ON @name@.tidemark_state FROM %s', other);
    EXECUTE format('REVOKE ALL ON SCHEMA @name@ FROM %s', other);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA @name@ TO @role@;
GRANT SELECT ON @name@.tidemark_state TO @role@;
GRANT EXECUTE ON FUNCTION @name@.version, @name@.guard, @name@.has_secret, @name@.accepted_guard,
  @name@.accept_guard, @name@.mark, @name@.probe, @name@.log_restart_point, @name@.describe, @name@.bytewise,
  @name@.describe_since, @name@.describe_all, @name@.initial, @name@.parts, @name@.unsettled, @name@.mine, @name@.running, @name@.ahead,
  @name@.note_slot, @name@.pad_log, @name@.relayed, @name@.relayed_here, @name@.catalog_reach, @name@.seq_base, @name@.request, @name@.edit_gates,
  @name@.attachments, @name@.rights, @name@.note_rights, @name@.receipts, @name@.prepare_receipts,
  @name@.keyless_until, @name@.known_floor, @name@.touch_catalog, @name@.set_floor, @name@.adopt_slot, @name@.has_saved_snapshot,
  @name@.capture_role, @name@.note_capture_role, @name@.odd_money, @name@.shut_out,
  @name@.published, @name@.publish, @name@.publish_together, @name@.clash, @name@.publish_generated_columns, @name@.fill_reserve,
  @name@.precedes_slot, @name@.singles, @name@.groups_of_singles, @name@.empty_singles, @name@.tables_to_refit, @name@.refit_single, @name@.drop_single,
  @name@.clearance, @name@.confirm_clearance, @name@.keep_code_out, @name@.plan_key, @name@.event_triggers,
  @name@.record_inspector, @name@.changed_blocks, @name@.tells_pages,
  @name@.lock_tables, @name@.contested, @name@.log_edits, @name@.created_here, @name@.guarded_parts,
  @name@.may_have_lost_right, @name@.decoded_until, @name@.message_copies, @name@.trim_copies,
  @name@.roles_of, @name@.has_kept_rights, @name@.protect_writes, @name@.select_tables, @name@.spares_readable TO @role@;

SELECT @name@.prepare_receipts();
SELECT @name@.accept_guard(hash) FROM @name@.guarded_parts() WHERE current_setting('@name@.guarded') = 'yes';
COMMIT;

-- If that has failed and the client goes on, the calls below could reach another user's functions.
DO $$ BEGIN
  PERFORM pg_terminate_backend(pg_backend_pid()) WHERE NOT EXISTS (
    SELECT FROM pg_namespace WHERE nspname = '@name@' AND pg_has_role(nspowner, current_user, 'USAGE'));
END $$;

-- A running relay may hold an older secret or guard.
CALL @name@.attempt($$SELECT pg_catalog.pg_terminate_backend(active_pid)
  FROM pg_catalog.pg_replication_slots WHERE slot_name = '@name@' AND database = pg_catalog.current_database();$$);
SELECT @name@.protect_writes();
