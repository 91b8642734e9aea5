BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL client_min_messages = warning;
SELECT pg_advisory_xact_lock(hashtext('@name@'));
SET LOCAL lock_timeout = '500ms';

-- The functions below run with their owner's rights, so nobody else may own their schema.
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

-- Managed services differ in what their administrators may do. The rest of the script goes on.
CREATE OR REPLACE PROCEDURE @name@.attempt(statements text) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE statements;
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
    IF @name@.version() > 3 THEN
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
  IF accepted IS NOT NULL AND to_regprocedure('@name@.guard()') IS NOT NULL THEN
    PERFORM set_config('@name@.guarded', 'yes', true) WHERE accepted = @name@.guard();
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.version() RETURNS int LANGUAGE sql AS 'SELECT 3';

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

DO $$
BEGIN
  IF NOT @name@.has_secret() THEN
    REFRESH MATERIALIZED VIEW @name@.tidemark_state;
    -- What was signed with a secret that is lost can no longer be read.
    COMMENT ON MATERIALIZED VIEW @name@.tidemark_state IS NULL;
  END IF;
END $$;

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

-- The main publication and the spares of spares.sql. The ids are numbers, so that a test against
-- them is a filter on a table's few rows in pg_publication_rel, and not an index probe for each.
CREATE OR REPLACE FUNCTION @name@.publications() RETURNS bigint[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid::bigint FROM pg_publication WHERE pubname = ANY ('{@publications@}'));
END $$;

-- Changes whenever an event trigger or a publication is touched; null while one is out of order.
CREATE OR REPLACE FUNCTION @name@.guard() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT string_agg(oid || '/' || xmin::text, ' ' ORDER BY oid) FROM (
    SELECT oid, xmin FROM pg_event_trigger
    WHERE evtfoid = to_regproc('@name@.on_ddl') AND evtenabled = 'A'
    UNION ALL
    -- Before version 18 the catalog lacks this column, and the name then means the outer one.
    SELECT ours.* FROM (SELECT 's'::"char") older (pubgencols), LATERAL (
      SELECT oid, xmin FROM pg_publication
      WHERE pubname = ANY ('{@publications@}')
        AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubgencols = 's') ours) parts
    HAVING count(*) = 4 + 32 AND @name@.has_secret());
END $$;

-- What guard() gave when the slot was made. It is no secret, so a comment can hold it.
CREATE OR REPLACE FUNCTION @name@.accepted_guard() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce((SELECT description FROM pg_description WHERE classoid = 'pg_class'::regclass
                   AND objoid = to_regclass('@name@.tidemark_state') AND objsubid = 0), '');
END $$;

