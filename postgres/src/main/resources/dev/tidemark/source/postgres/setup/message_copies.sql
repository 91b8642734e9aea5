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
