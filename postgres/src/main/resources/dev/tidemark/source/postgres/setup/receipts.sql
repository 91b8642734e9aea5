-- Some roles can read the secret, and so sign a message. They cannot write to this table, where emit()
-- leaves each message's position. It is unlogged, so that no publication carries it away, and so a
-- crash or a promotion empties it. A row with an opener says from where it is complete. That is the
-- row's own xmin, unless it has come out of a dump.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_receipts (pos bigint PRIMARY KEY, opener xid)
WITH (vacuum_truncate = false);

-- Every true message above this position has a receipt.
CREATE OR REPLACE FUNCTION @name@.receipts_since() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  since bigint;
BEGIN
  IF to_regclass('@name@.tidemark_scratch_receipts') IS NULL THEN
    RETURN pg_current_wal_insert_lsn() - '0/0';
  END IF;
  SELECT min(pos) INTO since FROM @name@.tidemark_scratch_receipts WHERE opener = xmin;
  IF since IS NULL THEN
    -- No message ends at an odd position.
    since := pg_current_wal_insert_lsn() - '0/0' + 1;
    INSERT INTO @name@.tidemark_scratch_receipts VALUES (since, pg_current_xact_id()::xid) ON CONFLICT DO NOTHING;
  END IF;
  DELETE FROM @name@.tidemark_scratch_receipts WHERE opener IS DISTINCT FROM xmin AND pos NOT BETWEEN
    (SELECT (restart_lsn - '0/0')::bigint FROM pg_replication_slots WHERE slot_name = '@name@')
    AND (SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint);
  RETURN since;
END $$;

-- The next receipts from this position on. The log can show a commit long before queries do, so the
-- wanted one is also looked for in the index, where a row that is not yet visible blocks its like.
CREATE OR REPLACE FUNCTION @name@.receipts(wanted bigint) RETURNS SETOF bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '5s' AS $$
BEGIN
  IF wanted <= @name@.receipts_since() THEN
    RETURN NEXT wanted;
    RETURN;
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