CREATE OR REPLACE FUNCTION @name@.accept_guard(seen text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('COMMENT ON MATERIALIZED VIEW @name@.tidemark_state IS %L', seen);
END $$;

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
  RETURN reached - '0/0';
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
        'delimiter', CASE WHEN b.typcategory = 'A' THEN nullif(b.typdelim::text, ',') END,
        'inputs', CASE WHEN a.attgenerated = '' THEN '{}' ELSE ARRAY(
          SELECT i.attname::text FROM pg_attrdef e
          JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = e.oid
            AND d.refclassid = 'pg_class'::regclass AND d.refobjid = e.adrelid AND d.deptype = 'n'
          JOIN pg_attribute i ON i.attrelid = e.adrelid AND i.attnum = d.refobjsubid
          WHERE e.adrelid = a.attrelid AND e.adnum = a.attnum) END,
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

-- Always empty. Being unlogged, it is in no publication.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch () WITH (vacuum_truncate = false);

-- The id of the running subtransaction. No function gives it, and pg_locks costs as much as the
-- transaction has locks, but a new row bears it. Nobody else sees that row, so nobody waits for it.
CREATE OR REPLACE FUNCTION @name@.subtransaction() RETURNS bigint
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  place tid;
  id xid;
BEGIN
  INSERT INTO @name@.tidemark_scratch DEFAULT VALUES RETURNING ctid, xmin INTO place, id;
  DELETE FROM @name@.tidemark_scratch WHERE ctid = place;
  RETURN id::text::bigint;
END $$;

-- Sorts tables into groups that describe() would tell apart only by their ids and names. Describing
-- takes twenty times as long as this, and thousands of partitions make only a few groups.
-- A trait is one catalog row, such as a column, with the tables that have it. Whatever describe()
-- reads about a table must be part of one.
CREATE OR REPLACE FUNCTION @name@.alike(relations oid[]) RETURNS SETOF oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_sort = off AS $$
BEGIN
  IF cardinality(relations) <= 1 THEN
    RETURN QUERY SELECT relations WHERE relations <> '{}';
    RETURN;
  END IF;
  RETURN QUERY WITH existing (tables) AS (
    SELECT array_agg(oid) FROM pg_class WHERE oid = ANY (relations)
    GROUP BY relnamespace, relkind, relpersistence, relreplident),
  present AS MATERIALIZED (SELECT ARRAY(SELECT unnest(tables) FROM existing) AS ids),
  columns (tables, place, generated) AS (
    SELECT array_agg(attrelid), attnum, attgenerated <> '' FROM pg_attribute
    WHERE attrelid = ANY ((SELECT ids FROM present)::oid[]) AND attnum > 0 AND NOT attisdropped
    GROUP BY attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated,
      atthasmissing, age(xmin) <= 0),
  traits (tables) AS (
    SELECT tables FROM existing
    UNION ALL
    SELECT tables FROM columns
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

-- Logs the new definition of a group of alike tables. pgoutput streams a message under its top
-- transaction's id, so the message names its own subtransaction, which may yet be rolled back.
CREATE OR REPLACE FUNCTION @name@.announce_alike(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
BEGIN
  PERFORM @name@.emit('D', convert_to(json_build_object(
    'subtransaction', @name@.subtransaction(), 'cause', cause,
    'definition', CASE WHEN cause <> 'UNKNOWN' THEN @name@.describe(relations[1]) END,
    'relations', relations::bigint[],
    'parents', CASE WHEN cause IN ('CREATED', 'ATTACHED') THEN ARRAY(
      SELECT json_build_object('schema', nspname, 'table', relname)
      FROM pg_partition_ancestors(relations[1]) WITH ORDINALITY above
      JOIN pg_class c ON c.oid = relid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE ordinality > 1 ORDER BY ordinality) END,
    'names', (SELECT json_object_agg(oid, relname) FROM pg_class
              WHERE cause <> 'UNKNOWN' AND oid = ANY (relations)))::text, 'UTF8'));
  -- Decoding orders a message by where its record ends, and a row by where its record begins. So
  -- the next row would tie with this message, and across subtransactions it could be sent first.
  PERFORM pg_logical_emit_message(true, '@name@', ''::text);
END $$;

CREATE OR REPLACE FUNCTION @name@.announce(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.announce_alike(tables, cause) FROM @name@.alike(relations) tables
  WHERE cardinality(relations) > 0;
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

-- Those of these tables whose columns or indexes this transaction may have changed.
CREATE OR REPLACE FUNCTION @name@.touched(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT attrelid FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0 AND age(xmin) <= 0
    UNION
    SELECT indrelid FROM pg_index WHERE indrelid = ANY (relations) AND age(xmin) <= 0);
END $$;

-- The tables that these types, schemas or extensions are part of, at any depth of types.
CREATE OR REPLACE FUNCTION @name@.dependants(catalog oid, objects oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  tables oid[] := '{}';
  seen oid[] := '{}';
  found oid[];
BEGIN
  WHILE objects <> '{}' LOOP
    seen := seen || CASE WHEN catalog = 'pg_type'::regclass THEN objects END;
    SELECT array_agg(objid) FILTER (WHERE classid = 'pg_class'::regclass),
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
  RETURN CASE WHEN note = @name@.signed(id) THEN id END;
END $$;

-- Above READ COMMITTED, this transaction does not see a child that a table got after its snapshot,
-- though its commands reach that child. They have locked it, and pg_locks knows no snapshot.
CREATE OR REPLACE FUNCTION @name@.locked_tables() RETURNS oid[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
               AND locktype = 'relation' AND mode = 'AccessExclusiveLock') $$;

-- Those of these tables that have got a new file since the counter stood at "since". It wraps
-- around. If it could not be read, that is every table which has ever got one. Reading it ends a
-- subtransaction, which is slow after a large command, so the next 2^18 ids count without asking.
CREATE OR REPLACE FUNCTION @name@.rewritten(relations oid[], since bigint) RETURNS oid[]
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class
    WHERE oid = ANY (relations) AND relkind = 'r' AND relfilenode <> oid AND age(xmin) <= 0
      AND CASE WHEN (relfilenode::bigint - since) & 4294967295 < 262144 THEN true
          ELSE (relfilenode::bigint - since) & 4294967295
            <= (SELECT (@name@.next_oid() - since) & 4294967295) END IS NOT FALSE);
END $$;

-- The triggers of one command pass on what they found in settings that last for the transaction.
CREATE OR REPLACE FUNCTION @name@.note(cause text, ids oid[]) RETURNS text LANGUAGE sql AS $$
  SELECT set_config(setting, concat(current_setting(setting, true), ' ', array_to_string(ids, ' ')), true)
  FROM concat('@name@.', cause) setting
$$;

-- Empties the notes. Any user can write a setting, so this passes over what is no id.
CREATE OR REPLACE FUNCTION @name@.take_notes(cause text) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  notes CONSTANT text := current_setting('@name@.' || cause, true);
BEGIN
  PERFORM set_config('@name@.' || cause, '', true);
  RETURN ARRAY(SELECT least(note::bigint, 4294967295)::oid FROM string_to_table(notes, ' ') note
               WHERE length(note) BETWEEN 1 AND 10 AND ltrim(note, '0123456789') = '');
END $$;

-- Each table that was noted, or that one of these objects is part of, and why it is announced.
-- "changed" says that an object's stored values now read differently.
CREATE OR REPLACE FUNCTION @name@.affected(tag text, catalogs oid[], objects oid[], changed boolean[])
RETURNS TABLE (cause text, relations oid[]) LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_sort = off AS $$
DECLARE
  classes CONSTANT oid := 'pg_class'::regclass;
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
  given record;
BEGIN
  -- A forged note must not have somebody else's table read again, so it counts only if that was altered.
  altered := altered
    || @name@.touched(ARRAY(SELECT unnest(shortened || undefaulted) EXCEPT SELECT unnest(altered)));
  IF current_setting('transaction_isolation') <> 'read committed' AND (tag = 'ALTER TYPE' OR EXISTS (
    SELECT FROM pg_class WHERE oid = ANY (parents) AND (relhassubclass OR relkind IN ('p', 'f', 'c'))))
  THEN
    altered := altered
      || @name@.touched(ARRAY(SELECT unnest(@name@.locked_tables()) EXCEPT SELECT unnest(altered)));
  END IF;
  differing := @name@.dependants('pg_type'::regclass, @name@.row_types(described || altered));
  FOR given IN
    SELECT classid, differs, array_agg(objid) AS ids
    FROM unnest(catalogs, objects, changed) given (classid, objid, differs)
    WHERE classid <> classes GROUP BY classid, differs
  LOOP
    IF given.differs THEN
      differing := differing || @name@.dependants(given.classid, given.ids);
    ELSE
      described := described || @name@.dependants(given.classid, given.ids);
    END IF;
  END LOOP;
  IF tag = 'ALTER TYPE' THEN
    -- It alters the tables that are of the type, and those that inherit from them.
    differing := @name@.family(differing);
    altered := altered || @name@.touched(@name@.family(described));
  END IF;
  IF tag IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'ALTER TYPE') THEN
    -- A new file alone, as after SET TABLESPACE, holds the same values.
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
          UNION ALL SELECT unnest(described), 'described' UNION ALL SELECT unnest(shortened), 'shortened'
          UNION ALL SELECT unnest(undefaulted), 'undefaulted') reached (relation, kind)
    GROUP BY relation) reasons
  WHERE reason IS NOT NULL GROUP BY reason;
END $$;

-- Announces the published tables among those that a command has affected.
CREATE OR REPLACE FUNCTION @name@.spread(tag text, catalogs oid[], objects oid[], changed boolean[])
RETURNS void LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
DECLARE
  found record;
BEGIN
  FOR found IN
    -- Above READ COMMITTED, this transaction may not see that a table has been published.
    SELECT cause, tables FROM @name@.affected(tag, catalogs, objects, changed), @name@.alike(
      CASE WHEN current_setting('transaction_isolation') = 'read committed'
      THEN ARRAY(SELECT prrelid FROM pg_publication_rel WHERE prrelid = ANY (relations)
                 AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]) GROUP BY prrelid)
      ELSE ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (relations)
                 AND relkind = 'r' AND relpersistence = 'p' GROUP BY oid) END) tables
  LOOP
    PERFORM @name@.announce_alike(found.tables, found.cause);
    IF NOT @name@.publishable(found.tables[1]) THEN
      PERFORM @name@.unpublish_all(found.tables);
    END IF;
  END LOOP;
