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

-- Whether a query on these tables may have had parallel workers, which count their reads for themselves.
CREATE OR REPLACE FUNCTION @name@.may_have_had_workers(relations oid[]) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT current_setting('max_parallel_workers_per_gather') <> '0' AND (
    coalesce(current_setting('debug_parallel_query', true), current_setting('force_parallel_mode', true)) <> 'off'
    OR NOT current_setting('parallel_leader_participation')::boolean
    OR (SELECT sum(pg_relation_size(id)) FROM unnest(relations) id)
      >= pg_size_bytes(current_setting('min_parallel_table_scan_size'))) $$;

-- A word that changes whenever this session adds to a table's values.
CREATE OR REPLACE FUNCTION @name@.write_count(relation oid) RETURNS text LANGUAGE sql AS $$
  SELECT relation || ':' || pg_stat_get_xact_tuples_inserted(relation) + pg_stat_get_xact_tuples_updated(relation) $$;

-- Whether this transaction may have written to a temporary table, other than by the query that made it.
CREATE OR REPLACE FUNCTION @name@.may_have_filled(relation oid) RETURNS boolean LANGUAGE sql AS $$
  SELECT @name@.write_count(relation) <> ALL (
    string_to_array(concat(relation, ':0', current_setting('@name@.write_counts', true)), ' ')) $$;

