BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL client_min_messages = warning;
SELECT pg_advisory_xact_lock(hashtext('@name@'));
SET LOCAL lock_timeout = '500ms';
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_roles
             WHERE NOT rolsuper AND rolname <> current_user
               AND oid IN (SELECT nspowner FROM pg_namespace WHERE nspname = '@name@' UNION ALL
                           SELECT pubowner FROM pg_publication
                           WHERE pubname = ANY ('{@publications@}'))) THEN
    RAISE 'the schema or publication @name@ belongs to another user; drop it first';
  END IF;
END $$;
CREATE SCHEMA IF NOT EXISTS @name@;
CREATE OR REPLACE PROCEDURE @name@.attempt(statements text) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE statements;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING E'% may not do this step, so have a superuser run it:\n%', current_user, statements;
END $$;
DO $$
DECLARE
  kind text := (SELECT relkind FROM pg_class WHERE oid = to_regclass('@name@.tidemark_state'));
  accepted text;
BEGIN
  IF to_regprocedure('@name@.version()') IS NOT NULL THEN
    IF @name@.version() > 6 THEN
      RAISE 'a newer release of Tidemark set this database up; print the script with that release';
    END IF;
  END IF;
  IF kind = 'r' THEN
    LOCK @name@.tidemark_state;
    SELECT guard, set_config('@name@.former', encode(secret, 'hex'), true) INTO accepted
    FROM @name@.tidemark_state;
    DROP TABLE @name@.tidemark_state;
  ELSIF kind = 'm' THEN
    accepted := @name@.accepted_guard();
  END IF;
  PERFORM set_config('@name@.guarded', '', true);
  IF accepted IS NOT NULL AND to_regprocedure('@name@.guard()') IS NOT NULL THEN
    PERFORM set_config('@name@.guarded', 'yes', true) WHERE accepted = @name@.guard();
  END IF;
END $$;
CREATE OR REPLACE FUNCTION @name@.version() RETURNS int LANGUAGE sql AS 'SELECT 6';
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
CREATE SEQUENCE IF NOT EXISTS @name@.spare_guard MINVALUE 0;
DO $$
BEGIN
  IF NOT @name@.has_secret() THEN
    REFRESH MATERIALIZED VIEW @name@.tidemark_state;
    COMMENT ON MATERIALIZED VIEW @name@.tidemark_state IS NULL;
    PERFORM setval('@name@.spare_guard', 0);
  END IF;
END $$;
CREATE OR REPLACE FUNCTION @name@.emit(kind text, payload bytea) RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  body bytea := '\x01'::bytea || convert_to(kind, 'UTF8') || payload;
  logged pg_lsn;
BEGIN
  logged := pg_logical_emit_message(true, '@name@',
    sha256((SELECT secret FROM @name@.tidemark_state)
           || int8send(pg_current_xact_id()::text::bigint) || sha256(body)) || body);
  IF kind NOT IN ('M', 'G') AND to_regproc('@name@.add_receipt') IS NOT NULL THEN
    PERFORM @name@.add_receipt((logged - '0/0')::bigint);
  END IF;
  RETURN logged;
END $$;
CREATE OR REPLACE FUNCTION @name@.publications() RETURNS bigint[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid::bigint FROM pg_publication WHERE pubname = ANY ('{@publications@}'));
END $$;
CREATE OR REPLACE FUNCTION @name@.guard() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT hashtextextended(string_agg(oid || '/' || xmin::text, ' ' ORDER BY oid), 0)
                 & x'7fffffffffffffff'::bigint | 1 FROM (
    SELECT oid, xmin FROM pg_event_trigger
    WHERE evtfoid = to_regproc('@name@.on_ddl') AND evtenabled = 'A'
    UNION ALL
    SELECT ours.* FROM (SELECT 's'::"char") older (pubgencols), LATERAL (
      SELECT oid, xmin FROM pg_publication
      WHERE pubname = ANY ('{@publications@}')
        AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubgencols = 's') ours) parts
    HAVING count(*) = 4 + 32 AND @name@.has_secret());
END $$;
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
    EXECUTE format('COMMENT ON MATERIALIZED VIEW @name@.tidemark_state IS %L', seen);
    PERFORM setval('@name@.spare_guard', 0);
  END IF;
EXCEPTION WHEN OTHERS THEN
  IF seen IS NULL OR current_setting('@name@.guarded', true) = 'yes' THEN
    RAISE;
  END IF;
  PERFORM setval('@name@.spare_guard', seen::bigint);
END $$;
CREATE OR REPLACE FUNCTION @name@.log_restart_point() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF has_function_privilege(to_regprocedure('pg_log_standby_snapshot()'), 'EXECUTE') THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;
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
CREATE SEQUENCE IF NOT EXISTS @name@.slot_seen MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS @name@.slot_replaced MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS @name@.slot_home MINVALUE 0;
CREATE OR REPLACE FUNCTION @name@.home() RETURNS bigint
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT hashtextextended(concat_ws(':', system_identifier, oid, '@name@.slot_home'::regclass::oid), 0)
                 & x'7fffffffffffffff'::bigint
          FROM pg_control_system(), pg_database WHERE datname = current_database());
END $$;
SELECT setval('@name@.slot_seen', (confirmed_flush_lsn - '0/0')::bigint), setval('@name@.slot_home', @name@.home())
FROM pg_replication_slots
WHERE slot_name = '@name@' AND database = current_database() AND confirmed_flush_lsn IS NOT NULL
  AND to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.note_slot') IS NULL;
CREATE OR REPLACE FUNCTION @name@.slot_confirmed() RETURNS bigint
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT confirmed_flush_lsn - '0/0' + 1 FROM pg_replication_slots
          WHERE slot_name = '@name@' AND database = current_database()
            AND (confirmed_flush_lsn - '0/0') % 2 = 1);
