-- Finds what a new table was made from, so that copies.sql can note it. No catalog keeps that. But LIKE and
-- a query lock what they use until the transaction ends, and the server counts each table's reads.
-- A transaction may have locked a table for other reasons. Unless something shows that, the lock counts.

-- The users' tables and views on which this transaction has a lock of one of these modes.
CREATE OR REPLACE FUNCTION @name@.locked_as(modes text[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  locked CONSTANT oid[] := ARRAY(
    SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384 AND mode = ANY (modes));
BEGIN
  RETURN ARRAY(SELECT c.oid @user_tables@ AND c.oid = ANY (locked) AND c.relkind IN ('r', 'p', 'v', 'm'))
    || ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (locked) AND relpersistence = 't' AND relkind IN ('r', 'p', 'v'));
END $$;

-- A query takes one of these locks on each table that it uses, whatever others its transaction has.
CREATE OR REPLACE FUNCTION @name@.queried() RETURNS oid[] LANGUAGE sql STABLE AS $$
  SELECT @name@.locked_as('{AccessShareLock, RowShareLock, RowExclusiveLock}') $$;

-- A word that changes with each of this session's reads of the table, also by an index.
CREATE OR REPLACE FUNCTION @name@.read_count(relation oid) RETURNS text LANGUAGE sql AS $$
  SELECT relation || ':' || pg_stat_get_xact_numscans(relation) + pg_stat_get_xact_blocks_fetched(relation) $$;

-- Runs before a query makes a table. Whoever forges the note gains nothing that INSERT would not give.
CREATE OR REPLACE FUNCTION @name@.note_read_counts() RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM set_config('@name@.read_counts', concat(string_agg(@name@.read_count(id), ' ')), true)
  FROM unnest(@name@.queried()) id;
END $$;

-- False if a query on these tables may have read some of them unseen, as its parallel workers count for themselves.
CREATE OR REPLACE FUNCTION @name@.counts_every_read(relations oid[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN current_setting('track_counts')::boolean AND (
    current_setting('max_parallel_workers_per_gather') = '0'
    OR coalesce(current_setting('debug_parallel_query', true), current_setting('force_parallel_mode', true)) = 'off'
      AND current_setting('parallel_leader_participation')::boolean
      AND (SELECT sum(pg_relation_size(id)) FROM unnest(relations) id)
        < pg_size_bytes(current_setting('min_parallel_table_scan_size')));
END $$;

-- The share of the original's column names that the copy has.
CREATE OR REPLACE FUNCTION @name@.overlap(copy oid, original oid) RETURNS float8
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT avg(EXISTS (SELECT FROM pg_attribute WHERE attrelid = copy AND attname = a.attname)::int)
          FROM pg_attribute a WHERE attrelid = original AND attnum > 0 AND NOT attisdropped);
END $$;

-- The tables that a query may have made this one from.
CREATE OR REPLACE FUNCTION @name@.sources_of_query(copy oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  locked CONSTANT oid[] := array_remove(@name@.queried(), copy);
  sources oid[] := ARRAY(
    SELECT split_part(word, ':', 1)::oid FROM (
      SELECT @name@.read_count(id) FROM unnest(locked) id
      EXCEPT SELECT string_to_table(current_setting('@name@.read_counts', true), ' ')) changed (word));
BEGIN
  -- A query that runs this one by a function must not go by these counts.
  PERFORM set_config('@name@.read_counts', '', true);
  -- The transaction may have filled a temporary table from any of them.
  IF @name@.counts_every_read(locked) IS NOT TRUE
     OR EXISTS (SELECT FROM pg_class WHERE oid = ANY (sources) AND relpersistence = 't') THEN
    sources := locked;
  ELSIF pg_relation_size(copy) = 0 THEN
    -- As under WITH NO DATA, it may have taken only a definition.
    sources := sources || ARRAY(
      SELECT DISTINCT attrelid FROM pg_attribute WHERE attrelid = ANY (locked) AND attnum > 0 AND attname = ANY (ARRAY(
        SELECT attname FROM pg_attribute WHERE attrelid = copy
        EXCEPT SELECT attname FROM pg_attribute WHERE attrelid = ANY (sources))));
  END IF;
  -- Nobody has withheld a table that is merely outside source.include, so a report on it is no copy.
  RETURN ARRAY(SELECT id FROM unnest(sources) id WHERE NOT @name@.as_original(id) @> '[{"closed": true}]'
    OR @name@.listed(id, 'include') OR @name@.overlap(copy, id) > 0.5);
END $$;

-- The tables that this one may have been made LIKE: it has each of their columns, with its type.
CREATE OR REPLACE FUNCTION @name@.sources_of_like(copy oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  locked CONSTANT oid[] := array_remove(@name@.locked_as('{AccessShareLock}'), copy);
BEGIN
  RETURN ARRAY(
    SELECT attrelid FROM pg_attribute WHERE attrelid = ANY (locked) AND attnum > 0 AND NOT attisdropped GROUP BY attrelid
    HAVING bool_and((attname, atttypid) IN (SELECT attname, atttypid FROM pg_attribute WHERE attrelid = copy)));
END $$;

-- LIKE leaves the same lock as a foreign key or an earlier query. But no command has it without that keyword,
-- so a text that has CREATE TABLE and lacks the keyword rules it out. "stack" is the event trigger's context.
CREATE OR REPLACE FUNCTION @name@.may_have_like(stack text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  -- The stack's first line is the trigger's own. A function's command is in the others, if anywhere.
  command CONSTANT text COLLATE "C" :=
    lower(CASE WHEN strpos(stack, E'\n') > 0 THEN stack ELSE concat(current_query()) END COLLATE "C");
BEGIN
  RETURN command NOT LIKE '%create %table%' OR strpos(command, 'like') > 0;
END $$;

-- An empty table is a template to whatever is not named after it.
CREATE OR REPLACE FUNCTION @name@.is_template(original oid, copy oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT NOT EXISTS (SELECT FROM pg_class c, LATERAL (@name_parts@) parts
                     WHERE c.oid = copy AND part IN (o.relname::text, o.oid::text))
    AND pg_relation_size(original) = 0 AND NOT o.relhassubclass AND o.relkind <> 'v'
  FROM pg_class o WHERE o.oid = original $$;

-- Of the tables that a new one was made from, those whose rows must not come out.
CREATE OR REPLACE FUNCTION @name@.originals_of(copy oid, by_query boolean, stack text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  sources CONSTANT oid[] := CASE WHEN by_query THEN @name@.sources_of_query(copy)
                                 WHEN @name@.may_have_like(stack) THEN @name@.sources_of_like(copy) END;
BEGIN
  RETURN ARRAY(
    SELECT id FROM unnest(sources) id
    WHERE CASE WHEN @name@.as_original(id) IS NOT NULL THEN NOT @name@.is_template(id, copy) END
    UNION
    SELECT t.typrelid FROM pg_attribute a JOIN pg_type own ON own.oid = atttypid, pg_type t
    WHERE attrelid = copy AND attnum > 0 AND t.oid IN (own.oid, own.typelem)
      AND CASE WHEN t.typrelid <> 0 THEN @name@.as_original(t.typrelid) IS NOT NULL END);
END $$;

CREATE OR REPLACE FUNCTION @name@.note_birth(born oid, by_query boolean, stack text) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  own record;
BEGIN
  SELECT nspname, relname INTO own FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid = born AND NOT relispartition;
  IF FOUND THEN
    PERFORM @name@.note_copy(own.nspname, own.relname, NULL) WHERE @name@.noted_originals(own.nspname, own.relname) IS NOT NULL;
    IF NOT @name@.listed(born, 'exclude') THEN
      PERFORM @name@.latest('@name@.tie_copy(%s, %s)', born::text, id::text) FROM unnest(@name@.originals_of(born, by_query, stack)) id;
    END IF;
  END IF;
END $$;

-- An error fails the command, as a copy that is not noted would be emitted. Being VOLATILE, this sees a temporary
-- table without latest(), which would write a row for each.
CREATE OR REPLACE FUNCTION @name@.note_births(by_query boolean, stack text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  born record;
BEGIN
  FOR born IN SELECT DISTINCT objid, schema_name FROM pg_event_trigger_ddl_commands()
              WHERE object_type = 'table' AND command_tag !~ '^ALTER'
  LOOP
    IF born.schema_name <> 'pg_temp' THEN
      PERFORM @name@.latest('@name@.note_birth(%s, %L, %L)', born.objid::text, by_query::text, stack);
    ELSIF @name@.originals_of(born.objid, by_query, stack) <> '{}' THEN
      PERFORM @name@.note_temporary_copy(born.objid);
    END IF;
  END LOOP;
END $$;

-- The text in lower case, with one blank around each of its words and no other signs.
CREATE OR REPLACE FUNCTION @name@.words(source text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT regexp_replace(lower(' ' || source || ' ' COLLATE "C"), '([[:space:]]|(?!_)[[:punct:]])+', ' ', 'g') $$;

-- The tables that a new trigger may be about to fill. The server records nothing of what a function will
-- write to, so each counts whose name the trigger has anywhere, and to which the trigger's maker may write.
CREATE OR REPLACE FUNCTION @name@.targets_of_trigger(made oid) RETURNS oid[] LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  original pg_class;
  maker oid := to_regrole(quote_ident(coalesce(nullif(current_setting('role'), 'none'), session_user)));
  source text COLLATE "C";
BEGIN
  SELECT c.* INTO original FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid WHERE t.oid = made;
  SELECT @name@.words(concat_ws(' ', prosrc, proconfig, substring(pg_get_triggerdef(made) FROM '[(](''.*)')))
  INTO source FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid WHERE t.oid = made;
  -- A session that could not have made the trigger has called a function that runs as another.
  maker := CASE WHEN has_table_privilege(maker, original.oid, 'TRIGGER') THEN maker ELSE original.relowner END;
  -- Namesakes in other schemas count only if the trigger gives no sign of which one it means.
  RETURN ARRAY(
    SELECT id FROM (
      SELECT id, near = bool_or(near) OVER (PARTITION BY relname) AS meant FROM (
        SELECT c.oid, relname, relnamespace = original.relnamespace OR strpos(source, @name@.words(nspname)) > 0
        @user_tables@ AND c.relkind IN ('r', 'p') AND NOT c.relispartition AND strpos(source, @name@.words(relname)) > 0)
        named (id, relname, near)) ranked
    WHERE meant AND id <> original.oid AND @name@.overlap(id, original.oid) > 0.5
      AND has_any_column_privilege(maker, id, 'INSERT')
      AND has_schema_privilege(maker, (SELECT relnamespace FROM pg_class WHERE oid = id), 'USAGE'));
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
  FOREACH copy IN ARRAY @name@.targets_of_trigger(made) LOOP
    leaves := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (@name@.family(ARRAY[copy])) AND relkind = 'r');
    CONTINUE WHEN EXISTS (SELECT FROM unnest(leaves) id WHERE NOT @name@.never_written(id));
    CONTINUE WHEN NOT @name@.tie_copy(copy, original);
    PERFORM @name@.unpublish_all(ARRAY(SELECT id FROM unnest(@name@.followed(leaves)) id WHERE NOT @name@.named_in_include(id)));
  END LOOP;
END $$;

-- Earlier releases looked for names in the command's text.
DROP FUNCTION IF EXISTS @name@.names_in(text, text), @name@.tables_named(text, text), @name@.reads_indirectly(text),
  @name@.tables_read(), @name@.made_from(oid, boolean, text), @name@.note_births(oid[]);
