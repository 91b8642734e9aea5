-- Notes which tables are working copies of an excluded table, or of one that Tidemark's role may not read.
-- lineage.sql finds them, and Originals.java reads the notes. A note holds its table back until
-- source.include names that, whatever becomes of the original.
--
-- A note is the comment of an empty function, as that survives a crash and is in no publication. A dump changes
-- ids, so it bears the copy's name, and follows each rename. The originals' names, in "of", are for the operator.

-- Under 0.8.0 a note could lapse. One whose table has been captured since must not count again.
DO $$
BEGIN
  IF to_regproc('@name@.tables_read') IS NOT NULL THEN
    PERFORM @name@.note_copy(nspname, relname, NULL)
    FROM @name@.copy_notes() JOIN pg_namespace n ON nspname = (note ->> 'schema')::name
      JOIN pg_class c ON relnamespace = n.oid AND relname = (note ->> 'table')::name
    WHERE @name@.held_for(c.oid) IS NULL AND @name@.followed(@name@.family(ARRAY[c.oid])) <> '{}';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.note_name(nspname name, relname name) RETURNS name
LANGUAGE sql IMMUTABLE AS $$ SELECT @note_name@ $$;

CREATE OR REPLACE FUNCTION @name@.noted_originals(nspname name, relname name) RETURNS jsonb
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT obj_description(oid, 'pg_proc')::jsonb -> 'of' FROM pg_proc
          WHERE proname = @name@.note_name(nspname, relname) AND pronamespace = '@name@'::regnamespace);
END $$;

CREATE OR REPLACE FUNCTION @name@.copy_notes() RETURNS TABLE (holder name, note jsonb)
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT proname, obj_description(oid, 'pg_proc')::jsonb FROM pg_proc
  WHERE proname > 'copy$' AND proname < 'copy%' AND pronamespace = '@name@'::regnamespace;
END $$;

CREATE OR REPLACE FUNCTION @name@.copy_exists(note jsonb) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                 WHERE nspname = (note ->> 'schema')::name AND relname = (note ->> 'table')::name) $$;