END $$;
CREATE OR REPLACE FUNCTION @name@.note_slot(replacing boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  confirmed bigint := @name@.slot_confirmed();
BEGIN
  IF confirmed IS NULL OR (NOT replacing AND confirmed = (SELECT last_value FROM @name@.slot_seen)) THEN
    RETURN;
  END IF;
  IF (SELECT last_value FROM @name@.slot_home) = @name@.home() THEN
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
CREATE OR REPLACE FUNCTION @name@.relayed_here() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN last_value = @name@.home() THEN at_least ELSE 0 END
  FROM @name@.slot_home, @name@.relayed() $$;
CREATE SEQUENCE IF NOT EXISTS @name@.slot_floor MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS @name@.slot_floor_home MINVALUE 0;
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
SELECT @name@.keep_floor((confirmed_flush_lsn - '0/0')::bigint) FROM pg_replication_slots
WHERE slot_name = '@name@' AND database = current_database() AND confirmed_flush_lsn IS NOT NULL
  AND to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.known_floor') IS NULL;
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
CREATE SEQUENCE IF NOT EXISTS @name@.keyless_pos MINVALUE 0;
SELECT setval('@name@.keyless_pos', 1)
WHERE to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.keyless_until') IS NULL;
CREATE OR REPLACE FUNCTION @name@.keyless_until() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE last_value WHEN 1 THEN setval('@name@.keyless_pos', (pg_current_wal_insert_lsn() - '0/0')::bigint)
         ELSE last_value END
  FROM @name@.keyless_pos $$;
CREATE OR REPLACE FUNCTION @name@.touch_catalog() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM lo_unlink(lo_create(0));
END $$;
CREATE OR REPLACE FUNCTION @name@.set_floor(slot_pos bigint) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  reached bigint;
BEGIN
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  reached := pg_current_wal_insert_lsn() - '0/0';
  IF @name@.known_floor() IS NULL THEN
    PERFORM @name@.keep_floor(reached), setval('@name@.keyless_pos', 0) FROM pg_replication_slots
    WHERE slot_name = '@name@' AND database = current_database() AND confirmed_flush_lsn - '0/0' = slot_pos;
  END IF;
  RETURN @name@.known_floor();
END $$;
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
CREATE OR REPLACE FUNCTION @name@.adopt_slot() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  slot record;
BEGIN
  IF (SELECT last_value FROM @name@.slot_timeline) = @name@.timeline() THEN
    RETURN true;
  END IF;
  SELECT * INTO slot FROM pg_replication_slots WHERE slot_name = '@name@' AND database = current_database();
  IF @name@.has_saved_snapshot((slot.restart_lsn - '0/0')::bigint) THEN
    PERFORM @name@.keep_floor(coalesce(@name@.known_floor(), (slot.confirmed_flush_lsn - '0/0')::bigint));
  ELSIF slot.slot_name IS NULL THEN
    PERFORM setval('@name@.slot_timeline', @name@.timeline());
  ELSE
    RETURN false;
  END IF;
  RETURN true;
END $$;
CREATE SEQUENCE IF NOT EXISTS @name@.catalog_seen MINVALUE 0;
CREATE OR REPLACE FUNCTION @name@.catalog_reach(reached bigint) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN last_value < reached THEN setval('@name@.catalog_seen', reached) ELSE last_value END
  FROM @name@.catalog_seen $$;
CREATE SEQUENCE IF NOT EXISTS @name@.base_seen MINVALUE 0;
CREATE OR REPLACE FUNCTION @name@.seq_base(chosen bigint) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN last_value < chosen THEN setval('@name@.base_seen', chosen) ELSE last_value END
  FROM @name@.base_seen $$;
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_requests (scope bytea, pos bigint, marks bytea[])
WITH (vacuum_truncate = false);
CREATE OR REPLACE VIEW @name@.tidemark_turn AS SELECT true AS taken;
CREATE OR REPLACE FUNCTION @name@.request(wanted bytea[], passed bigint DEFAULT 0) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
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
CREATE SEQUENCE IF NOT EXISTS @name@.ledger_id MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS @name@.ledger_serial;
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
CREATE OR REPLACE FUNCTION @name@.add_to_ledger(pos bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ledger CONSTANT record := @name@.open_ledger();
  later bigint;
BEGIN
  IF ledger.file IS NOT NULL THEN
    later := nextval('@name@.ledger_serial') - ledger.serial;
    IF later BETWEEN 1 AND 10000000 THEN
      PERFORM lo_lseek64(ledger.file, (ledger.length / 2048 + later) * 2048, 0);
      PERFORM lowrite(ledger.file, int8send(pos));
    END IF;
    PERFORM lo_close(ledger.file);
  END IF;
END $$;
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
      RETURN QUERY SELECT pos FROM generate_series(0, length(bytes) - 8, 2048) place,
        @name@.number_at(bytes, place) pos WHERE pos <> 0;
    END LOOP;
  END IF;
  PERFORM lo_close(ledger.file);
END $$;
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
CREATE OR REPLACE FUNCTION @name@.make_ledger() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid;
BEGIN
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  IF @name@.ledger() IS NULL AND NOT current_setting('lo_compat_privileges')::boolean THEN
    PERFORM pg_catalog.lo_unlink(objoid) FROM pg_catalog.pg_description JOIN pg_catalog.pg_largeobject_metadata ON oid = objoid AND pg_catalog.pg_has_role(lomowner, 'USAGE') WHERE classoid = 'pg_catalog.pg_largeobject'::regclass::oid AND description = '@name@';
    id := lo_create((2 ^ 31 * (1.25 + random() / 2))::bigint::oid);
    PERFORM @name@.pack_ledger(id, '{}');
    EXECUTE format('COMMENT ON LARGE OBJECT %1$s IS ''@name@''; GRANT SELECT ON LARGE OBJECT %1$s TO PUBLIC;'
      || 'ALTER LARGE OBJECT %1$s OWNER TO %2$s',
      id, (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = '@name@'));
    PERFORM setval('@name@.ledger_id', id::bigint);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Tidemark cannot make its large object (%), so a crash soon after DDL will cost a gap', SQLERRM;
END $$;
CREATE OR REPLACE FUNCTION @name@.add_receipt(logged bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_receipts') IS NOT NULL THEN
    INSERT INTO @name@.tidemark_scratch_receipts VALUES (logged) ON CONFLICT DO NOTHING;
  END IF;
  PERFORM @name@.add_to_ledger(logged);
END $$;
CREATE OR REPLACE FUNCTION @name@.refill_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK @name@.tidemark_scratch_receipts IN ROW EXCLUSIVE MODE;
  INSERT INTO @name@.tidemark_scratch_receipts SELECT @name@.read_ledger() ON CONFLICT DO NOTHING;
END $$;
CREATE OR REPLACE FUNCTION @name@.trim_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM @name@.tidemark_scratch_receipts WHERE pos <> 0 AND pos NOT BETWEEN
    (SELECT (restart_lsn - '0/0')::bigint FROM pg_replication_slots WHERE slot_name = '@name@')
    AND (SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint);
  PERFORM @name@.note_slot(false);
END $$;
CREATE OR REPLACE FUNCTION @name@.pack_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK @name@.tidemark_scratch_receipts IN EXCLUSIVE MODE NOWAIT;
  PERFORM @name@.refill_receipts();
  PERFORM @name@.trim_receipts();
  PERFORM @name@.pack_ledger(id, ARRAY(SELECT pos FROM @name@.tidemark_scratch_receipts WHERE pos <> 0))
  FROM @name@.ledger() id WHERE id IS NOT NULL;
EXCEPTION WHEN lock_not_available THEN
  PERFORM @name@.trim_receipts();
END $$;
CREATE OR REPLACE FUNCTION @name@.prepare_receipts() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_receipts') IS NULL THEN
    CREATE UNLOGGED TABLE @name@.tidemark_scratch_receipts (pos bigint PRIMARY KEY, ledger oid)
    WITH (vacuum_truncate = false);
  END IF;
  PERFORM @name@.make_ledger() WHERE @name@.ledger() IS NULL;
  INSERT INTO @name@.tidemark_scratch_receipts VALUES (0, @name@.ledger())
  ON CONFLICT (pos) DO UPDATE SET ledger = excluded.ledger;
  PERFORM @name@.pack_receipts();
  RETURN @name@.ledger() IS NOT NULL;
END $$;
CREATE OR REPLACE FUNCTION @name@.receipts(wanted bigint) RETURNS SETOF bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '5s' SET jit = off AS $$
DECLARE
  ledger CONSTANT record := @name@.open_ledger();
BEGIN
  IF ledger.file IS NOT NULL THEN
    PERFORM lo_close(ledger.file);
  END IF;
  IF (SELECT last_value - ledger.serial BETWEEN 0 AND 256 + ledger.length / 64 FROM @name@.ledger_serial) IS NOT TRUE THEN
    PERFORM @name@.pack_receipts();
  END IF;
  IF NOT EXISTS (SELECT FROM @name@.tidemark_scratch_receipts WHERE pos = wanted) THEN
    PERFORM @name@.refill_receipts();
  END IF;
  RETURN QUERY SELECT pos FROM @name@.tidemark_scratch_receipts WHERE pos > wanted ORDER BY pos LIMIT 5000;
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
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_parent (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid()) WITH (vacuum_truncate = false);
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_child (
  id uuid REFERENCES @name@.tidemark_scratch_parent ON DELETE CASCADE);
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
CREATE OR REPLACE FUNCTION @name@.run(statement text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE statement;
END $$;
CREATE OR REPLACE FUNCTION @name@.ahead(id xid) RETURNS int LANGUAGE sql STABLE AS $$
  SELECT (id::text::bigint - pg_snapshot_xmax(pg_current_snapshot())::text::bigint)::bit(32)::int $$;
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
CREATE OR REPLACE FUNCTION @name@.mine(writer xid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN age(writer) > 0 THEN false
              WHEN writer = pg_current_xact_id_if_assigned()::xid THEN true
              ELSE @name@.ahead(writer) BETWEEN 0 AND 1023 OR @name@.running(writer) END $$;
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
CREATE OR REPLACE FUNCTION @name@.created_here(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT coalesce(bool_and(@name@.mine(xmin)), false) FROM pg_attribute
  WHERE attrelid = relation AND attnum < 0 $$;
CREATE OR REPLACE FUNCTION @name@.type_group(part oid) RETURNS oid LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN typtype = 'e' OR (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c'
              THEN (part::bigint % 64)::oid ELSE part END FROM pg_type WHERE oid = part $$;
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
CREATE OR REPLACE FUNCTION @name@.own_labels() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_object_agg(oid::text, enumlabel), '{}') FROM pg_enum WHERE @name@.mine(xmin) $$;
CREATE OR REPLACE FUNCTION @name@.relabelled(enumeration oid, earlier jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  label name;
BEGIN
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
CREATE OR REPLACE FUNCTION @name@.bytewise(collation_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT provider = 'b' OR provider = 'c' AND locale IN ('C', 'POSIX') FROM (
    SELECT collprovider::text, collcollate::text FROM pg_collation
    WHERE oid = collation_id AND collprovider <> 'd'
    UNION ALL
    SELECT ours.* FROM (SELECT 'c'::"char") older (datlocprovider), LATERAL (
      SELECT datlocprovider::text, datcollate::text FROM pg_database
      WHERE datname = current_database() AND collation_id = 100) ours) found (provider, locale));
END $$;
CREATE OR REPLACE FUNCTION @name@.odd_money() RETURNS boolean
LANGUAGE sql STABLE SET lc_monetary = 'C' AS $$ SELECT scale(length(left(set_config('lc_monetary', NULL, true), 0))::money::numeric) <> 2 $$;
CREATE OR REPLACE FUNCTION @name@.shut_out(reader oid, relation oid, namespace oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF has_schema_privilege(reader, namespace, 'USAGE') IS NOT FALSE THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (
    SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = relation
      AND refclassid = 'pg_namespace'::regclass AND @name@.mine(xmin));
END $$;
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
CREATE OR REPLACE FUNCTION @name@.describe_since(relation oid, older int) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN (SELECT json_build_object(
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
  WHERE c.oid = relation AND c.relkind = 'r');
END $$;
CREATE OR REPLACE FUNCTION @name@.describe(relation oid) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN @name@.describe_since(relation, 32767);
END $$;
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
      atthasmissing, @name@.mine(xmin), has_column_privilege(reader, attrelid, attnum, 'SELECT')),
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
  GROUP BY traits, place / 20000;
END $$;
CREATE OR REPLACE FUNCTION @name@.announcement(relations oid[], cause text, older int) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  IF NOT @name@.has_secret() THEN
    RETURN NULL;
  END IF;
  RETURN json_build_object(
    'cause', cause,
    'definition', CASE WHEN cause <> 'UNKNOWN' THEN @name@.describe_since(relations[1], older) END,
    'relations', relations::bigint[],
    'attachments', CASE WHEN cause <> 'UNKNOWN' AND cardinality(relations) > 1 THEN @name@.attachments(relations) END,
    'bytes', (SELECT json_object_agg(oid, greatest(100 * pg_stat_get_live_tuples(oid), 8192 * (relpages::bigint
                + coalesce((SELECT t.relpages FROM pg_class t WHERE t.oid = c.reltoastrelid), 0))))
              FROM pg_class c WHERE cause IN ('ATTACHED', 'RENAMED') AND oid = ANY (relations)),
    'names', (SELECT json_object_agg(oid, relname) FROM pg_class
              WHERE cause <> 'UNKNOWN' AND oid = ANY (relations)));
END $$;
CREATE OR REPLACE FUNCTION @name@.announce_group(relations oid[], cause text, older int DEFAULT 32767)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  message CONSTANT text :=
    @name@.latest('@name@.announcement(%L, %L, %s)', relations::text, cause, older::text);
BEGIN
  IF message IS NOT NULL THEN
    PERFORM @name@.emit('D', convert_to(message, 'UTF8'));
    PERFORM pg_logical_emit_message(true, '@name@', ''::text);
  END IF;
  IF cause <> 'GRANTS' AND (cause NOT IN ('CREATED', 'ATTACHED', 'RENAMED') OR message::json #>> '{definition, published}' = 'true')
     AND message::jsonb #> '{definition, attributes}' @> '[{"ungranted": true}]' THEN
    PERFORM @name@.note_grants(relations);
  END IF;
END $$;
CREATE OR REPLACE FUNCTION @name@.announce(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.announce_group(tables, cause) FROM @name@.alike(relations) tables
  WHERE cardinality(relations) > 0;
END $$;
CREATE OR REPLACE FUNCTION @name@.followed(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT prrelid FROM pg_publication_rel WHERE prrelid = ANY (relations)
               AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]) GROUP BY prrelid);
END $$;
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
CREATE OR REPLACE FUNCTION @name@.touched(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT attrelid FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0 AND @name@.mine(xmin)
    UNION
    SELECT indrelid FROM pg_index WHERE indrelid = ANY (relations) AND @name@.mine(xmin));
END $$;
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
CREATE OR REPLACE FUNCTION @name@.next_oid() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  id bigint;
BEGIN
  id := lo_create(0);
  RAISE 'the object is rolled back';
EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
  RETURN id;
END $$;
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
  END IF;
  RETURN CASE WHEN note = @name@.signed(id) THEN id END;
END $$;
CREATE OR REPLACE FUNCTION @name@.note_first_oid() RETURNS void
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
BEGIN
  IF @name@.first_oid() IS NULL THEN
    PERFORM set_config('@name@.first_oid', coalesce(@name@.signed(@name@.next_oid()), ''), true);
  END IF;
EXCEPTION WHEN lock_not_available OR undefined_table OR object_not_in_prerequisite_state THEN
  NULL;
END $$;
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
CREATE OR REPLACE FUNCTION @name@.note(cause text, ids oid[]) RETURNS text LANGUAGE sql AS $$
  SELECT set_config(setting, concat(current_setting(setting, true), ' ', array_to_string(ids, ' ')), true)
  FROM concat('@name@.', cause) setting
$$;
CREATE OR REPLACE FUNCTION @name@.take_notes(cause text) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  notes CONSTANT text := current_setting('@name@.' || cause, true);
BEGIN
  PERFORM set_config('@name@.' || cause, '', true);
  RETURN ARRAY(SELECT least(note::bigint, 4294967295)::oid FROM string_to_table(notes, ' ') note
               WHERE length(note) BETWEEN 1 AND 10 AND ltrim(note, '0123456789') = '');
END $$;
CREATE OR REPLACE FUNCTION @name@.affected(
  tag text, catalogs oid[], objects oid[], moved oid[], labels jsonb, claims jsonb)
RETURNS TABLE (cause text, relations oid[]) LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_sort = off AS $$
DECLARE
  classes CONSTANT oid := 'pg_class'::regclass;
  types CONSTANT oid := 'pg_type'::regclass;
  named CONSTANT oid[] := ARRAY(
    SELECT objid FROM unnest(catalogs, objects) given (classid, objid) WHERE classid = classes);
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
  altered := altered
    || @name@.touched(ARRAY(SELECT unnest(shortened || undefaulted) EXCEPT SELECT unnest(altered)));
  differing := @name@.dependants(types, @name@.row_types(described || altered), claims);
  FOR given IN SELECT DISTINCT * FROM unnest(catalogs, objects) given (classid, objid) WHERE classid <> classes
  LOOP
    IF given.classid <> types THEN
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
    heirs := ARRAY(SELECT unnest(@name@.family(differing)) EXCEPT SELECT unnest(differing));
    differing := differing || heirs || @name@.dependants(types, @name@.row_types(heirs), claims);
    altered := altered || @name@.touched(@name@.family(described));
  END IF;
  altered := @name@.followed(altered);
  IF altered <> '{}' AND tag IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'ALTER TYPE') THEN
    differing := differing || @name@.rewritten(altered, @name@.first_oid());
  END IF;
  RETURN QUERY SELECT reason, array_agg(relation) FROM (
    SELECT relation, CASE WHEN bool_or(kind = 'differing') THEN 'VALUES'
                          WHEN NOT bool_or(kind IN ('altered', 'described')) THEN NULL
                          WHEN NOT bool_or(kind = 'altered') THEN 'DEFINITION'
                          WHEN bool_or(kind = 'shortened') THEN 'VALUES'
                          WHEN bool_or(kind = 'undefaulted') THEN 'DEFAULT_DROPPED'
                          ELSE 'DEFINITION' END AS reason
    FROM (SELECT unnest(differing), 'differing' UNION ALL SELECT unnest(altered), 'altered'
          UNION ALL SELECT unnest(described || moved), 'described' UNION ALL SELECT unnest(shortened), 'shortened'
          UNION ALL SELECT unnest(undefaulted), 'undefaulted') reached (relation, kind)
    GROUP BY relation) reasons
  WHERE reason IS NOT NULL GROUP BY reason;
END $$;
CREATE OR REPLACE FUNCTION @name@.loggable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'r' AND relpersistence = 'p')
    AND NOT EXISTS (SELECT FROM pg_attribute
                    WHERE attrelid = relation AND attgenerated = 'v' AND NOT attisdropped);
END $$;
CREATE OR REPLACE FUNCTION @name@.publishable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relreplident = 'f')
    AND @name@.loggable(relation);
END $$;
CREATE OR REPLACE FUNCTION @name@.published(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT to_jsonb(r) ->> 'prqual' IS NULL AND to_jsonb(r) ->> 'prattrs' IS NULL
          FROM pg_publication_rel r WHERE r.prrelid = relation
            AND (SELECT pubname FROM pg_publication WHERE oid = r.prpubid) = ANY ('{@publications@}')
          LIMIT 1);
END $$;
CREATE OR REPLACE FUNCTION @name@.holders(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT pubname FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
               WHERE prrelid = relation AND pubname = ANY ('{@publications@}'));
END $$;
CREATE OR REPLACE FUNCTION @name@.unpublish(relation oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder name;
BEGIN
  FOREACH holder IN ARRAY @name@.latest('@name@.holders(%s)', relation::text)::name[] LOOP
    BEGIN
      EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', holder, relation::regclass);
    EXCEPTION WHEN undefined_object THEN
      IF holder = ANY (@name@.latest('@name@.holders(%s)', relation::text)::name[]) THEN
        RAISE;
      END IF;
    END;
  END LOOP;
END $$;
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
  wanted := wanted AND coalesce(has_any_column_privilege(session_user, relation, 'SELECT'), false);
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
      PERFORM @name@.unpublish(relation);
    END IF;
    IF wanted AND @name@.publishable(relation) THEN
      PERFORM @name@.announce(ARRAY[relation], 'DEFINITION');
      EXECUTE format('ALTER PUBLICATION @name@ ADD TABLE ONLY %s', qualified);
    END IF;
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RAISE;
  WHEN OTHERS THEN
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
  RETURN true;
END $$;
DO $$
DECLARE
  options text := 'publish = ''insert, update, delete, truncate''' || CASE
    WHEN current_setting('server_version_num')::int >= 180000
    THEN ', publish_generated_columns = stored' ELSE '' END;
  out_of_order CONSTANT boolean := @name@.guard() IS NULL;
  publication name;
BEGIN
  FOREACH publication IN ARRAY '{@publications@}'::name[] LOOP
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = publication) THEN
      EXECUTE format('CREATE PUBLICATION %I WITH (%s)', publication, options);
      IF publication = '@name@$1'
         AND EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '@name@') THEN
        EXECUTE format('COMMENT ON PUBLICATION %I IS %L', publication, pg_current_xact_id());
      END IF;
    ELSIF out_of_order THEN
      EXECUTE format('ALTER PUBLICATION %I SET (%s)', publication, options);
    END IF;
    SET LOCAL client_min_messages = error;
  END LOOP;
  SET LOCAL client_min_messages = warning;
END $$;
CREATE OR REPLACE FUNCTION @name@.oversized(relation regclass) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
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
      EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', qualified);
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
    EXECUTE format('COMMENT ON FUNCTION @name@.capture_role IS %L', session_user);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Tidemark could not note the name of its role: %', SQLERRM;
END $$;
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
      SELECT oid, false FROM pg_publication WHERE puballtables) taken (oid, listed)
    JOIN pg_publication p USING (oid)
    WHERE (pubupdate OR pubdelete)
      AND pubname::text NOT IN (
        SELECT concat(nspname, suffix) FROM pg_namespace, (SELECT '$' || nullif(n, 0) AS suffix FROM generate_series(0, 32) n) suffixes WHERE nspname ^@ 'tidemark_')
      AND (listed OR EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
          AND attgenerated <> '' AND attgenerated::text <> to_jsonb(p) ->> 'pubgencols'))
    ORDER BY listed DESC, pubname LIMIT 1) FROM pg_class c WHERE c.oid = relation);
