-- Logs the tables' new definitions. pgoutput streams a message under its top transaction's id, so
-- each names its own subtransaction: the youngest whose id this backend has locked.
CREATE OR REPLACE FUNCTION @name@.announce(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  subtransaction bigint;
BEGIN
  IF cardinality(relations) > 0 THEN
    PERFORM pg_logical_emit_message(true, '@name@', ''::text);
    SELECT transactionid::text::bigint INTO subtransaction FROM pg_locks
    WHERE locktype = 'transactionid' AND pid = pg_backend_pid() ORDER BY age(transactionid) LIMIT 1;
    PERFORM @name@.emit('A', convert_to(json_build_object(
      'subtransaction', subtransaction, 'relation', relation::bigint, 'cause', cause,
      'definition', CASE WHEN cause <> 'UNKNOWN' THEN @name@.describe(relation) END)::text, 'UTF8'))
    FROM unnest(relations) relation;
  END IF;
END $$;

-- Announces each published table that an object is part of: through inheritance, its schema, or
-- the types of its columns at any depth. "changed" says that stored values now read differently.
CREATE OR REPLACE FUNCTION @name@.spread(catalog_id oid, object_id oid, changed boolean)
RETURNS void LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  classes CONSTANT oid := 'pg_class'::regclass;
  types CONSTANT oid := 'pg_type'::regclass;
  reread oid[];
  kept oid[];
BEGIN
  WITH RECURSIVE reached (classid, objid, differs, direct) AS (
    SELECT catalog_id, object_id, changed, true
    UNION
    SELECT step.* FROM reached r, LATERAL (
      SELECT classes, inhrelid, r.differs, r.direct FROM pg_inherits
      WHERE r.classid = classes AND inhparent = r.objid
        AND (EXISTS (SELECT FROM pg_attribute WHERE attrelid = inhrelid AND age(xmin) <= 0)
          OR EXISTS (SELECT FROM pg_index WHERE indrelid = inhrelid AND age(xmin) <= 0))
      UNION ALL
      SELECT types, reltype, r.differs OR r.direct, false FROM pg_class
      WHERE r.classid = classes AND oid = r.objid AND reltype <> 0
      UNION ALL
      SELECT d.classid, d.objid, r.differs, false FROM pg_depend d
      WHERE r.classid <> classes AND d.refclassid = r.classid AND d.refobjid = r.objid
        AND d.classid IN (classes, types)) step),
  -- Above READ COMMITTED, this transaction may not see that a table has been published.
  tables AS (
    SELECT objid, bool_or(differs) AS differs FROM reached JOIN pg_class c ON c.oid = objid
    WHERE classid = classes AND relkind = 'r' AND relpersistence = 'p'
      AND (current_setting('transaction_isolation') <> 'read committed'
           OR @name@.published(objid) IS NOT NULL)
    GROUP BY objid)
  SELECT array_agg(objid) FILTER (WHERE differs), array_agg(objid) FILTER (WHERE NOT differs)
  INTO reread, kept FROM tables;
  PERFORM @name@.announce(reread, 'VALUES'), @name@.announce(kept, 'DEFINITION');
  PERFORM @name@.unpublish(relation) FROM unnest(reread || kept) relation
  WHERE NOT @name@.publishable(relation);
END $$;

-- Runs inside the application's DDL. It writes no row, so it waits for nobody.
CREATE OR REPLACE FUNCTION @name@.on_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  labels jsonb;
BEGIN
  CASE TG_EVENT
  WHEN 'ddl_command_start' THEN
    PERFORM set_config('@name@.labels',
      (SELECT coalesce(jsonb_object_agg(oid::text, enumlabel), '{}')::text FROM pg_enum), true);
  WHEN 'table_rewrite' THEN
    PERFORM @name@.announce(ARRAY[oid], 'VALUES') FROM pg_class
    WHERE oid = pg_event_trigger_table_rewrite_oid() AND relpersistence = 'p'
      AND (current_setting('transaction_isolation') <> 'read committed'
           OR @name@.published(oid) IS NOT NULL);
  WHEN 'sql_drop' THEN
    -- A table that left the publication, alone or because it was dropped.
    PERFORM @name@.announce(ARRAY(
      SELECT coalesce(gone.objid,
        to_regclass(format('%I.%I', link.address_names[1], link.address_names[2]))::oid)
      FROM pg_event_trigger_dropped_objects() link
      LEFT JOIN pg_event_trigger_dropped_objects() gone
        ON gone.object_type = 'table' AND gone.address_names = link.address_names
      WHERE link.object_type = 'publication relation' AND link.address_args = '{@name@}'), 'VALUES');
    PERFORM @name@.spread(classid, objid, true) FROM (
      SELECT DISTINCT classid, objid FROM pg_event_trigger_dropped_objects()
      WHERE classid = 'pg_class'::regclass AND objsubid > 0 AND NOT is_temporary) columns;
    PERFORM @name@.announce(ARRAY(
      SELECT DISTINCT relation FROM pg_event_trigger_dropped_objects(),
        to_regclass(CASE WHEN object_type = 'default value' AND NOT is_temporary
                         THEN format('%I.%I', address_names[1], address_names[2]) END) relation
      WHERE @name@.published(relation))::oid[], 'DEFAULT_DROPPED');
  ELSE
    IF TG_TAG = 'ALTER TYPE' THEN
      labels := current_setting('@name@.labels');
    END IF;
    PERFORM @name@.spread(classid, objid, EXISTS (
      SELECT FROM pg_enum WHERE enumtypid = objid AND enumlabel <> labels ->> oid::text))
    FROM (SELECT DISTINCT classid, objid FROM pg_event_trigger_ddl_commands()
          WHERE classid IN ('pg_class'::regclass, 'pg_type'::regclass, 'pg_namespace'::regclass,
                            'pg_extension'::regclass)) objects;
  END CASE;
EXCEPTION WHEN OTHERS THEN
  -- The DDL must go through. Not knowing what it did, have every table read again.
  RAISE WARNING 'Tidemark could not follow this command (%), and will read its tables again', SQLERRM;
  BEGIN
    PERFORM @name@.announce(ARRAY(
      SELECT prrelid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid
      WHERE pubname = '@name@'), 'UNKNOWN');
  EXCEPTION WHEN OTHERS THEN
    RAISE WARNING 'Tidemark could not say so either (%); run tidemark resnapshot --all', SQLERRM;
  END;
END $$;

-- What is in order is left untouched, so that running this script again costs no new copy.
DO $$
DECLARE
  wanted record;
BEGIN
  FOR wanted IN SELECT * FROM (VALUES
    ('@name@_start', 'ddl_command_start WHEN TAG IN (''ALTER TYPE'')'),
    ('@name@_rewrite', 'table_rewrite'),
    ('@name@_drop', 'sql_drop'),
    ('@name@_end', 'ddl_command_end WHEN TAG IN (''ALTER TABLE'', ''ALTER TYPE'', ''ALTER DOMAIN'',
       ''ALTER SCHEMA'', ''ALTER EXTENSION'', ''ALTER INDEX'', ''ALTER SEQUENCE'', ''ALTER VIEW'',
       ''CREATE VIEW'', ''ALTER MATERIALIZED VIEW'', ''ALTER FOREIGN TABLE'')')) t (name, event)
    WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name AND evtenabled = 'A')
  LOOP
    EXECUTE format('DROP EVENT TRIGGER IF EXISTS %I', wanted.name);
    EXECUTE format('CREATE EVENT TRIGGER %I ON %s EXECUTE FUNCTION @name@.on_ddl()',
                   wanted.name, wanted.event);
    EXECUTE format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', wanted.name);
  END LOOP;
END $$;