END $$;

-- One command takes all out of a publication, unless one of them turns out not to be in it.
-- A transaction that has made a partition keeps a publication locked to its end, and these tables'
-- writers are queued behind this one, so it waits only briefly. Tables with a key as their identity
-- can stay until a node takes them out. Others could not be updated, so their DDL must not commit.
CREATE OR REPLACE FUNCTION @name@.unpublish_all(relations oid[]) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  holder name;
  members regclass[];
BEGIN
  FOR holder, members IN
    SELECT publication, array_agg(relation)
    FROM unnest(relations) relation, unnest(@name@.holders(relation)) publication GROUP BY publication
  LOOP
    BEGIN
      EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', holder, array_to_string(members, ', ONLY '));
    EXCEPTION WHEN undefined_object THEN
      PERFORM @name@.unpublish(relation) FROM unnest(members) relation;
    END;
  END LOOP;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  IF EXISTS (SELECT FROM pg_class c WHERE oid = ANY (relations) AND NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indimmediate
      AND CASE c.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END))
  THEN
    RAISE object_in_use USING HINT = 'Try again.', MESSAGE = format(
      'Tidemark must take %s out of its publication, or its updates would fail, but another transaction is changing that publication',
      relations[1]::regclass);
  END IF;
END $$;

-- Announces the tables that left the publication, alone or because they were dropped, and notes
-- those that lost a column or a default. True if there are any of the latter.
CREATE OR REPLACE FUNCTION @name@.follow_drops() RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET enable_sort = off SET jit = off AS $$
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

