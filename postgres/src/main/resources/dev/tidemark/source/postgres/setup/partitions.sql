-- The patterns of source.include and source.exclude, for the trigger below, which must work while
-- no node runs. They are kept in a comment, as that survives a crash and is in no publication.
CREATE OR REPLACE FUNCTION @name@.select_tables(include text[], exclude text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  selection CONSTANT text := json_build_object('include', include, 'exclude', exclude);
BEGIN
  IF obj_description('@name@.listed'::regproc, 'pg_proc') = selection THEN
    -- Only now, as others see a sequence before they see the comment that was written with it.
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

-- Another's event trigger may refuse the comment. The patterns are then kept aside, and the sequence
-- says so. A crash empties the table, so nothing is selected until a node connects.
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

-- The table's own name if the list has it, or else the longest pattern that it matches.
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

CREATE OR REPLACE FUNCTION @name@.may_read(reader oid, relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN has_any_column_privilege(reader, relation, 'SELECT') AND EXISTS (
    SELECT FROM pg_class WHERE oid = relation AND has_schema_privilege(reader, relnamespace, 'USAGE'));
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
    WHERE @name@.may_read(reader, member) LIMIT 1);
END $$;

-- The statements that let a role read a new partition as it does the precedent. Null if it may not read
-- that, or if the use of the partition's schema would open other tables, as after a REVOKE.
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
        -- A table that this transaction has made was never closed. A move leaves the system columns alone.
        WHEN NOT EXISTS (SELECT FROM pg_attribute
                         WHERE attrelid = c.oid AND attnum < 0 AND NOT @name@.mine(xmin)) THEN false
        WHEN relkind = 'r' THEN true
        WHEN pg_partition_root(oid) <> pg_partition_root(relation)
          AND NOT (@name@.selected(oid) AND @name@.precedent(oid) IS NOT NULL) THEN true
        -- A part of the same table, or one whose first leaf would be granted anyway, counts by its other leaves.
        ELSE EXISTS (SELECT FROM pg_class leaf WHERE leaf.oid = ANY (@name@.family(ARRAY[c.oid]))
                       AND leaf.relkind <> 'p' AND leaf.oid <> relation) END)
  THEN statements || format('GRANT USAGE ON SCHEMA %s TO %s;', namespace, reader) END;
END $$;

-- Those for Tidemark's role, or null if the partition is not to be captured. During a change of role,
-- nodes log in as two, which both have what only the set-up script grants.
CREATE OR REPLACE FUNCTION @name@.grants_for(relation regclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  precedent oid;
BEGIN
  IF @name@.has_secret() AND @name@.selected(relation) AND @name@.capturable(relation)
     AND @name@.shows_every_row(relation) THEN
    precedent := @name@.precedent(relation);
  END IF;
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

-- A vacuum can leave a table that had rows with no page, but then it has counted them.
CREATE OR REPLACE FUNCTION @name@.never_written(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT relfilenode = oid AND reltuples < 0 AND pg_relation_size(oid) = 0
          FROM pg_class WHERE oid = relation);
END $$;

-- Logs a new partition's changes from here on. One that has never had a row has lost none.
-- Writers may be queued behind this transaction, so with no spare free it waits only briefly for
-- the main publication. Failing that, the coordinator adds the table and announces a gap.
CREATE OR REPLACE FUNCTION @name@.publish_partition(relation regclass) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '200ms' AS $$
BEGIN
  IF current_setting('@name@.publication_busy', true) = 'yes' THEN
    RETURN;
  END IF;
  IF NOT @name@.add_to_spare(relation) THEN
    EXECUTE format('ALTER PUBLICATION @name@ ADD TABLE ONLY %s', relation);
  END IF;
  PERFORM @name@.announce_group(ARRAY[relation::oid], CASE
    WHEN @name@.latest('@name@.never_written(%s)', relation::oid::text)::boolean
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
  grants text;
BEGIN
  grants := @name@.latest('@name@.grants_for(%s)', relation::oid::text);
  IF grants IS NOT NULL THEN
    -- One below an attached table may not be locked yet, and must not be waited for.
    EXECUTE format('LOCK TABLE ONLY %s NOWAIT; %s', relation, grants);
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation);
    PERFORM @name@.publish_partition(relation);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Tidemark could not capture the partition % (%); run tidemark check', relation, SQLERRM;
END $$;

-- The partitions that a command has created or attached, with those below them. ATTACH reports only
-- the parent.
CREATE OR REPLACE FUNCTION @name@.new_partitions() RETURNS oid[] LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE commands AS (
      SELECT DISTINCT objid, command_tag FROM pg_event_trigger_ddl_commands()
      WHERE object_type = 'table'),
    added (member) AS (
      SELECT objid FROM commands WHERE command_tag = 'CREATE TABLE'
      UNION
      SELECT inhrelid FROM commands JOIN pg_inherits i ON inhparent = objid WHERE @name@.mine(i.xmin)
      UNION
      SELECT inhrelid FROM added JOIN pg_inherits ON inhparent = member)
    SELECT member FROM added JOIN pg_class c ON c.oid = member
    WHERE relispartition AND relkind = 'r' AND relpersistence = 'p' AND NOT EXISTS (
      SELECT FROM pg_publication_rel WHERE prrelid = member
        AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]))
    ORDER BY member);
END $$;

CREATE OR REPLACE FUNCTION @name@.on_partition() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM @name@.adopt(relation) FROM unnest(@name@.latest('@name@.new_partitions()')::oid[]) relation;
END $$;