-- With null, it removes the note. A copy that cannot be noted would be emitted, so its command must not commit.
CREATE OR REPLACE FUNCTION @name@.note_copy(nspname name, relname name, originals jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  holder CONSTANT name := @name@.note_name(nspname, relname);
  statement CONSTANT text := CASE WHEN originals IS NULL THEN format('DROP FUNCTION IF EXISTS @name@.%I', holder)
    ELSE @name@.empty_function('CREATE OR REPLACE', holder) || format('COMMENT ON FUNCTION @name@.%I IS %L',
      holder, jsonb_build_object('schema', nspname, 'table', relname, 'of', originals)) END;
BEGIN
  BEGIN
    PERFORM @name@.run(statement);
  EXCEPTION WHEN OTHERS THEN
    PERFORM @name@.run(statement, true);
  END;
EXCEPTION WHEN OTHERS THEN
  IF originals IS NOT NULL AND NOT EXISTS (SELECT FROM @name@.patterns('exclude') WHERE nspname || '.' || relname LIKE as_like) THEN
    RAISE object_in_use USING HINT = 'Add it to source.exclude.', MESSAGE = format(
      'Tidemark must note that %I.%I is a copy of a table that it leaves out, but that gave an error: %s',
      nspname, relname, SQLERRM);
  END IF;
END $$;

-- A temporary table's note is its id in a setting, as no other session can read it.
CREATE OR REPLACE FUNCTION @name@.note_temporary_copy(copy oid) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  copies CONSTANT oid[] := @name@.notes('temporary_copies') || copy;
BEGIN
  PERFORM set_config('@name@.temporary_copies', string_agg(oid::text, ' '), false) FROM pg_class WHERE oid = ANY (copies);
END $$;

-- The tables under a view or a materialized one, at any depth.
CREATE OR REPLACE FUNCTION @name@.under_view(relation oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE used (id) AS (
      SELECT relation
      UNION
      SELECT refobjid FROM used JOIN pg_rewrite r ON ev_class = id AND ev_type = '1'
        JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass)
    SELECT c.oid @user_tables@ AND c.oid = ANY (ARRAY(TABLE used)) AND c.relkind IN ('r', 'p'));
END $$;

-- Those of these relations whose rows may not be coming out. A table stays published when the role loses its right,
-- and for a while when it is excluded.
CREATE OR REPLACE FUNCTION @name@.uncaptured(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  excluded CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('exclude'));
  published CONSTANT oid[] := @name@.followed(relations);
BEGIN
  RETURN ARRAY(
    SELECT unnest(relations)
    EXCEPT
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = ANY (published) AND has_any_column_privilege(reader, c.oid, 'SELECT')
      AND has_schema_privilege(reader, relnamespace, 'USAGE') AND NOT nspname || '.' || relname LIKE ANY (excluded));
END $$;

-- What a copy of this table or view would note. Null if its rows may come out.
CREATE OR REPLACE FUNCTION @name@.as_original(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  own record;
BEGIN
  SELECT relkind, relpersistence, jsonb_build_object('schema', nspname, 'table', relname) AS entry INTO own
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation AND relkind IN ('r', 'p', 'v', 'm');
  IF NOT FOUND THEN
    RETURN NULL;
  ELSIF own.relkind IN ('v', 'm') THEN
    RETURN (SELECT jsonb_agg(one) FROM unnest(@name@.under_view(relation)) id, jsonb_array_elements(@name@.as_original(id)) one);
  ELSIF own.relpersistence = 't' THEN
    RETURN CASE WHEN relation = ANY (@name@.notes('temporary_copies')) THEN jsonb_build_array(own.entry) END;
  ELSIF @name@.uncaptured(ARRAY[relation]) = '{}' THEN
    RETURN NULL;
  END IF;
  RETURN coalesce(
    (SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'table', relname))
     FROM (SELECT relation UNION SELECT relid::oid FROM pg_partition_ancestors(relation)) line (id)
       JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
     WHERE @name@.listed(id, 'exclude')),
    CASE WHEN @name@.is_copy(relation) THEN @name@.held_for(relation) END,
    CASE WHEN NOT EXISTS (
        WITH RECURSIVE family (member) AS (
          SELECT relation UNION ALL SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = member)
        SELECT FROM family WHERE @name@.may_read(reader, member))
      THEN jsonb_build_array(own.entry || '{"closed": true}') END);
END $$;