CREATE OR REPLACE FUNCTION @name@.follow(event text, tag text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  labels jsonb;
BEGIN
  CASE event
  WHEN 'ddl_command_start' THEN
    IF @name@.first_oid() IS NULL THEN
      PERFORM set_config('@name@.first_oid', coalesce(@name@.signed(@name@.next_oid()), ''), true);
    END IF;
    PERFORM set_config('@name@.labels',
      (SELECT coalesce(jsonb_object_agg(oid::text, enumlabel), '{}')::text FROM pg_enum), true)
    WHERE tag = 'ALTER TYPE';
  WHEN 'sql_drop' THEN
    -- ALTER TABLE fires one more trigger, which takes the notes.
    IF @name@.follow_drops() AND tag <> 'ALTER TABLE' THEN
      PERFORM @name@.spread(tag, NULL, NULL, NULL::boolean[]);
    END IF;
  ELSE
    IF tag = 'ALTER TYPE' THEN
      labels := current_setting('@name@.labels');
    END IF;
    PERFORM @name@.spread(tag, array_agg(classid), array_agg(objid), array_agg(EXISTS (
      SELECT FROM pg_enum WHERE enumtypid = objid AND enumlabel <> labels ->> oid::text)))
    FROM pg_event_trigger_ddl_commands()
    WHERE classid IN ('pg_class'::regclass, 'pg_type'::regclass, 'pg_namespace'::regclass,
                      'pg_extension'::regclass);
  END CASE;
EXCEPTION WHEN object_in_use THEN
  RAISE;
WHEN OTHERS THEN
  -- The DDL must go through. Not knowing what it did, have every table read again.
  RAISE WARNING 'Tidemark could not follow this command (%), and will read its tables again', SQLERRM;
  BEGIN
    PERFORM @name@.announce(ARRAY(
      SELECT prrelid FROM pg_publication_rel
      WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])), 'UNKNOWN');
  EXCEPTION WHEN OTHERS THEN
    RAISE WARNING 'Tidemark could not say so either (%); run tidemark resnapshot --all', SQLERRM;
  END;
END $$;

-- Runs inside the application's DDL. It waits for nobody, unless a table must leave the publication.
CREATE OR REPLACE FUNCTION @name@.on_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM @name@.follow(TG_EVENT, TG_TAG);
END $$;

-- Only now, as dropping fires the trigger, and those of earlier releases call these functions.
DROP FUNCTION IF EXISTS @name@.spread(oid, oid, boolean), @name@.spread(oid[], oid[], boolean[]),
  @name@.note(text, int, text), @name@.touched(oid, boolean);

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
            AND (SELECT pubname FROM pg_publication WHERE oid = r.prpubid) = ANY ('{@publications@}')
          LIMIT 1);
END $$;

