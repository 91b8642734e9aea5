BEGIN;
SET LOCAL search_path = pg_catalog, pg_temp;
SELECT pg_advisory_xact_lock(hashtext('@name@'));

-- The functions below run with their owner's rights, so nobody else may own their schema.
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_roles
             WHERE NOT rolsuper AND rolname <> current_user
               AND oid IN (SELECT nspowner FROM pg_namespace WHERE nspname = '@name@' UNION ALL
                           SELECT pubowner FROM pg_publication WHERE pubname = '@name@')) THEN
    RAISE 'the schema or publication @name@ belongs to another user; drop it first';
  END IF;
END $$;
CREATE SCHEMA IF NOT EXISTS @name@;

-- "secret" signs Tidemark's messages. "guard" is what guard() gave when the slot was made.
CREATE TABLE IF NOT EXISTS @name@.tidemark_state (
  single boolean PRIMARY KEY DEFAULT true CHECK (single),
  secret bytea NOT NULL,
  guard text NOT NULL DEFAULT '');
INSERT INTO @name@.tidemark_state (secret)
VALUES (uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid())) ON CONFLICT DO NOTHING;

-- Any user may log a message. The signature covers the transaction id, so none can be replayed.
CREATE OR REPLACE FUNCTION @name@.emit(kind text, payload bytea) RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  body bytea := '\x01'::bytea || convert_to(kind, 'UTF8') || payload;
BEGIN
  RETURN pg_logical_emit_message(true, '@name@',
    sha256((SELECT secret FROM @name@.tidemark_state)
           || int8send(pg_current_xact_id()::text::bigint) || sha256(body)) || body);
END $$;

-- Changes whenever an event trigger or the publication is touched; null while one is out of order.
CREATE OR REPLACE FUNCTION @name@.guard() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT string_agg(oid || '/' || xmin::text, ' ' ORDER BY oid) FROM (
    SELECT oid, xmin FROM pg_event_trigger
    WHERE evtfoid = to_regproc('@name@.on_ddl') AND evtenabled = 'A'
    UNION ALL
    SELECT oid, xmin FROM pg_publication p
    WHERE pubname = '@name@' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
      AND coalesce(to_jsonb(p) ->> 'pubgencols', 's') = 's') parts HAVING count(*) = 5);
END $$;

CREATE OR REPLACE FUNCTION @name@.accept_guard(seen text) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ UPDATE @name@.tidemark_state SET guard = seen $$;

-- A new relay makes the server decode again from such a point. It logs one itself every 15 s.
CREATE OR REPLACE FUNCTION @name@.log_restart_point() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF has_function_privilege(to_regprocedure('pg_log_standby_snapshot()'), 'EXECUTE') THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.mark(marks bytea[]) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  accepted text := (SELECT guard FROM @name@.tidemark_state);
  reached pg_lsn := pg_current_wal_insert_lsn();
  one bytea;
BEGIN
  IF accepted IS DISTINCT FROM @name@.guard() THEN
    PERFORM @name@.emit('G', convert_to(accepted, 'UTF8'));
  END IF;
  FOREACH one IN ARRAY marks LOOP
    reached := @name@.emit('M', one);
  END LOOP;
  RETURN reached - '0/0';
END $$;

-- Whether the log would carry the table's whole rows, and publishing it could break no write.
CREATE OR REPLACE FUNCTION @name@.publishable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation
                 AND relkind = 'r' AND relpersistence = 'p' AND relreplident = 'f')
    AND NOT EXISTS (SELECT FROM pg_attribute
                    WHERE attrelid = relation AND attgenerated = 'v' AND NOT attisdropped);
END $$;

-- True if the table is published whole, false if it has a filter, null if it is not published.
CREATE OR REPLACE FUNCTION @name@.published(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT to_jsonb(r) ->> 'prqual' IS NULL AND to_jsonb(r) ->> 'prattrs' IS NULL
          FROM pg_publication_rel r WHERE r.prrelid = relation
            AND (SELECT pubname FROM pg_publication WHERE oid = r.prpubid) = '@name@');
END $$;