-- The originals for whose sake the table is held back, as a note has them.
CREATE OR REPLACE FUNCTION @name@.held_for(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN (
    SELECT jsonb_agg(DISTINCT jsonb_build_object('schema', tied.nspname, 'table', tied.relname))
    FROM pg_class c, LATERAL (@originals@ OFFSET 0) tied
    WHERE c.oid = relation AND (held OR EXISTS (
      SELECT FROM @name@.patterns('exclude') WHERE tied.nspname || '.' || tied.relname LIKE as_like)));
END $$;

-- Adds to a table's note. False if the original's rows may come out, or if the copy's cannot. An excluded copy
-- may be renamed later. Tables that one pattern excludes can be built from each other, and then be swapped in.
CREATE OR REPLACE FUNCTION @name@.tie_copy(copy oid, original oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
DECLARE
  originals CONSTANT jsonb := CASE WHEN @name@.closest(copy, 'exclude') = @name@.closest(original, 'exclude')
                                   THEN @name@.held_for(original) ELSE @name@.as_original(original) END;
BEGIN
  -- A later grant is someone's decision, unlike the default privileges.
  PERFORM @name@.note_copy(nspname, relname, coalesce(@name@.noted_originals(nspname, relname), '[]') || originals)
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid = copy AND originals IS NOT NULL
    AND (has_any_column_privilege(@name@.capture_role(), copy, 'SELECT') OR EXISTS (
      SELECT FROM jsonb_array_elements(originals) one WHERE (one -> 'closed')::boolean IS NOT TRUE));
  RETURN FOUND;
END $$;

-- Being STABLE, this sees the tables under their former names.
--
-- A copy that is held back keeps its note. An excluded table that has a copy is being swapped for that. If it
-- has none but its new name has the former, the commit shows whether another table has taken its place.
CREATE OR REPLACE FUNCTION @name@.note_renames(renamed oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  excluded CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('exclude'));
  old record;
  kept jsonb;
BEGIN
  FOR old IN
    SELECT c.oid, nspname, relname, object_names[1]::name AS new_schema, object_names[2]::name AS new_name,
      jsonb_build_object('schema', nspname, 'table', relname) AS entry, @name@.noted_originals(nspname, relname) AS originals
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_identify_object_as_address('pg_class'::regclass, c.oid, 0)
    WHERE c.oid = ANY (renamed) AND relkind IN ('r', 'p') AND NOT relispartition
  LOOP
    CONTINUE WHEN (old.nspname, old.relname) = (old.new_schema, old.new_name);
    kept := CASE
      WHEN old.originals IS NOT NULL AND @name@.is_copy(old.oid)
        OR old.originals @> '[{"if_replaced": true}]' THEN old.originals
      WHEN NOT old.nspname || '.' || old.relname LIKE ANY (excluded) THEN NULL
      WHEN EXISTS (SELECT FROM @name@.copy_notes() WHERE note -> 'of' @> jsonb_build_array(old.entry)
                   AND holder <> @name@.note_name(old.nspname, old.relname) AND @name@.copy_exists(note))
        THEN jsonb_build_array(old.entry)
      WHEN old.new_name <> old.relname AND strpos('_' || old.new_name || '_', '_' || old.relname || '_') > 0
        THEN jsonb_build_array(old.entry || '{"if_replaced": true}') END;
    -- The patterns see to an excluded table that stays so, and to a copy that takes its original's excluded name.
    IF old.new_schema || '.' || old.new_name LIKE ANY (excluded) AND (old.originals IS NULL
       OR kept @> jsonb_build_array(jsonb_build_object('schema', old.new_schema, 'table', old.new_name))) THEN
      kept := NULL;
    END IF;
    PERFORM @name@.note_copy(old.nspname, old.relname, NULL) WHERE old.originals IS NOT NULL;
    PERFORM @name@.note_copy(old.new_schema, old.new_name, kept)
    WHERE kept IS NOT NULL OR @name@.noted_originals(old.new_schema, old.new_name) IS NOT NULL;
  END LOOP;
END $$;

-- Whether only the commit shows if it has been swapped for another table.
CREATE OR REPLACE FUNCTION @name@.may_be_swapped_out(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                 WHERE c.oid = relation AND @name@.noted_originals(nspname, relname) @> '[{"if_replaced": true}]');
END $$;

-- Makes the note say what holds the table back now, so that it no longer depends on other tables.
CREATE OR REPLACE FUNCTION @name@.settle_note(relation oid) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  PERFORM @name@.note_copy(nspname, relname, @name@.held_for(relation))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation;
END $$;

-- Only such a table can be a copy that has no note. Most are not, and this takes a fraction of is_copy()'s time.
CREATE OR REPLACE FUNCTION @name@.may_be_named_after_another(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_class c, LATERAL (@name_parts@) parts
    WHERE c.oid = relation AND (part ~ '^[0-9]{5,10}$' OR EXISTS (
      SELECT FROM pg_class WHERE relname = part::name AND relnamespace = c.relnamespace OFFSET 0)));
END $$;

-- Removes the notes of dropped copies, and notes those that are older than the triggers.
CREATE OR REPLACE FUNCTION @name@.review_copies() RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  included CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('include'));
  excluded CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('exclude'));
  waiting CONSTANT oid[] := ARRAY(
    SELECT c.oid @user_tables@ AND c.relkind IN ('r', 'p') AND NOT c.relispartition AND strpos(c.relname, '_') > 0
      AND n.nspname || '.' || c.relname LIKE ANY (included) AND NOT n.nspname || '.' || c.relname LIKE ANY (excluded)
    EXCEPT
    SELECT prrelid FROM pg_publication_rel WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]));
BEGIN
  PERFORM @name@.run(format('DROP FUNCTION @name@.%I', holder)) FROM @name@.copy_notes() WHERE NOT @name@.copy_exists(note);
  PERFORM @name@.settle_note(c.oid) FROM unnest(waiting) id JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
  WHERE CASE WHEN @name@.may_be_named_after_another(id) THEN @name@.is_copy(id) END
    AND @name@.noted_originals(nspname, relname) IS NULL;
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger may object. A note that stays does no harm, and the next call tries again.
  NULL;
END $$;