-- The publications that may have the table. Above READ COMMITTED, a transaction does not see what
-- was published after it began: in the main publication by a node, or in any by an ATTACH.
CREATE OR REPLACE FUNCTION @name@.holders(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN coalesce(
    (SELECT array_agg(pubname) FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
     WHERE prrelid = relation AND pubname = ANY ('{@publications@}')),
    (SELECT array_agg(pubname) FROM pg_publication
     WHERE pubname = ANY ('{@publications@}') AND pg_partition_root(relation) IS NOT NULL
       AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation)),
    '{@name@}');
END $$;

CREATE OR REPLACE FUNCTION @name@.unpublish(relation oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder name;
BEGIN
  FOREACH holder IN ARRAY @name@.holders(relation) LOOP
    BEGIN
      EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', holder, relation::regclass);
    EXCEPTION WHEN undefined_object THEN
      NULL;
    END;
  END LOOP;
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
WHEN insufficient_privilege THEN
  -- The table has an owner for whom this function's owner cannot act. Waiting would not help.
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

-- The role that Tidemark logs in as: the one that may use this schema.
CREATE OR REPLACE FUNCTION @name@.capture_role() RETURNS oid LANGUAGE sql STABLE AS $$
  SELECT grantee FROM pg_namespace, aclexplode(nspacl) WHERE nspname = '@name@'
  ORDER BY grantee = nspowner LIMIT 1 $$;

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

-- Whether the table may be given REPLICA IDENTITY FULL and be published.
CREATE OR REPLACE FUNCTION @name@.capturable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @name@.loggable(relation) AND @name@.clash(relation) IS NULL
    AND (SELECT pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
         FROM pg_class WHERE oid = relation);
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

-- Lets Tidemark read a table and makes the log carry its old rows, unless it cannot be captured.
-- Time has passed since the script was printed, so that is asked again, at last under the lock.
-- "tolerated" are the columns that may print other objects' names.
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
      AND @name@.shows_every_row(c.oid) AND ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND format_type(CASE WHEN atttypid < 16384 THEN atttypid ELSE (
        WITH RECURSIVE chain (under) AS (
          SELECT atttypid
          UNION ALL SELECT (SELECT typbasetype FROM pg_type WHERE oid = under)
          FROM chain WHERE under >= 16384)
        SELECT min(under) FROM chain) END, NULL) ~ '^(reg[a-z]+|aclitem)([[]])?$' ORDER BY attnum) <@ tolerated::text[];
    IF NOT FOUND THEN
      RAISE WARNING '% cannot be captured, and is left as it is', qualified
      USING HINT = 'tidemark check says why, and what to do.';
      RETURN;
    END IF;
    EXIT WHEN target.relreplident = 'f' OR target.relkind = 'p';
    EXECUTE format(CASE locked WHEN 0 THEN 'LOCK TABLE ONLY %s'
                               ELSE 'ALTER TABLE ONLY %s REPLICA IDENTITY FULL' END, qualified);
  END LOOP;
  IF NOT has_schema_privilege(reader, target.relnamespace, 'USAGE') THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %I TO %s', schema_name, reader);
  END IF;
  -- Whoever has granted single columns means to keep the others back.
  IF NOT has_any_column_privilege(reader, target.oid, 'SELECT') THEN
    EXECUTE format('GRANT SELECT ON %s TO %s', qualified, reader);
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

-- Takes REPLICA IDENTITY FULL back from each table that another publication now clashes with, and
-- gives it a key as its identity. The application's writes matter more than the table's capture.
-- A table with no key is left: PostgreSQL refuses its updates under any identity.
CREATE OR REPLACE FUNCTION @name@.give_way(relations oid[]) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms'
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  reader CONSTANT oid := (SELECT oid FROM pg_roles WHERE oid = @name@.capture_role() AND NOT rolsuper);
  relation regclass;
  publication text;
  identity text;
BEGIN
  FOR relation, publication IN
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
    ORDER BY listed DESC, pubname LIMIT 1) ->> 'publication' FROM pg_class c
    WHERE oid = ANY (relations) AND relkind = 'r' AND relpersistence = 'p' AND relreplident = 'f'
      AND pg_has_role(relowner, 'USAGE')
  LOOP
    CONTINUE WHEN publication IS NULL OR @name@.published(relation) IS NULL
      AND has_any_column_privilege(reader, relation, 'SELECT') IS NOT TRUE;
    -- The best key is one that every column list includes, and that has no generated column.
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
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', relation, identity);
    -- The event triggers do this too, but may be off.
    PERFORM @name@.unpublish(relation);
    RAISE WARNING 'Tidemark no longer captures %, and has set its replica identity to %', relation, identity
    USING DETAIL = format('With REPLICA IDENTITY FULL, the publication %s would make its updates fail.', publication),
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

