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
    PERFORM @name@.run($sql$CREATE UNLOGGED TABLE @name@.tidemark_scratch_receipts (
      pos bigint PRIMARY KEY, bound bigint) WITH (vacuum_truncate = false);
      SELECT @name@.revoke_strays(ARRAY[to_regclass('@name@.tidemark_scratch_receipts')]);
      GRANT SELECT ON @name@.tidemark_scratch_receipts TO pg_database_owner$sql$);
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
