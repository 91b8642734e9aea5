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
    PERFORM @name@.run($sql$CREATE EXTENSION pg_walinspect SCHEMA pg_catalog;
      SELECT @name@.revoke_strays(array_agg(objid)) FROM pg_extension e
      JOIN pg_depend ON refclassid = e.tableoid AND refobjid = e.oid WHERE extname = 'pg_walinspect'$sql$);
  END IF;
  RETURN @name@.record_inspector() IS NOT NULL;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $$;