-- For clashes that no DDL has brought: those from an upgrade of PostgreSQL, or from before 0.4.0.
CREATE OR REPLACE FUNCTION @name@.protect_writes() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ SELECT @name@.give_way(array_agg(relation))
      FROM @name@.exposed(ARRAY(SELECT oid FROM pg_class WHERE relreplident = 'f')) relation
      HAVING count(*) > 0 $$;

-- A clash comes with a publication, a generated column, or a table's move under a publication.
CREATE OR REPLACE FUNCTION @name@.on_clash() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
BEGIN
  PERFORM @name@.publish_generated_columns();
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname <> ALL ('{@publications@}')) THEN
    RETURN;
  END IF;
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
             WHERE object_type IN ('publication', 'publication namespace')) THEN
    PERFORM @name@.protect_writes();
  ELSE
    PERFORM @name@.give_way(array_agg(relation)) FROM @name@.exposed(ARRAY(
      SELECT coalesce(prrelid, objid) FROM pg_event_trigger_ddl_commands()
      LEFT JOIN pg_publication_rel r ON object_type = 'publication relation' AND r.oid = objid
      WHERE classid = 'pg_class'::regclass OR prrelid IS NOT NULL)) relation
    HAVING count(*) > 0;
  END IF;
END $$;

-- From PostgreSQL 15 on, a transaction that adds a table to a publication keeps that publication
-- locked until it ends. A new partition must be added by the transaction that makes it, which must
-- not wait for another. So there are spare publications, named with "$" and a number, and the relay
-- reads them all. Nodes add to the main one, which a long migration therefore leaves free.

-- Whether the relay can name the spares. Before 18, decoding fails at a change from before a named
-- publication was made. So spares that were added beside an existing slot are left empty until the
-- slot needs no catalog from before them. Once one has a table, that must have been so.
--
-- Version 14 takes no such lock, and must not be given several names: if another transaction changes
-- a publication while it goes through them for a partition, it leaves that partition's changes out.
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
  -- age() is good for 2^31 transactions, and a restored dump brings another cluster's id.
  RETURN NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '@name@'
                       AND since BETWEEN 0 AND 2147483647 AND age(made::xid) <= age(catalog_xmin))
    OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
               WHERE pubname = ANY ('{@publications@}') AND pubname <> '@name@');
END $$;

-- False if no spare is free. A transaction with many partitions keeps to the one that it holds.
CREATE OR REPLACE FUNCTION @name@.add_to_spare(relation regclass) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  held CONSTANT text := current_setting('@name@.spare', true);
  spare name;
BEGIN
  FOR spare IN
    SELECT pubname FROM pg_publication WHERE pubname = ANY ('{@publications@}') AND pubname <> '@name@' AND (SELECT @name@.spares_readable())
    ORDER BY pubname IS DISTINCT FROM held, random()
  LOOP
    BEGIN
      EXECUTE format('ALTER PUBLICATION %I ADD TABLE ONLY %s', spare, relation);
      -- A relay that began before the spares were readable must begin again.
      PERFORM @name@.emit('S', ''), set_config('@name@.spare', spare, true);
      RETURN true;
    EXCEPTION WHEN lock_not_available THEN
      NULL;
    END;
  END LOOP;
  RETURN false;
END $$;