-- Whether a collation is known to order text by its bytes.
CREATE OR REPLACE FUNCTION @name@.bytewise(collation_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT provider = 'b' OR provider = 'c' AND locale IN ('C', 'POSIX') FROM (
    SELECT collprovider::text, collcollate::text FROM pg_collation
    WHERE oid = collation_id AND collprovider <> 'd'
    UNION ALL
    SELECT coalesce(to_jsonb(d) ->> 'datlocprovider', 'c'), datcollate::text FROM pg_database d
    WHERE datname = current_database() AND collation_id = 100) found (provider, locale));
END $$;

-- The one description of a table, for capture, for reads and for the event triggers. It takes no
-- lock on the table. "recent" is true of every column that this transaction has touched.
CREATE OR REPLACE FUNCTION @name@.describe(relation oid) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN (SELECT json_build_object(
    'relation', c.oid::bigint, 'schema', n.nspname, 'table', c.relname,
    'logged', c.relpersistence = 'p', 'fullIdentity', c.relreplident = 'f',
    'published', coalesce(@name@.published(c.oid), false),
    'logsGenerated', current_setting('server_version_num')::int >= 180000,
    'encoding', getdatabaseencoding(),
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
        'generated', a.attgenerated::text, 'filled', a.atthasmissing, 'recent', age(a.xmin) <= 0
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
      SELECT coalesce(json_agg(json_build_object('primary', i.indisprimary, 'parts', (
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

CREATE OR REPLACE FUNCTION @name@.unpublish(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('ALTER PUBLICATION @name@ DROP TABLE ONLY %s', relation::regclass);
EXCEPTION WHEN undefined_object THEN
  NULL;
END $$;

-- Puts a table in the publication or takes it out, under a lock that blocks no writer. False if
-- the lock was not to be had. Autovacuum gives way to a patient call after deadlock_timeout.
CREATE OR REPLACE FUNCTION @name@.publish(relation oid, wanted boolean, patient boolean)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '250ms' SET deadlock_timeout = '50ms' AS $$
DECLARE
  qualified text := relation::regclass::text;
BEGIN
  wanted := wanted AND coalesce(has_table_privilege(session_user, relation, 'SELECT'), false);
  IF @name@.published(relation)
     IS NOT DISTINCT FROM nullif(wanted AND @name@.publishable(relation), false) THEN
    RETURN true;
  END IF;
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE %s',
                 qualified, CASE WHEN patient THEN '' ELSE 'NOWAIT' END);
  IF to_regclass(qualified) IS DISTINCT FROM relation THEN
    RETURN false;
  END IF;
  IF @name@.published(relation) IS NOT NULL THEN
    PERFORM @name@.unpublish(relation);
  END IF;
  IF wanted AND @name@.publishable(relation) THEN
    -- A copy may have been started just after the table left. It must hear that changes are missing.
    PERFORM @name@.announce(ARRAY[relation], 'DEFINITION');
    EXECUTE format('ALTER PUBLICATION @name@ ADD TABLE ONLY %s', qualified);
  END IF;
  RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_table OR invalid_schema_name
            OR syntax_error THEN
  RETURN false;
END $$;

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
  options text := 'publish = ''insert, update, delete, truncate''' || CASE
    WHEN current_setting('server_version_num')::int >= 180000
    THEN ', publish_generated_columns = stored' ELSE '' END;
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
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@') THEN
    EXECUTE format('CREATE PUBLICATION @name@ WITH (%s)', options);
  ELSIF @name@.guard() IS NULL THEN
    EXECUTE format('ALTER PUBLICATION @name@ SET (%s)', options);
  END IF;
END $$;

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA @name@ FROM PUBLIC;
-- Default privileges may have opened the new schema to others.
DO $$
DECLARE
  other text;
BEGIN
  FOR other IN
    SELECT CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_namespace, aclexplode(nspacl) WHERE nspname = '@name@' AND grantee <> nspowner
  LOOP
    EXECUTE format('REVOKE ALL ON SCHEMA @name@ FROM %s', other);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA @name@ TO @role@;
GRANT SELECT ON @name@.tidemark_state TO @role@;
GRANT EXECUTE ON FUNCTION @name@.guard, @name@.accept_guard, @name@.mark, @name@.describe,
  @name@.published, @name@.bytewise, @name@.publish, @name@.log_restart_point TO @role@;
COMMIT;

-- A running relay may hold an older secret.
SELECT pg_catalog.pg_terminate_backend(active_pid) FROM pg_catalog.pg_replication_slots
WHERE slot_name = '@name@' AND database = pg_catalog.current_database();