END $$;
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
CREATE OR REPLACE FUNCTION @name@.oust_autovacuum(qualified text) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM set_config('deadlock_timeout', '50ms', true) FROM pg_roles WHERE rolname = current_user AND rolsuper;
  PERFORM set_config('lock_timeout', (setting::bigint + 450)::text, true)
  FROM pg_settings WHERE name = 'deadlock_timeout';
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', qualified);
END $$;
CREATE OR REPLACE PROCEDURE @name@.prepare(
  schema_name name, table_name name, tolerated name[] DEFAULT '{}')
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  qualified CONSTANT text := format('%I.%I', schema_name, table_name);
  reader CONSTANT regrole := @name@.capture_role();
  target pg_class;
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
    IF locked = 0 AND @name@.oversized(target.oid) THEN
      RAISE WARNING '% has a row of over 1 GB, and is left as it is', qualified
      USING DETAIL = 'With REPLICA IDENTITY FULL, that row could be neither updated nor deleted.',
            HINT = 'Shorten the row, or exclude the table.';
      RETURN;
    END IF;
    PERFORM @name@.oust_autovacuum(qualified) WHERE locked = 0;
    EXECUTE format(CASE locked WHEN 0 THEN 'LOCK TABLE ONLY %s'
                               ELSE 'ALTER TABLE ONLY %s REPLICA IDENTITY FULL' END, qualified);
  END LOOP;
  IF NOT has_schema_privilege(reader, target.relnamespace, 'USAGE') THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %I TO %s', schema_name, reader);
  END IF;
  IF NOT has_any_column_privilege(reader, target.oid, 'SELECT') THEN
    EXECUTE format('GRANT SELECT ON %s TO %s', qualified, reader);
  END IF;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  PERFORM set_config('@name@.busy',
    concat_ws(', ', nullif(current_setting('@name@.busy', true), ''), qualified), false);