-- The patterns of source.include and source.exclude, for the trigger below, which must work while
-- no node runs. They are kept in a comment, as that survives a crash and is in no publication.
CREATE OR REPLACE FUNCTION @name@.select_tables(include text[], exclude text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  selection CONSTANT text := json_build_object('include', include, 'exclude', exclude);
BEGIN
  IF obj_description('@name@.listed'::regproc, 'pg_proc') IS DISTINCT FROM selection THEN
    EXECUTE format('COMMENT ON FUNCTION @name@.listed IS %L', selection);
  END IF;
END $$;

-- The table's own name if "include" or "exclude" has it, or else the longest pattern that it matches.
CREATE OR REPLACE FUNCTION @name@.closest(relation oid, list text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT pattern FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace,
      json_array_elements_text(obj_description('@name@.listed'::regproc, 'pg_proc')::json -> list) pattern
    WHERE c.oid = relation AND n.nspname || '.' || c.relname
      LIKE replace(regexp_replace(pattern, E'[%_\\\\]', E'\\\\\\&', 'g'), '*', '%')
    ORDER BY strpos(pattern, '*') > 0, length(pattern) DESC, pattern COLLATE "C" LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION @name@.listed(relation oid, list text) RETURNS boolean
LANGUAGE sql STABLE AS $$ SELECT @name@.closest(relation, list) IS NOT NULL $$;

-- Whether the patterns select a partition. Nodes trust what is published, so this must hold back
-- what they would: a part of an excluded table, unless it is included more closely than that table.
CREATE OR REPLACE FUNCTION @name@.selected(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  inclusion CONSTANT text := @name@.closest(relation, 'include');
BEGIN
  RETURN inclusion IS NOT NULL AND NOT EXISTS (
    SELECT FROM pg_partition_ancestors(relation)
    WHERE @name@.listed(relid, 'exclude') AND @name@.closest(relid, 'include') = inclusion);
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
    WHERE has_any_column_privilege(reader, member, 'SELECT') LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION @name@.grant_like(relation regclass, precedent oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  namespace CONSTANT regnamespace := (SELECT relnamespace FROM pg_class WHERE oid = relation);
  reader CONSTANT regrole := @name@.capture_role();
BEGIN
  IF NOT has_any_column_privilege(reader, relation, 'SELECT') THEN
    EXECUTE format('GRANT SELECT %s ON %s TO %s', (
      SELECT '(' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute
      WHERE NOT has_table_privilege(reader, precedent, 'SELECT')
        AND attrelid = precedent AND attnum > 0 AND NOT attisdropped
        AND has_column_privilege(reader, precedent, attnum, 'SELECT')), relation, reader);
  END IF;
  IF NOT has_schema_privilege(reader, namespace, 'USAGE') THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %s TO %s', namespace, reader);
  END IF;
END $$;

-- Logs a new partition's changes from here on. One that has never had a row has lost none.
-- Writers may be queued behind this transaction, so with no spare free it waits only briefly for
-- the main publication. Failing that, the coordinator adds the table and announces a gap.
CREATE OR REPLACE FUNCTION @name@.publish_partition(relation regclass) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '200ms' AS $$
BEGIN
  IF NOT @name@.add_to_spare(relation) THEN
    EXECUTE format('ALTER PUBLICATION @name@ ADD TABLE ONLY %s', relation);
  END IF;
  PERFORM @name@.announce_alike(ARRAY[relation::oid], CASE
    WHEN pg_relation_size(relation) = 0 AND pg_relation_filenode(relation) = relation::oid
    THEN 'CREATED' ELSE 'ATTACHED' END);
EXCEPTION WHEN lock_not_available THEN
  -- The transaction's other partitions need not wait in turn.
  PERFORM set_config('@name@.publication_busy', 'yes', true);
END $$;

-- Does for a new partition what the set-up script would. The command that made it holds its
-- exclusive lock, so this adds none.
CREATE OR REPLACE FUNCTION @name@.adopt(relation regclass) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '50ms' AS $$
DECLARE
  precedent oid;
BEGIN
  IF @name@.selected(relation) AND @name@.capturable(relation) AND @name@.shows_every_row(relation) THEN
    precedent := @name@.precedent(relation);
  END IF;
  IF precedent IS NOT NULL THEN
    -- Another transaction's partition can pass for a new one, and must not be waited for.
    EXECUTE format('LOCK TABLE ONLY %s NOWAIT', relation);
    PERFORM @name@.grant_like(relation, precedent);
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation);
    PERFORM @name@.publish_partition(relation)
    WHERE current_setting('@name@.publication_busy', true) IS DISTINCT FROM 'yes';
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Tidemark could not capture the partition % (%); run tidemark check', relation, SQLERRM;
END $$;

-- Finds the partitions that a command has created or attached, with those below them. It reads the
-- catalog and no more, so it takes no lock and cannot fail. ATTACH reports only the parent.
CREATE OR REPLACE FUNCTION @name@.on_partition() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  relation oid;
BEGIN
  FOR relation IN
    WITH RECURSIVE commands AS (
      SELECT DISTINCT objid, command_tag FROM pg_event_trigger_ddl_commands()
      WHERE object_type = 'table'),
    added (member) AS (
      SELECT objid FROM commands WHERE command_tag = 'CREATE TABLE'
      UNION
      SELECT inhrelid FROM commands JOIN pg_inherits i ON inhparent = objid WHERE age(i.xmin) <= 0
      UNION
      SELECT inhrelid FROM added JOIN pg_inherits ON inhparent = member)
    SELECT member FROM added JOIN pg_class c ON c.oid = member
    WHERE relispartition AND relkind = 'r' AND relpersistence = 'p' AND NOT EXISTS (
      SELECT FROM pg_publication_rel WHERE prrelid = member
        AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]))
    ORDER BY member
  LOOP
    PERFORM @name@.adopt(relation);
  END LOOP;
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
  IF to_regclass('@name@.tidemark_upgrade') IS NULL THEN
    CREATE DOMAIN @name@.mended AS int CHECK (@name@.mend_after_upgrade());
    CREATE MATERIALIZED VIEW @name@.tidemark_upgrade AS SELECT unnest('{1, 1}'::int[]) AS one;
    CREATE INDEX ON @name@.tidemark_upgrade ((one::@name@.mended));
  END IF;
END $$;
ANALYZE @name@.tidemark_upgrade;

-- What is in order is left untouched, so that running this script again costs no new copy. Triggers
-- fire in the order of their names, and "clash" must see a table while it is still published.
-- Without "clash" or "partition" the log is still whole, so guard() leaves those two out.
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
       'ALTER MATERIALIZED VIEW, ALTER FOREIGN TABLE', 'on_ddl'),
    ('@name@_clash', 'ddl_command_end', 'CREATE PUBLICATION, ALTER PUBLICATION, ALTER TABLE', 'on_clash'),
    ('@name@_partition', 'ddl_command_end', 'CREATE TABLE, ALTER TABLE, CREATE SCHEMA', 'on_partition')
  ) wanted (name, event, tags, handler)
  WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name AND evtenabled = 'A'
                    AND evttags IS NOT DISTINCT FROM string_to_array(tags, ', '));
  -- Earlier releases had this one.
  IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_rewrite') THEN
    missing := concat_ws(E'\n', missing, 'DROP EVENT TRIGGER @name@_rewrite;');
  END IF;
  IF missing IS NOT NULL THEN
    CALL @name@.attempt(missing);
  END IF;