-- The text in lower case, with one blank around each of its words and no other signs.
CREATE OR REPLACE FUNCTION @name@.words(source text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT regexp_replace(lower(' ' || source || ' ' COLLATE "C"), '([[:space:]]|(?!_)[[:punct:]])+', ' ', 'g') $$;

-- A text in lower case that has the command, perhaps among others. Null if there is none, as in a function of plain
-- SQL. It is never taken apart: it only shows what the command cannot have, as those letters are nowhere in it.
-- "stack" is the event trigger's context, whose first line is its own. A function's command begins in the second.
CREATE OR REPLACE FUNCTION @name@.command_text(stack text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  caller CONSTANT text := lower(split_part(stack, E'\n', 2) COLLATE "C");
  command CONSTANT text := lower(CASE caller WHEN '' THEN current_query() ELSE stack END COLLATE "C");
BEGIN
  RETURN CASE WHEN coalesce(nullif(caller, ''), command) LIKE ANY ('{%create %table%, %select %into %}') THEN command END;
END $$;

-- These relations, and all below them, but for those that the command cannot have named.
CREATE OR REPLACE FUNCTION @name@.may_be_named(relations oid[], stack text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  command CONSTANT text := @name@.command_text(stack);
  words CONSTANT text := @name@.words(command);
BEGIN
  -- A prepared query or an escape can stand for any name. A long or foreign name has other spellings.
  RETURN @name@.family(ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (relations) AND (
      command IS NULL OR strpos(words, ' as execute ') > 0 OR strpos(command, 'u&"') > 0
      OR relname !~ '^[[:ascii:]]{1,59}$' OR strpos(words, @name@.words(relname)) > 0)));
END $$;

-- The share of the original's column names that the copy has.
CREATE OR REPLACE FUNCTION @name@.overlap(copy oid, original oid) RETURNS float8
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT avg(EXISTS (SELECT FROM pg_attribute WHERE attrelid = copy AND attname = a.attname)::int)
          FROM pg_attribute a WHERE attrelid = original AND attnum > 0 AND NOT attisdropped);
END $$;

-- Of the tables whose rows must not come out, those that a query may have made this one from.
CREATE OR REPLACE FUNCTION @name@.sources_of_query(copy oid, stack text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  locked CONSTANT oid[] := array_remove(@name@.queried(), copy);
  -- Nobody has withheld a table that is merely outside source.include, so a report on it is no copy.
  withheld CONSTANT oid[] := ARRAY(
    SELECT id FROM unnest(@name@.uncaptured(locked)) id, @name@.as_original(id) originals WHERE CASE WHEN originals IS NOT NULL THEN
      NOT originals @> '[{"closed": true}]' OR @name@.listed(id, 'include') OR @name@.overlap(copy, id) > 0.5 END);
  used oid[];
  named oid[];
  read oid[];
  uncounted boolean;
BEGIN
  IF withheld = '{}' THEN
    RETURN withheld;
  END IF;
  used := ARRAY(
    SELECT split_part(word, ':', 1)::oid FROM (
      SELECT @name@.read_count(id) FROM unnest(locked) id
      EXCEPT SELECT string_to_table(current_setting('@name@.read_counts', true), ' ')) changed (word));
  IF NOT current_setting('track_counts')::boolean
     OR EXISTS (SELECT FROM pg_class WHERE oid = ANY (used) AND relpersistence = 't' AND @name@.may_have_filled(oid)) THEN
    RETURN withheld;
  END IF;
  named := @name@.may_be_named(locked, stack);
  read := @name@.locked_as('{AccessShareLock, RowShareLock}');
  -- A query that gave no rows may have taken a definition.
  uncounted := pg_relation_size(copy) = 0 OR @name@.may_have_had_workers(locked);
  RETURN ARRAY(
    SELECT id FROM unnest(withheld) id WHERE CASE
      WHEN id <> ALL (used) THEN id = ANY (named) AND uncounted
      WHEN id = ANY (named || read) THEN true
      -- A function has only written to it, as an audit does. RETURNING could have given it rows.
      ELSE @name@.overlap(copy, id) > 0.5
        AND pg_stat_get_xact_tuples_deleted(id) + pg_stat_get_xact_tuples_updated(id) > 0 END);
END $$;

-- The same for LIKE, which gives the copy each column with its type. It leaves the lock that a foreign key does.
CREATE OR REPLACE FUNCTION @name@.sources_of_like(copy oid, stack text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  command CONSTANT text := @name@.command_text(stack);
  sources oid[];
BEGIN
  IF (CASE WHEN strpos(command, 'like') = 0 THEN true ELSE command !~ E'\\mlike\\M' END) THEN
    RETURN '{}';
  END IF;
  sources := array_remove(@name@.locked_as('{AccessShareLock}'), copy);
  sources := ARRAY(
    SELECT attrelid FROM pg_attribute WHERE attrelid = ANY (sources) AND attnum > 0 AND NOT attisdropped GROUP BY attrelid
    HAVING CASE WHEN bool_and((attname, atttypid) IN (SELECT attname, atttypid FROM pg_attribute WHERE attrelid = copy))
                THEN @name@.as_original(attrelid) IS NOT NULL END);
  RETURN CASE sources WHEN '{}' THEN sources
    ELSE ARRAY(SELECT unnest(sources) INTERSECT SELECT unnest(@name@.may_be_named(sources, stack))) END;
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
  sources CONSTANT oid[] :=
    CASE WHEN by_query THEN @name@.sources_of_query(copy, stack) ELSE @name@.sources_of_like(copy, stack) END;
BEGIN
  RETURN ARRAY(
    SELECT id FROM unnest(sources) id WHERE NOT @name@.is_template(id, copy)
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
    PERFORM @name@.latest('@name@.tie_copy(%s, %s)', born::text, id::text) FROM unnest(@name@.originals_of(born, by_query, stack)) id;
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
    ELSIF by_query THEN
      PERFORM set_config('@name@.write_counts',
        concat(current_setting('@name@.write_counts', true), ' ', @name@.write_count(born.objid)), true);
    END IF;
  END LOOP;
  -- A query that has run this one by a function must not go by these counts.
  PERFORM set_config('@name@.read_counts', '', true) WHERE by_query;
END $$;

-- Earlier releases looked for names in the command's text.
DROP FUNCTION IF EXISTS @name@.names_in(text, text), @name@.tables_named(text, text), @name@.reads_indirectly(text),
  @name@.tables_read(), @name@.made_from(oid, boolean, text), @name@.note_births(oid[]);