END $$;
CREATE OR REPLACE PROCEDURE @name@.report_busy() LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('@name@.busy', true) <> '' THEN
    RAISE lock_not_available USING
      MESSAGE = 'these tables are in use, and were left as they are: ' || current_setting('@name@.busy'),
      HINT = 'All others are prepared. Run the script again once long transactions and vacuums have ended.';
  END IF;
END $$;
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
    SELECT oid, puballtables, to_jsonb(p) ->> 'pubgencols' AS sent FROM pg_publication p
    WHERE (pubupdate OR pubdelete) AND pubname <> ALL ('{@publications@}')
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
CREATE OR REPLACE FUNCTION @name@.give_way(relations oid[], blamed name[]) RETURNS void
LANGUAGE plpgsql STABLE SET lock_timeout = '500ms'
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  reader CONSTANT oid := (SELECT oid FROM pg_roles WHERE oid = @name@.capture_role() AND NOT rolsuper);
  relation regclass;
  publication text;
  identity text;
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
      SELECT oid, false FROM pg_publication WHERE puballtables) taken (oid, listed)
    JOIN pg_publication p USING (oid)
    WHERE (pubupdate OR pubdelete)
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
      OR (@name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude'));
    CONTINUE WHEN publication <> ALL (blamed) AND NOT concerned;
    SELECT CASE WHEN indisprimary THEN 'DEFAULT' ELSE format('USING INDEX %I', relname) END
    INTO identity FROM pg_index JOIN pg_class ON oid = indexrelid, LATERAL (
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
    IF NOT alterable THEN
      CONTINUE WHEN publication <> ALL (blamed) OR NOT concerned;
      RAISE object_not_in_prerequisite_state USING MESSAGE = format(
        'the publication %s would make updates of %s fail, and Tidemark may not take REPLICA IDENTITY FULL back from it',
        publication, relation),
        HINT = format('First run ALTER TABLE %s REPLICA IDENTITY %s. Tidemark then does not capture it.',
          relation, identity);
    END IF;
    PERFORM @name@.oust_autovacuum(relation::text);
    PERFORM @name@.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', relation, identity));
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
CREATE OR REPLACE FUNCTION @name@.publish_generated_columns() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  publication name;
BEGIN
  FOR publication IN
    SELECT pubname FROM (SELECT 's'::"char") older (pubgencols), LATERAL (
      SELECT pubname FROM pg_publication
      WHERE pubname = ANY ('{@publications@}') AND pubgencols <> 's') ours
  LOOP
    EXECUTE format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', publication);
  END LOOP;
END $$;
CREATE OR REPLACE FUNCTION @name@.protect_writes() RETURNS void
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ SELECT @name@.give_way(array_agg(relation), '{}')
      FROM @name@.exposed(ARRAY(SELECT oid FROM pg_class WHERE relreplident = 'f')) relation
      HAVING count(*) > 0 $$;
CREATE OR REPLACE FUNCTION @name@.settle_clashes() RETURNS void LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  relations oid[];
  blamed name[];
BEGIN
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname <> ALL ('{@publications@}')) THEN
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
      SELECT pubname FROM pg_publication WHERE EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() WHERE CASE
          WHEN object_type = 'publication' THEN objid = pg_publication.oid
          WHEN object_type LIKE 'publication %' THEN
            (pg_identify_object_as_address(classid, objid, 0)).object_args[1] = pubname
          ELSE true END));
    PERFORM @name@.give_way(relations, blamed);
  END IF;
END $$;
CREATE OR REPLACE FUNCTION @name@.on_clash() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM @name@.publish_generated_columns();
  PERFORM @name@.latest('@name@.settle_clashes()');
