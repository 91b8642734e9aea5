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
  @timeline@ $$;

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