END $$;

-- Stamps, by which a standby shows how far it has followed which primary. Sequences suit this: they
-- are replicated, take no row lock, leave no dead rows, and are in no publication of tables.
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_boot;
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_pos;
GRANT SELECT, UPDATE ON SEQUENCE @name@.stamp_boot, @name@.stamp_pos TO "@role@";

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

REVOKE ALL ON ALL ROUTINES IN SCHEMA @name@ FROM PUBLIC;
-- Default privileges may have opened the new schema to others.
DO $$
DECLARE
  other text;
BEGIN
  FOR other IN
    SELECT CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_namespace, aclexplode(nspacl || (
      SELECT relacl FROM pg_class WHERE oid = '@name@.tidemark_state'::regclass))
    WHERE nspname = '@name@' AND grantee <> nspowner
  LOOP
    EXECUTE format('REVOKE ALL ON @name@.tidemark_state FROM %s', other);
    EXECUTE format('REVOKE ALL ON SCHEMA @name@ FROM %s', other);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA @name@ TO "@role@";
GRANT SELECT ON @name@.tidemark_state TO "@role@";
GRANT EXECUTE ON FUNCTION @name@.version, @name@.guard, @name@.has_secret, @name@.accepted_guard,
  @name@.accept_guard, @name@.mark, @name@.probe, @name@.log_restart_point, @name@.describe, @name@.bytewise,
  @name@.published, @name@.publish, @name@.clash, @name@.publish_generated_columns,
  @name@.protect_writes, @name@.select_tables, @name@.spares_readable TO "@role@";

SELECT @name@.accept_guard(@name@.guard()) WHERE current_setting('@name@.guarded') = 'yes';
COMMIT;

-- A running relay may hold an older secret or guard.
CALL @name@.attempt($$SELECT pg_catalog.pg_terminate_backend(active_pid)
  FROM pg_catalog.pg_replication_slots WHERE slot_name = '@name@' AND database = pg_catalog.current_database();$$);
SELECT @name@.protect_writes();
SELECT @name@.select_tables(ARRAY[E'*']::text[], ARRAY[]::text[]);
