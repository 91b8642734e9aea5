-- Notes which tables are working copies of an excluded table, or of one that Tidemark's role may not read.
-- No catalog keeps that, and only the command that makes the copy shows it. Originals.java reads the notes.
--
-- A note is the comment of an empty function, as that survives a crash and is in no publication. It goes by
-- the copy's name, so it also survives a dump. It has that name, and in "of" those of the originals.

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
  statement CONSTANT text := format(
    CASE WHEN originals IS NULL THEN 'DROP FUNCTION IF EXISTS @name@.%I'
         ELSE 'CREATE OR REPLACE FUNCTION @name@.%1$I() RETURNS void LANGUAGE sql AS ''''; COMMENT ON FUNCTION @name@.%1$I IS %2$L' END,
    @name@.note_name(nspname, relname), jsonb_build_object('schema', nspname, 'table', relname, 'of', originals));
BEGIN
  BEGIN
    PERFORM @name@.run(statement);
  EXCEPTION WHEN OTHERS THEN
    PERFORM @name@.run(statement, true);
  END;
EXCEPTION WHEN OTHERS THEN
  IF originals IS NOT NULL THEN
    RAISE object_in_use USING HINT = 'Add it to source.exclude.', MESSAGE = format(
      'Tidemark must note that %I.%I is a copy of a table that it leaves out, but that gave an error: %s',
      nspname, relname, SQLERRM);
  END IF;
END $$;

-- What a copy of this table would note. Null if the table's rows may come out.
CREATE OR REPLACE FUNCTION @name@.as_original(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  IF @name@.published(relation) IS NOT NULL
     OR NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind IN ('r', 'p')) THEN
    RETURN NULL;
  END IF;
  RETURN coalesce(
    (SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'table', relname))
     FROM (SELECT relation UNION SELECT relid::oid FROM pg_partition_ancestors(relation)) line (id)
       JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
     WHERE @name@.listed(id, 'exclude')),
    CASE WHEN @name@.is_copy(relation) THEN @name@.held_for(relation) END,
    (SELECT jsonb_build_array(jsonb_build_object('schema', nspname, 'table', relname, 'closed', true))
     FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
     WHERE c.oid = relation AND NOT EXISTS (
       WITH RECURSIVE family (member) AS (
         SELECT relation UNION ALL SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = member)
       SELECT FROM family WHERE @name@.may_read(reader, member))));
END $$;

-- The originals for whose sake the table is held back, as a note has them.
CREATE OR REPLACE FUNCTION @name@.held_for(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN (
    SELECT jsonb_agg(DISTINCT jsonb_build_object('schema', tied.nspname, 'table', tied.relname, 'closed', NOT excluded))
    FROM pg_class c, LATERAL (@originals@ OFFSET 0) tied, LATERAL (SELECT EXISTS (
      SELECT FROM @name@.patterns('exclude') WHERE tied.nspname || '.' || tied.relname LIKE as_like)) matched (excluded)
    WHERE c.oid = relation AND (held OR excluded));
END $$;

-- Adds to a table's note. False if the original's rows may come out, or if the copy's cannot.
CREATE OR REPLACE FUNCTION @name@.tie_copy(copy oid, original oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
DECLARE
  originals CONSTANT jsonb := @name@.as_original(original);
BEGIN
  -- A later grant is someone's decision, unlike the default privileges.
  PERFORM @name@.note_copy(nspname, relname, coalesce(@name@.noted_originals(nspname, relname), '[]') || originals)
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid = copy AND originals IS NOT NULL AND NOT @name@.listed(copy, 'exclude')
    AND (has_any_column_privilege(@name@.capture_role(), copy, 'SELECT') OR EXISTS (
      SELECT FROM jsonb_array_elements(originals) one WHERE (one -> 'closed')::boolean IS NOT TRUE));
  RETURN FOUND;
END $$;

-- The share of the original's column names that the copy has.
CREATE OR REPLACE FUNCTION @name@.overlap(copy oid, original oid) RETURNS float8 LANGUAGE sql STABLE AS $$
  SELECT avg(EXISTS (SELECT FROM pg_attribute WHERE attrelid = copy AND attname = a.attname)::int)::float8
  FROM pg_attribute a WHERE attrelid = original AND attnum > 0 AND NOT attisdropped $$;

-- The names, without their schemas, that stand in this SQL after the regular expression "lead".
CREATE OR REPLACE FUNCTION @name@.names_in(source text, lead text) RETURNS name[] LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  word CONSTANT text := $re$(?:"(?:[^"]|"")+"|[^][:space:]"'.,;():[]+)$re$;
BEGIN
  RETURN ARRAY(
    SELECT DISTINCT CASE WHEN hit[1] ^@ '"' THEN replace(substr(left(hit[1], -1), 2), '""', '"') ELSE lower(hit[1]) END
    FROM regexp_matches(source COLLATE "C", format('%s(?:%2$s[[:space:]]*[.][[:space:]]*)*(%2$s)', lead, word), 'gi') hit);
END $$;

-- The tables, in any schema, that have one of those names.
CREATE OR REPLACE FUNCTION @name@.tables_named(source text, lead text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  names CONSTANT name[] := @name@.names_in(source, lead);
BEGIN
  RETURN ARRAY(SELECT c.oid @user_tables@ AND c.relname = ANY (names) AND c.relkind IN ('r', 'p'));
END $$;

-- Whether the statement may read tables that it does not name: by a view, a user's function or a prepared query.
CREATE OR REPLACE FUNCTION @name@.reads_indirectly(statement text) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  names CONSTANT name[] := @name@.names_in(statement, '');
BEGIN
  RETURN 'execute' = ANY (names)
    OR EXISTS (SELECT FROM pg_class WHERE relname = ANY (names) AND relkind = 'v' AND oid >= 16384)
    OR EXISTS (SELECT FROM pg_proc WHERE proname = ANY (names) AND oid >= 16384 AND provolatile <> 'i'
                 AND pronamespace <> '@name@'::regnamespace);
END $$;

-- The tables that this transaction has read, or has taken a definition from. It keeps that lock to its end.
CREATE OR REPLACE FUNCTION @name@.tables_read() RETURNS oid[] LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  locked CONSTANT oid[] := ARRAY(
    SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('AccessShareLock', 'RowShareLock'));
BEGIN
  RETURN ARRAY(SELECT c.oid @user_tables@ AND c.oid = ANY (locked) AND c.relkind IN ('r', 'p'));
END $$;

-- An empty table is a template to whatever is not named after it.
CREATE OR REPLACE FUNCTION @name@.is_template(original oid, copy oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT NOT EXISTS (SELECT FROM pg_class c, LATERAL (@name_parts@) parts
                     WHERE c.oid = copy AND part IN (o.relname::text, o.oid::text))
    AND pg_relation_size(original) = 0 AND NOT o.relhassubclass
  FROM pg_class o WHERE o.oid = original $$;

-- The tables that a new one was made from. "command" may have other statements too, and lacks the text of one
-- in an SQL function. The transaction may have locked a table for other reasons. So a lock counts alone only
-- where the text does not show what a query reads.
CREATE OR REPLACE FUNCTION @name@.made_from(copy oid, by_query boolean, command text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  own_name CONSTANT text COLLATE "C" := (SELECT replace(lower(relname), '"', '""') FROM pg_class WHERE oid = copy);
  statement text;
  named oid[];
  originals oid[];
BEGIN
  IF by_query THEN
    -- A semicolon in a literal or a comment ends no statement.
    SELECT string_agg(hit[1], ';') INTO statement
    FROM regexp_matches(command COLLATE "C", $re$(?:'[^']*'|--[^\n]*|/[*][^*]*[*]/|[^;'])+$re$, 'g') hit
    WHERE CASE WHEN strpos(lower(hit[1]), own_name) > 0 THEN copy = ANY (@name@.tables_named(hit[1], '')) END;
    originals := @name@.tables_read();
    IF statement IS NOT NULL AND NOT @name@.reads_indirectly(statement) THEN
      named := @name@.tables_named(statement, '');
      originals := ARRAY(SELECT unnest(originals) INTERSECT SELECT unnest(@name@.family(named)));
    END IF;
    -- Nobody has withheld a table that is merely outside source.include, so a report on it is no copy.
    originals := ARRAY(
      SELECT id FROM unnest(originals) id WHERE CASE WHEN id <> copy THEN @name@.overlap(copy, id) > 0.5
        OR @name@.listed(id, 'include') OR NOT @name@.as_original(id) @> '[{"closed": true}]' END);
  ELSE
    named := CASE WHEN strpos(command, 'SQL function "') > 0 THEN @name@.tables_read()
                  WHEN strpos(lower(command COLLATE "C"), 'like') > 0 THEN @name@.tables_named(command, 'like[[:space:]]*') END;
    originals := ARRAY(SELECT id FROM unnest(named) id WHERE CASE WHEN id <> copy AND @name@.overlap(copy, id) = 1
                   THEN @name@.as_original(id) IS NOT NULL END);
    -- Last, as it takes long in a large migration.
    IF originals <> '{}' THEN
      originals := ARRAY(SELECT unnest(originals) INTERSECT SELECT unnest(@name@.tables_read()));
    END IF;
  END IF;
  RETURN ARRAY(
    SELECT id FROM unnest(originals) id WHERE NOT @name@.is_template(id, copy)
    UNION
    SELECT c.oid @user_tables@ AND c.oid = ANY (ARRAY(
      SELECT t.typrelid FROM pg_attribute a JOIN pg_type own ON own.oid = atttypid, pg_type t
      WHERE attrelid = copy AND attnum > 0 AND t.oid IN (own.oid, own.typelem) AND t.typrelid <> 0)));
END $$;

CREATE OR REPLACE FUNCTION @name@.note_births(created oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  born record;
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  FOR born IN
    SELECT c.oid, nspname, relname, EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
      WHERE objid = c.oid AND command_tag IN ('CREATE TABLE AS', 'SELECT INTO')) AS by_query
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (created) AND NOT relispartition
  LOOP
    PERFORM @name@.note_copy(born.nspname, born.relname, NULL)
    WHERE @name@.noted_originals(born.nspname, born.relname) IS NOT NULL;
    PERFORM @name@.latest('@name@.tie_copy(%s, %s)', born.oid::text, id::text)
    FROM unnest(@name@.made_from(born.oid, born.by_query, concat(stack, ';', current_query()))) id;
  END LOOP;
END $$;

-- A tool that lists the copy's columns itself shows the tie only by the trigger that keeps the copy up to date.
-- It makes that before it fills the copy. A table that has been written to is in use, and stays.
CREATE OR REPLACE FUNCTION @name@.note_trigger(made oid) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  original CONSTANT oid := (SELECT tgrelid FROM pg_trigger WHERE oid = made);
  copy oid;
  leaves oid[];
BEGIN
  IF @name@.as_original(original) IS NULL THEN
    RETURN;
  END IF;
  FOR copy IN
    SELECT c.oid FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid, pg_class c
    WHERE t.oid = made AND c.oid <> original AND NOT c.relispartition AND c.oid = ANY (@name@.tables_named(
      replace(prosrc || ' ' || encode(tgargs, 'escape'), E'\\000', ' '), ''))
  LOOP
    CONTINUE WHEN @name@.overlap(copy, original) <= 0.5;
    leaves := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (copy || @name@.family(ARRAY[copy])) AND relkind = 'r');
    CONTINUE WHEN EXISTS (SELECT FROM unnest(leaves) id WHERE NOT @name@.never_written(id));
    CONTINUE WHEN NOT @name@.tie_copy(copy, original);
    PERFORM @name@.unpublish_all(ARRAY(SELECT id FROM unnest(@name@.followed(leaves)) id WHERE NOT @name@.named_in_include(id)));
  END LOOP;
END $$;

-- Being STABLE, this sees the tables under their former names.
--
-- A new name ends a copy's note, as it would an exclusion, unless it is the original's. An excluded table that
-- has a copy is being swapped for that. If it has none but its new name has the former, the commit shows
-- whether another table has taken its place.
CREATE OR REPLACE FUNCTION @name@.note_renames(renamed oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  excluded CONSTANT text[] := ARRAY(SELECT as_like FROM @name@.patterns('exclude'));
  old record;
  kept jsonb;
BEGIN
  FOR old IN
    SELECT nspname, relname, object_names[1]::name AS new_schema, object_names[2]::name AS new_name,
      jsonb_build_object('schema', nspname, 'table', relname) AS entry, @name@.noted_originals(nspname, relname) AS originals
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_identify_object_as_address('pg_class'::regclass, c.oid, 0)
    WHERE c.oid = ANY (renamed) AND relkind IN ('r', 'p') AND NOT relispartition
  LOOP
    CONTINUE WHEN (old.nspname, old.relname) = (old.new_schema, old.new_name);
    kept := CASE
      WHEN old.originals IS NOT NULL AND (old.new_name = old.relname
        OR old.originals @> jsonb_build_array(jsonb_build_object('table', old.new_name))) THEN old.originals
      WHEN NOT old.nspname || '.' || old.relname LIKE ANY (excluded) THEN NULL
      WHEN EXISTS (SELECT FROM @name@.copy_notes() WHERE note -> 'of' @> jsonb_build_array(old.entry)
                   AND holder <> @name@.note_name(old.nspname, old.relname) AND @name@.copy_exists(note))
        THEN jsonb_build_array(old.entry)
      WHEN old.new_name <> old.relname AND strpos('_' || old.new_name || '_', '_' || old.relname || '_') > 0
        THEN jsonb_build_array(old.entry || '{"if_replaced": true}') END;
    -- The patterns see to one that takes an excluded name.
    kept := CASE WHEN NOT old.new_schema || '.' || old.new_name LIKE ANY (excluded) THEN kept END;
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