END $$;
CREATE OR REPLACE FUNCTION @name@.spares_readable() RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  made CONSTANT xid8 := (SELECT obj_description(oid, 'pg_publication') FROM pg_publication
                         WHERE pubname = '@name@$1');
  since CONSTANT bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint - made::text::bigint;
BEGIN
  IF current_setting('server_version_num')::int < 150000 THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '@name@'
                       AND since BETWEEN 0 AND 2147483647 AND age(made::xid) <= age(catalog_xmin))
    OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
               WHERE pubname = ANY ('{@publications@}') AND pubname <> '@name@');
END $$;
CREATE OR REPLACE FUNCTION @name@.publish_new(relation regclass) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  held CONSTANT text := current_setting('@name@.spare', true);
  usable CONSTANT text[] := CASE WHEN @name@.spares_readable() THEN '{@publications@}' ELSE ARRAY['@name@'] END;
  publication text;
BEGIN
  IF held = 'none' THEN
    RETURN;
  ELSIF held = ANY (usable) THEN
    SET LOCAL lock_timeout = '5s';
    PERFORM @name@.add_to(held, relation);
    RETURN;
  END IF;
  FOR publication IN SELECT one FROM unnest(usable) one ORDER BY one = '@name@', random() LOOP
    BEGIN
      PERFORM set_config('lock_timeout', '200ms', true) WHERE publication = '@name@';
      PERFORM @name@.add_to(publication, relation);
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      NULL;
    END;
  END LOOP;
  PERFORM set_config('@name@.spare', 'none', true);
