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

CREATE OR REPLACE FUNCTION @name@.refill_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- Before the ledger is opened, so that it is not packed in the middle of the reading.
  LOCK @name@.tidemark_scratch_receipts IN ROW EXCLUSIVE MODE;
  INSERT INTO @name@.tidemark_scratch_receipts SELECT @name@.read_ledger() ON CONFLICT DO NOTHING;
END $$;

-- Removes the receipts that no relay will ask for, and those that a dump has brought from another log.
CREATE OR REPLACE FUNCTION @name@.trim_receipts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM @name@.tidemark_scratch_receipts WHERE pos <> 0 AND pos NOT BETWEEN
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
  PERFORM @name@.pack_ledger(id, ARRAY(SELECT pos FROM @name@.tidemark_scratch_receipts WHERE pos <> 0))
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
    PERFORM @name@.run('CREATE UNLOGGED TABLE @name@.tidemark_scratch_receipts (pos bigint PRIMARY KEY, ledger oid)
      WITH (vacuum_truncate = false)');
  END IF;
  PERFORM @name@.run(format('CREATE OR REPLACE TRIGGER refuse_others BEFORE INSERT OR UPDATE OR DELETE ON %s
                             EXECUTE FUNCTION @name@.refuse_others()', id))
  FROM unnest('{receipts, counters}'::text[]) part, to_regclass('@name@.tidemark_scratch_' || part) id
  WHERE id IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgname = 'refuse_others');
  PERFORM @name@.make_ledger() WHERE @name@.ledger() IS NULL;
  -- vacuumlo removes the large objects that no row names.
  INSERT INTO @name@.tidemark_scratch_receipts VALUES (0, @name@.ledger())
  ON CONFLICT (pos) DO UPDATE SET ledger = excluded.ledger;
  PERFORM @name@.pack_receipts();
  RETURN @name@.ledger() IS NOT NULL;
END $$;

-- The wanted receipt, if there is one, and the next ones. The log can show a commit long before queries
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