END $$;
CREATE OR REPLACE FUNCTION @name@.add_to(publication text, relation regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('ALTER PUBLICATION %I ADD TABLE ONLY %s', publication, relation);
  PERFORM @name@.emit('S', '') WHERE publication <> '@name@';
  PERFORM set_config('@name@.spare', publication, true);
END $$;
CREATE OR REPLACE FUNCTION @name@.select_tables(include text[], exclude text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  selection CONSTANT text := json_build_object('include', include, 'exclude', exclude);
BEGIN
  IF obj_description('@name@.listed'::regproc, 'pg_proc') = selection THEN
    IF @name@.selection_is_aside() THEN
      PERFORM setval('@name@.selection_aside', 0);
      DELETE FROM @name@.tidemark_scratch_selection;
    END IF;
    RETURN;
  END IF;
  BEGIN
    EXECUTE format('COMMENT ON FUNCTION @name@.listed IS %L', selection);
  EXCEPTION WHEN OTHERS THEN
    PERFORM setval('@name@.selection_aside', 1);
  END;
  INSERT INTO @name@.tidemark_scratch_selection SELECT true, selection WHERE @name@.selection_is_aside()
  ON CONFLICT (single) DO UPDATE SET patterns = excluded.patterns;
END $$;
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
CREATE OR REPLACE FUNCTION @name@.selected(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  inclusion CONSTANT text := @name@.closest(relation, 'include');
BEGIN
  RETURN inclusion IS NOT NULL AND NOT @name@.listed(relation, 'exclude') AND NOT EXISTS (
    SELECT FROM pg_partition_ancestors(relation)
    WHERE @name@.listed(relid, 'exclude') AND @name@.closest(relid, 'include') = inclusion);
END $$;
CREATE OR REPLACE FUNCTION @name@.may_read(reader oid, relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN has_any_column_privilege(reader, relation, 'SELECT') AND EXISTS (
    SELECT FROM pg_class WHERE oid = relation AND has_schema_privilege(reader, relnamespace, 'USAGE'));
END $$;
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
        WHEN NOT EXISTS (SELECT FROM pg_attribute
                         WHERE attrelid = c.oid AND attnum < 0 AND NOT @name@.mine(xmin)) THEN false
        WHEN relkind = 'r' THEN true
        WHEN pg_partition_root(oid) <> pg_partition_root(relation)
          AND NOT (@name@.selected(oid) AND @name@.precedent(oid) IS NOT NULL) THEN true
        ELSE EXISTS (SELECT FROM pg_class leaf WHERE leaf.oid = ANY (@name@.family(ARRAY[c.oid]))
                       AND leaf.relkind <> 'p' AND leaf.oid <> relation) END)
  THEN statements || format('GRANT USAGE ON SCHEMA %s TO %s;', namespace, reader) END;
END $$;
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
CREATE OR REPLACE FUNCTION @name@.children(parents oid[]) RETURNS bigint[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT xmin::text::bigint << 32 | inhrelid::bigint FROM pg_inherits WHERE inhparent = ANY (parents));
END $$;
CREATE OR REPLACE FUNCTION @name@.maybe_detached(parents oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (ARRAY(
      SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'))
    AND relkind IN ('r', 'p') AND NOT relispartition AND oid <> ALL (parents) AND @name@.mine(xmin));
END $$;
CREATE OR REPLACE FUNCTION @name@.moved(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  parents CONSTANT oid[] := ARRAY(
    SELECT id FROM unnest(relations) id WHERE pg_partition_root(id) IS NOT NULL
      AND NOT EXISTS (SELECT FROM pg_class WHERE oid = id AND relkind <> 'p'));
  tops oid[];
BEGIN
  IF parents = '{}' THEN
    RETURN '{}';
  END IF;
  tops := ARRAY(
    SELECT (child & 4294967295)::oid FROM unnest(
      @name@.children(parents) || @name@.latest('@name@.children(%L)', parents::text)::bigint[]) child
    GROUP BY child HAVING count(*) = 1);
  IF current_setting('transaction_isolation') NOT LIKE 'read %' OR current_setting('@name@.first_oid', true) = '' THEN
    tops := tops || @name@.latest('@name@.maybe_detached(%L)', parents::text)::oid[];
  END IF;
  RETURN @name@.latest('@name@.family(%L)', tops::text)::oid[];
END $$;
CREATE OR REPLACE FUNCTION @name@.under_new_names(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  parents CONSTANT oid[] := ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = ANY (relations) AND CASE WHEN relkind = 'p' THEN ARRAY[nspname, relname]::text[]
      <> (pg_identify_object_as_address('pg_class'::regclass, c.oid, 0)).object_names END);
BEGIN
  IF parents = '{}' THEN
    RETURN '{}';
  END IF;
  RETURN @name@.latest('@name@.family(%L)', parents::text)::oid[];
END $$;
CREATE OR REPLACE FUNCTION @name@.in_bulk() RETURNS boolean LANGUAGE sql AS $$
  SELECT length(concat(current_setting('@name@.made', true))) >= 200 AND getdatabaseencoding() = 'UTF8' $$;
CREATE OR REPLACE FUNCTION @name@.wanted(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN EXISTS (SELECT  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT (n.nspname ^@ 'tidemark_'
    AND (c.relname IN ('tidemark_state', 'tidemark_upgrade') OR c.relname ^@ 'tidemark_scratch'))
 AND c.oid = relation AND c.relkind = 'r')
    AND @name@.has_secret() AND @name@.selected(relation);
END $$;
CREATE OR REPLACE FUNCTION @name@.never_written(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT relfilenode = oid AND reltuples < 0 AND pg_relation_size(oid) = 0
          FROM pg_class WHERE oid = relation);
END $$;
CREATE OR REPLACE FUNCTION @name@.unused(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT CASE WHEN @name@.mine(t.xmin) THEN true ELSE @name@.never_written(relation) END
          FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = relation);
END $$;
CREATE OR REPLACE FUNCTION @name@.preparation(relation regclass) RETURNS text
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.published(relation) IS NOT NULL
     OR NOT (@name@.capturable(relation) AND @name@.shows_every_row(relation)) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT concat(
      format('LOCK TABLE ONLY %s IN %s MODE NOWAIT;', relation,
             CASE relreplident WHEN 'f' THEN 'SHARE ROW EXCLUSIVE' ELSE 'ACCESS EXCLUSIVE' END),
      CASE WHEN relispartition THEN @name@.grants_for(relation) END,
      CASE WHEN relreplident <> 'f' THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation) END)
    FROM pg_class WHERE oid = relation);
END $$;
CREATE OR REPLACE FUNCTION @name@.take_in(relation regclass, reason text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  id CONSTANT text := relation::oid;
  steps text;
BEGIN
  IF reason = 'granted' AND NOT @name@.latest('@name@.unused(%s)', id)::boolean
     OR reason = 'attached' AND @name@.latest('@name@.grants_for(%s)', id) IS NULL THEN
    RETURN NULL;
  END IF;
  steps := @name@.latest('@name@.preparation(%s)', id);
  IF steps IS NOT NULL THEN
    EXECUTE steps;
    IF @name@.latest('@name@.may_read(@name@.capture_role(), %1$s) AND @name@.publishable(%1$s)', id)::boolean THEN
      PERFORM @name@.publish_new(relation);
    END IF;
    PERFORM @name@.note('made', '{1}') WHERE reason = 'new' AND NOT @name@.in_bulk();
  ELSIF reason IN ('granted', 'attached') THEN
    RETURN NULL;
  END IF;
  RETURN CASE WHEN reason = 'renamed' THEN 'RENAMED'
              WHEN @name@.latest('@name@.never_written(%s)', id)::boolean THEN 'CREATED'
              ELSE 'ATTACHED' END;
END $$;
CREATE OR REPLACE FUNCTION @name@.adopt(relation regclass, reason text) RETURNS text
LANGUAGE plpgsql SET lock_timeout = '50ms' AS $$
BEGIN
  IF NOT @name@.latest('@name@.wanted(%s)', relation::oid::text)::boolean THEN
    RETURN NULL;
  ELSIF reason = 'new' AND @name@.in_bulk() THEN
    SET LOCAL lock_timeout = '5s';
    RETURN @name@.take_in(relation, reason);
  END IF;
  BEGIN
    RETURN @name@.take_in(relation, reason);
  EXCEPTION WHEN OTHERS THEN
    IF reason = 'granted' THEN
      RETURN NULL;
    END IF;
    RAISE WARNING 'Tidemark could not capture % (%); run tidemark check', relation, SQLERRM;
    RETURN 'ATTACHED';
  END;
END $$;
CREATE OR REPLACE FUNCTION @name@.adopt_all(relations oid[], reason text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  causes CONSTANT text[] := ARRAY(SELECT @name@.adopt(relation, reason) FROM unnest(relations) relation);
BEGIN
  PERFORM @name@.latest('@name@.announce(%L, %L)', array_agg(relation)::text, cause)
  FROM unnest(relations, causes) adopted (relation, cause) WHERE cause IS NOT NULL GROUP BY cause;
  RETURN FOUND;
END $$;
CREATE OR REPLACE FUNCTION @name@.announce_known(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit('K', convert_to(to_json(relations::bigint[])::text, 'UTF8'))
  WHERE relations <> '{}' AND @name@.has_secret();
END $$;
CREATE OR REPLACE FUNCTION @name@.waiting(highest oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_sort = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  lowest oid;
  tables oid[];
BEGIN
  SELECT min(oid), array_agg(oid) FILTER (WHERE relkind = 'r' AND relreplident = 'f') INTO lowest, tables
  FROM (SELECT oid, relkind, relreplident FROM pg_class WHERE oid <= highest ORDER BY oid DESC LIMIT 500) latest;
  tables := ARRAY(
    SELECT id FROM (SELECT unnest(tables) EXCEPT SELECT unnest(@name@.followed(tables))) rest (id)
    WHERE has_any_column_privilege(reader, id, 'SELECT'));
  RETURN lowest || ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = ANY (tables) AND has_schema_privilege(reader, n.oid, 'USAGE')
      AND (@name@.mine(c.xmin) OR @name@.mine(n.xmin) OR c.oid = ANY ((SELECT @name@.touched(tables))::oid[])));
END $$;
CREATE OR REPLACE FUNCTION @name@.adopt_granted() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  found oid[] := ARRAY[coalesce(@name@.next_oid(), 4294967295)::oid];
BEGIN
  LOOP
    found := @name@.latest('@name@.waiting(%L)', found[1]::text);
    PERFORM @name@.announce_known(found[2:]);
    EXIT WHEN NOT @name@.adopt_all(found[2:], 'granted');
  END LOOP;
END $$;
CREATE OR REPLACE FUNCTION @name@.standing(relations oid[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN (SELECT jsonb_object_agg(oid, jsonb_build_object(
      'name', relnamespace || '.' || relname, 'logged', relpersistence = 'p',
      'hidden', CASE WHEN relrowsecurity THEN NOT @name@.shows_every_row(oid) ELSE false END))
    FROM pg_class WHERE oid = ANY (relations) AND relkind = 'r');
END $$;
CREATE OR REPLACE FUNCTION @name@.loose_partitions(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relispartition AND relkind = 'r'
               EXCEPT SELECT unnest(@name@.followed(relations)));
END $$;
CREATE OR REPLACE FUNCTION @name@.tables_in(namespaces oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
               AND refobjid = ANY (namespaces) AND classid = 'pg_class'::regclass);
END $$;
CREATE OR REPLACE FUNCTION @name@.follow_arrivals(created oid[], altered oid[], namespaces oid[])
RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  arrived oid[] := created;
  renamed oid[];
  attached oid[];
  hidden oid[];
BEGIN
  IF altered IS NOT NULL THEN
    SELECT array_agg(id::oid) FILTER (WHERE was -> 'name' <> now -> 'name'),
      arrived || array_agg(id::oid) FILTER (WHERE was -> 'logged' < now -> 'logged'),
      array_agg(id::oid) FILTER (WHERE was -> 'hidden' < now -> 'hidden')
    INTO renamed, arrived, hidden
    FROM jsonb_each(@name@.standing(altered)) before (id, was)
    JOIN jsonb_each(@name@.latest('@name@.standing(%L)', altered::text)::jsonb) after (id, now) USING (id);
    attached := @name@.moved(altered);
  END IF;
  IF attached <> '{}' THEN
    attached := @name@.latest('@name@.loose_partitions(%L)', attached::text);
  END IF;
  IF namespaces IS NOT NULL THEN
    renamed := renamed || @name@.latest('@name@.tables_in(%L)', namespaces::text)::oid[];
  END IF;
  PERFORM @name@.announce_known(array_agg(id)) FROM unnest(arrived || renamed || attached) id
  WHERE CASE WHEN id = ANY (created) THEN false ELSE @name@.selected(id) END;
  PERFORM @name@.adopt_all(arrived, 'new') WHERE arrived <> '{}';
  PERFORM @name@.adopt_all(renamed, 'renamed') WHERE renamed <> '{}';
  PERFORM @name@.adopt_all(attached, 'attached') WHERE attached <> '{}';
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
  granted boolean;
BEGIN
  IF @name@.own_command() THEN
    RETURN;
  END IF;
  SELECT array_agg(DISTINCT objid) FILTER (WHERE object_type = 'table' AND command_tag !~ '^ALTER'),
    array_agg(DISTINCT objid) FILTER (WHERE object_type = 'table' AND TG_TAG ~ '^ALTER'),
    array_agg(objid) FILTER (WHERE CASE WHEN command_tag = 'ALTER SCHEMA' THEN NOT @name@.keeps_name(objid) END),
    bool_or(command_tag = 'GRANT' AND object_type IN ('TABLE', 'SCHEMA'))
  INTO created, altered, namespaces, granted
  FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp';
  IF @name@.in_bulk() AND granted IS NOT TRUE THEN
    PERFORM @name@.follow_arrivals(created, altered, namespaces);
  ELSIF granted OR coalesce(created, altered, namespaces) IS NOT NULL THEN
    BEGIN
      PERFORM @name@.follow_arrivals(created, altered, namespaces);
      PERFORM @name@.adopt_granted() WHERE granted;
    EXCEPTION WHEN OTHERS THEN
      PERFORM @name@.announce_group('{0}', 'UNKNOWN') WHERE coalesce(created, altered, namespaces) IS NOT NULL;
      IF SQLSTATE NOT IN ('22021', '22P05') THEN
        RAISE WARNING 'Tidemark could not look for new tables in this command (%); run tidemark check', SQLERRM;
      END IF;
    END;
  END IF;
END $$;
CREATE OR REPLACE FUNCTION @name@.own_command() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RETURN stack ~ '@name@[.](adopt|prepare|attempt)[(]';
END $$;
DROP FUNCTION IF EXISTS @name@.on_partition() CASCADE;
DROP FUNCTION IF EXISTS @name@.adopt(regclass), @name@.new_partitions(), @name@.publish_partition(regclass),
  @name@.add_to_spare(regclass);
CREATE OR REPLACE FUNCTION @name@.note_path() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_catalog.set_config('@name@.path', pg_catalog.current_schemas(true)::pg_catalog.text, true);
END $$;
CREATE OR REPLACE FUNCTION @name@.unlogged_names(statements text) RETURNS text[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  word CONSTANT text := '(?:(?:"[^"]*")+|[^ ".,;*()]+)';
BEGIN
  RETURN ARRAY(SELECT hit[1] FROM regexp_matches(regexp_replace(statements, '[[:space:]]', ' ', 'g'), format(
    E'\\mALTER +TABLE +(?:IF +EXISTS +)?(?:ONLY +)?(%1$s(?: *[.] *%1$s)*)(?:[^;]*,)?[ *]*\\mSET +UNLOGGED',
    word), 'gi') hit);
END $$;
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
  IF strpos(lower(concat(stack, current_query()) COLLATE "C"), 'unlogged') = 0 THEN
    RETURN;
  END IF;
  BEGIN
    FOREACH relation IN ARRAY @name@.latest('@name@.to_be_unlogged(%L::text[])',
      (@name@.unlogged_names(stack) || @name@.clients_names())::text)::oid[]
    LOOP
      EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', relation);
      PERFORM @name@.latest('@name@.unpublish_all(%L)', ARRAY[relation::oid]::text);
    END LOOP;
  EXCEPTION WHEN object_in_use OR lock_not_available OR transaction_rollback THEN
    RAISE;
  WHEN OTHERS THEN
    RAISE WARNING 'Tidemark could not tell which table is to be unlogged (%)', SQLERRM;
  END;
END $$;
CREATE OR REPLACE FUNCTION @name@.edit_gates(edits jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
DECLARE
  relation oid;
  qualified text;
  locked oid[] := '{}';
BEGIN
  FOR relation IN SELECT (edit ->> 'relation')::oid FROM jsonb_array_elements(edits) edit LOOP
    BEGIN
      qualified := relation::regclass::text;
      EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT', qualified);
      IF to_regclass(qualified) = relation THEN
        locked := locked || relation;
      END IF;
    EXCEPTION WHEN lock_not_available OR undefined_table OR invalid_schema_name OR syntax_error
                OR insufficient_privilege THEN
      NULL;
    END;
  END LOOP;
  IF locked <> '{}' THEN
    PERFORM @name@.emit('E', convert_to(edits::text, 'UTF8'));
    PERFORM @name@.announce(locked, 'GATE');
  END IF;
END $$;
CREATE OR REPLACE FUNCTION @name@.rights(OUT pos bigint, OUT hash bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET jit = off SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  pos := pg_current_wal_insert_lsn() - '0/0';
  WITH RECURSIVE own (id) AS (
    SELECT oid FROM pg_roles WHERE rolname = current_user
    UNION
    SELECT roleid FROM own JOIN pg_auth_members ON member = id WHERE pg_has_role(roleid, 'USAGE'))
  SELECT (hashtext(concat(array_agg(id ORDER BY id), pg_has_role('pg_database_owner', 'USAGE'),
      (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)))::bigint << 32)
    | (hashtext(concat(array_agg(id ORDER BY id) FILTER (WHERE EXISTS (
      SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = id AND deptype = 'o'
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) OFFSET 0))))::bigint
       & 4294967295)
  INTO hash FROM own;
END $$;
CREATE SEQUENCE IF NOT EXISTS @name@.rights_seen MINVALUE -9223372036854775808 START 0;
CREATE OR REPLACE FUNCTION @name@.note_rights(hash bigint) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(setval('@name@.rights_seen', hash), last_value) FROM @name@.rights_seen $$;
CREATE OR REPLACE FUNCTION @name@.groups(
  tag text, catalogs oid[], objects oid[], moved oid[], labels jsonb, claims jsonb) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  RETURN (SELECT json_agg(json_build_object(
      'cause', cause, 'tables', tables, 'publishable', @name@.publishable(tables[1])))
    FROM @name@.affected(tag, catalogs, objects, moved, labels, claims),
      @name@.alike(@name@.followed(relations)) tables);
END $$;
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
  IF tag IN ('ALTER TABLE', 'ALTER INDEX') THEN
    moved := @name@.under_new_names(objects);
  END IF;
  IF tag = 'ALTER TABLE' THEN
    moved := moved || @name@.moved(objects);
  END IF;
  IF tag = 'ALTER TYPE' THEN
    labels := nullif(current_setting('@name@.own_labels', true), '');
  END IF;
  IF @name@.latest('@name@.claim_types(%L)', objects::text)::boolean
     OR tag = 'ALTER TYPE' OR objects IS NULL THEN
    claims := @name@.claims();
  END IF;
  affected := @name@.latest('@name@.groups(%L, %L, %L, %L, %L, %L)',
    tag, catalogs::text, objects::text, moved::text, labels::text, claims::text);
  FOR found IN SELECT * FROM json_to_recordset(affected) AS groups (cause text, tables oid[], publishable boolean)
  LOOP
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
CREATE OR REPLACE FUNCTION @name@.unpublish_all(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET lock_timeout = '500ms' AS $$
DECLARE
  holder name;
  members regclass[];
BEGIN
  FOR holder, members IN
    SELECT publication, array_agg(relation)
    FROM unnest(relations) relation, unnest(@name@.holders(relation)) publication GROUP BY publication
  LOOP
    BEGIN
      PERFORM @name@.run(format(
        'ALTER PUBLICATION %I DROP TABLE ONLY %s', holder, array_to_string(members, ', ONLY ')));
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
CREATE OR REPLACE FUNCTION @name@.follow_drops() RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET enable_sort = off SET jit = off AS $$
DECLARE
  departed oid[];
  shortened oid[];
  undefaulted oid[];
  unconstrained boolean;
BEGIN
  SELECT array_agg(relation) FILTER (WHERE unpublished AND relation IS NOT NULL),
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
      OR object_type = 'publication relation' AND address_args[1] = ANY ('{@publications@}'))
    GROUP BY namespace, table_name) tables;
  PERFORM @name@.announce(departed, 'VALUES'),
    @name@.note('values', shortened), @name@.note('default', undefaulted),
    @name@.note('constraint', CASE WHEN unconstrained THEN '{1}'::oid[] END);
  RETURN coalesce(shortened, undefaulted) IS NOT NULL;
END $$;
CREATE OR REPLACE FUNCTION @name@.distrust_all() RETURNS void LANGUAGE sql STABLE AS $$
  SELECT @name@.announce(ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])), 'UNKNOWN')
  WHERE @name@.guard() IS NOT NULL $$;
CREATE OR REPLACE FUNCTION @name@.keeps_name(namespace oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_namespace WHERE oid = namespace
    AND to_regnamespace(quote_ident(nspname)) = namespace AND (xmax = '0' OR @name@.running(xmax))) $$;
CREATE OR REPLACE FUNCTION @name@.handle(event text, tag text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  CASE event
  WHEN 'ddl_command_start' THEN
    PERFORM @name@.note_first_oid() WHERE CASE WHEN @name@.in_bulk() THEN @name@.first_oid() IS NULL ELSE true END;
    PERFORM set_config('@name@.own_labels', @name@.latest('@name@.own_labels()'), true)
    WHERE tag = 'ALTER TYPE';
  WHEN 'sql_drop' THEN
    IF @name@.latest('@name@.follow_drops()')::boolean AND tag <> 'ALTER TABLE' THEN
      PERFORM @name@.spread(tag, NULL::oid[], NULL::oid[]);
    END IF;
  WHEN 'commit' THEN
    PERFORM @name@.latest('@name@.announce_deferred(%s)', tag);
  ELSE
    IF tag = 'DROP OWNED' OR tag = 'ALTER SCHEMA'
       AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE @name@.keeps_name(objid)) THEN
      PERFORM @name@.follow_revoke();
      RETURN;
    END IF;
    IF tag = 'REVOKE' THEN
      IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('TABLE', 'SCHEMA')) THEN
        PERFORM @name@.follow_revoke();
      END IF;
      RETURN;
    END IF;
    PERFORM @name@.spread(tag, coalesce(array_agg(classid), '{}'), coalesce(array_agg(objid), '{}'))
    FROM pg_event_trigger_ddl_commands()
    WHERE classid IN ('pg_class'::regclass, 'pg_type'::regclass, 'pg_extension'::regclass)
      OR classid = 'pg_namespace'::regclass AND NOT @name@.keeps_name(objid);
  END CASE;
END $$;
CREATE OR REPLACE FUNCTION @name@.follow(event text, tag text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.handle(event, tag);
EXCEPTION WHEN object_in_use OR transaction_rollback OR insufficient_resources THEN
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
CREATE OR REPLACE FUNCTION @name@.on_drop_owned() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM @name@.follow(TG_EVENT, TG_TAG);
END $$;
DROP FUNCTION IF EXISTS @name@.spread(oid, oid, boolean), @name@.spread(oid[], oid[], boolean[]),
  @name@.spread(text, oid[], oid[], boolean[]), @name@.affected(text, oid[], oid[], boolean[]),
  @name@.note(text, int, text), @name@.touched(oid, boolean), @name@.dependants(oid, oid[]),
  @name@.locked_tables(), @name@.announce_alike(oid[], text), @name@.grant_like(regclass, oid),
  @name@.groups(text, oid[], oid[], jsonb, jsonb), @name@.affected(text, oid[], oid[], jsonb, jsonb),
  @name@.announce_lost_grants(oid[], int[]), @name@.follow_moves(oid[]), @name@.announce_grants(oid[]),
  @name@.subtransaction(), @name@.give_way(oid[]);
DROP TABLE IF EXISTS @name@.tidemark_scratch;
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_types (catalog oid, id oid)
WITH (vacuum_truncate = false);
CREATE OR REPLACE FUNCTION @name@.narrowed() RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  partial CONSTANT oid[] := ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])
      AND NOT has_table_privilege(reader, prrelid, 'SELECT'));
  closed CONSTANT oid[] := ARRAY(
    SELECT oid FROM pg_namespace
    WHERE oid > 0 AND @name@.mine(xmin) AND NOT has_schema_privilege(reader, oid, 'USAGE'));
BEGIN
  RETURN @name@.touched(partial)
    || ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (partial) AND @name@.mine(xmin))
    || CASE WHEN closed <> '{}' THEN @name@.followed(ARRAY(
      SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ANY (closed)
        AND classid = 'pg_class'::regclass AND @name@.shut_out(reader, objid, refobjid))) END;
END $$;
CREATE OR REPLACE FUNCTION @name@.announce_deferred(catalog oid, id oid) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF catalog <> 0 THEN
    PERFORM @name@.announce(@name@.followed(@name@.dependants(catalog, ARRAY[id], NULL)), 'DEFINITION');
  ELSE
    IF @name@.take_notes('judged') = '{}' THEN
      PERFORM @name@.announce(@name@.followed(@name@.take_notes('ungranted') || @name@.narrowed()), 'GRANTS');
    END IF;
    PERFORM @name@.note('judged', '{1}');
  END IF;
END $$;
CREATE OR REPLACE FUNCTION @name@.on_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM @name@.follow('commit', format('%s, %s', NEW.catalog, NEW.id));
  RETURN NULL;
END $$;
CREATE OR REPLACE FUNCTION @name@.announce_at_commit(catalog oid, id oid) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  place tid;
BEGIN
  IF to_regclass('@name@.tidemark_scratch_types') IS NOT NULL THEN
    SET CONSTRAINTS @name@.on_commit DEFERRED;
    INSERT INTO @name@.tidemark_scratch_types VALUES (catalog, id) RETURNING ctid INTO place;
    DELETE FROM @name@.tidemark_scratch_types WHERE ctid = place;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  PERFORM @name@.latest('@name@.announce_deferred(%s, %s)', catalog::text, id::text);
END $$;
CREATE OR REPLACE FUNCTION @name@.note_grants(ungranted oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.note('ungranted', ungranted);
  PERFORM @name@.take_notes('judged');
  PERFORM @name@.announce_at_commit(0, 0);
END $$;
CREATE OR REPLACE FUNCTION @name@.follow_revoke() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF @name@.take_notes('revoked') = '{}' THEN
    IF @name@.latest('@name@.narrowed()') = '{}' THEN
      RETURN;
    END IF;
    PERFORM @name@.emit('U', '') WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
  PERFORM @name@.note('revoked', '{1}'), @name@.note_grants('{}');
END $$;
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc) THEN
    CREATE CONSTRAINT TRIGGER on_commit AFTER INSERT ON @name@.tidemark_scratch_types
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION @name@.on_commit();
  END IF;
  IF EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc AND tgenabled <> 'A') THEN
    ALTER TABLE @name@.tidemark_scratch_types ENABLE ALWAYS TRIGGER on_commit;
  END IF;
END $$;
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
      RAISE WARNING 'Tidemark could not run %() (%)', step, SQLERRM;
    END;
  END LOOP;
  RETURN true;
END $$;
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
DO $$
DECLARE
  missing text;
BEGIN
  SELECT string_agg(format(
    E'DROP EVENT TRIGGER IF EXISTS %I;\nCREATE EVENT TRIGGER %1$I ON %s%s EXECUTE FUNCTION @name@.%I();\n'
      || 'ALTER EVENT TRIGGER %1$I ENABLE ALWAYS;',
    name, event, ' WHEN TAG IN (''' || replace(tags, ', ', ''', ''') || ''')', handler), E'\n')
  INTO missing FROM (VALUES
    ('@name@_start', 'ddl_command_start', 'ALTER TABLE, ALTER FOREIGN TABLE, ALTER TYPE', 'on_ddl'),
    ('@name@_drop', 'sql_drop', NULL, 'on_ddl'),
    ('@name@_end', 'ddl_command_end', 'ALTER TABLE, ALTER TYPE, ALTER DOMAIN, ALTER SCHEMA, '
       'ALTER EXTENSION, ALTER INDEX, ALTER SEQUENCE, ALTER VIEW, CREATE VIEW, '
       'ALTER MATERIALIZED VIEW, ALTER FOREIGN TABLE, REVOKE', 'on_ddl'),
    ('@name@_owned', 'ddl_command_end', 'DROP OWNED', 'on_drop_owned'),
    ('@name@_clash', 'ddl_command_end', 'CREATE PUBLICATION, ALTER PUBLICATION, ALTER TABLE', 'on_clash'),
    ('@name@_new', 'ddl_command_end', 'CREATE TABLE, CREATE TABLE AS, SELECT INTO, CREATE SCHEMA, '
       'ALTER TABLE, ALTER INDEX, ALTER SCHEMA, GRANT', 'on_arrival'),
    ('@name@_path', 'ddl_command_start', 'ALTER TABLE', 'note_path'),
    ('@name@_unlogged', 'ddl_command_start', 'ALTER TABLE', 'make_way')
  ) wanted (name, event, tags, handler)
  WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name AND evtenabled = 'A'
                    AND evttags IS NOT DISTINCT FROM string_to_array(tags, ', '));
  IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_rewrite') THEN
    missing := concat_ws(E'\n', missing, 'DROP EVENT TRIGGER @name@_rewrite;');
  END IF;
  IF missing IS NOT NULL THEN
    CALL @name@.attempt(missing);
  END IF;
END $$;
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_boot;
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_pos;
GRANT SELECT, UPDATE ON SEQUENCE @name@.stamp_boot, @name@.stamp_pos TO "@role@";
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
REVOKE ALL ON ALL ROUTINES IN SCHEMA @name@ FROM PUBLIC;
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
GRANT USAGE ON SCHEMA @name@ TO "@role@";
GRANT SELECT ON @name@.tidemark_state TO "@role@";
GRANT EXECUTE ON FUNCTION @name@.version, @name@.guard, @name@.has_secret, @name@.accepted_guard,
  @name@.accept_guard, @name@.mark, @name@.probe, @name@.log_restart_point, @name@.describe, @name@.bytewise,
  @name@.describe_since, @name@.parts, @name@.unsettled, @name@.mine, @name@.running, @name@.ahead,
  @name@.note_slot, @name@.pad_log, @name@.relayed, @name@.relayed_here, @name@.catalog_reach, @name@.seq_base, @name@.request, @name@.edit_gates,
  @name@.attachments, @name@.rights, @name@.note_rights, @name@.receipts, @name@.prepare_receipts,
  @name@.keyless_until, @name@.known_floor, @name@.touch_catalog, @name@.set_floor, @name@.adopt_slot, @name@.has_saved_snapshot,
  @name@.capture_role, @name@.note_capture_role, @name@.odd_money, @name@.shut_out,
  @name@.published, @name@.publish, @name@.clash, @name@.publish_generated_columns,
  @name@.protect_writes, @name@.select_tables, @name@.spares_readable TO "@role@";
SELECT @name@.prepare_receipts();
SELECT @name@.accept_guard(@name@.guard()) WHERE current_setting('@name@.guarded') = 'yes';
COMMIT;
CALL @name@.attempt($$SELECT pg_catalog.pg_terminate_backend(active_pid)
  FROM pg_catalog.pg_replication_slots WHERE slot_name = '@name@' AND database = pg_catalog.current_database();$$);
SELECT @name@.protect_writes();
SELECT @name@.select_tables(ARRAY[E'*']::text[], ARRAY[]::text[]);
