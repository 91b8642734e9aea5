-- Captures a new table that is no partition from its first row. It has no precedent whose grant it
-- could copy, so it is taken only if Tidemark's role may read it already. A table that is passed
-- over is left as it was made, for the coordinator and the operator.

CREATE OR REPLACE FUNCTION @name@.column_names(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT attname FROM pg_attribute
               WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY attname);
END $$;

-- Whether it may be made to take the rows of a table that is excluded, or has excluded columns, as
-- in a rebuild. Nothing records that, so half of either table's column names count as a likeness.
CREATE OR REPLACE FUNCTION @name@.may_take_excluded(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  own CONSTANT name[] := @name@.column_names(relation);
  guarded CONSTANT text[] := ARRAY(
    SELECT as_like FROM @name@.patterns('exclude') WHERE strpos(@name@.closest(relation, 'include'), '*') > 0
    UNION
    SELECT as_like FROM @name@.patterns('sections') WHERE NOT @name@.listed(relation, 'sections'));
BEGIN
  RETURN guarded <> '{}' AND EXISTS (
    SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    WHERE c.oid >= 16384 AND c.oid <> relation AND relkind IN ('r', 'p', 'm', 'f')
      AND nspname || '.' || relname LIKE ANY (guarded)
    GROUP BY c.oid HAVING 2 * count(*) FILTER (WHERE attname = ANY (own)) >= least(count(*), cardinality(own)));
END $$;

-- A table's place and settings go by the tables above it, so one that could be attached waits for that.
CREATE OR REPLACE FUNCTION @name@.may_be_attached(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  own CONSTANT name[] := @name@.column_names(relation);
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_partitioned_table JOIN pg_class c ON c.oid = partrelid
    WHERE CASE WHEN NOT relispartition THEN @name@.column_names(c.oid) = own END);
END $$;

CREATE OR REPLACE FUNCTION @name@.is_wanted(relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude')
    AND @name@.has_secret() AND @name@.capturable(relation) AND @name@.shows_every_row(relation)
    AND NOT @name@.may_be_attached(relation) AND NOT @name@.may_take_excluded(relation);
END $$;

-- The new tables among those of the command, and those that have been "waiting" for a grant. An
-- identity that the application has chosen stands, and a table with rows may have one that is too
-- large for the full identity. With no slot, no change could become an event.
CREATE OR REPLACE FUNCTION @name@.new_tables(waiting oid[]) RETURNS json LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN (
    SELECT json_agg(json_build_object('relation', c.oid, 'identified', relreplident = 'f',
      'readable', has_table_privilege(reader, c.oid, 'SELECT')
        AND has_schema_privilege(reader, relnamespace, 'USAGE')) ORDER BY c.oid)
    FROM (
      SELECT id, bool_or(created) FROM (
        SELECT objid, command_tag = 'CREATE TABLE' FROM pg_event_trigger_ddl_commands()
        WHERE object_type = 'table' AND NOT in_extension
        UNION ALL
        SELECT id, true FROM unnest(waiting) id WHERE @name@.made_here(id)) named (id, created)
      GROUP BY id) tables (id, created)
    JOIN pg_class c ON c.oid = id
    WHERE CASE WHEN relkind <> 'r' OR relpersistence <> 'p' OR relispartition THEN false
               WHEN @name@.published(c.oid) IS NOT NULL THEN false
               WHEN relreplident = 'f' THEN @name@.made_here(c.oid) OR @name@.never_written(c.oid)
               WHEN relreplident = 'd' AND created THEN @name@.never_written(c.oid) END
      AND EXISTS (SELECT FROM pg_replication_slots
                  WHERE slot_name = '@name@' AND database = current_database()));
END $$;

-- Only a table's creation writes its system columns.
CREATE OR REPLACE FUNCTION @name@.made_here(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_attribute
                 WHERE attrelid = relation AND attname = 'tableoid' AND @name@.mine(xmin));
END $$;

-- The command that made the table or set its identity holds its exclusive lock, so this adds none.
CREATE OR REPLACE FUNCTION @name@.adopt_table(relation regclass, identified boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '50ms' AS $$
BEGIN
  IF @name@.latest('@name@.is_wanted(%s)', relation::oid::text)::boolean THEN
    EXECUTE format('LOCK TABLE ONLY %s NOWAIT', relation);
    IF identified THEN
      PERFORM @name@.publish_new(relation);
    ELSE
      -- This fires the trigger again, which then publishes it.
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation);
    END IF;
  END IF;
EXCEPTION WHEN untranslatable_character OR character_not_in_repertoire THEN
  -- Nor could a warning with such a name reach the client, which would fail the command.
  NULL;
WHEN OTHERS THEN
  RAISE WARNING 'Tidemark could not capture the table % (%); run tidemark check', relation, SQLERRM;
END $$;

-- GRANT does not say what it has granted, so the tables that wait for one are noted.
CREATE OR REPLACE FUNCTION @name@.adopt_tables(tag text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  waiting CONSTANT oid[] := CASE WHEN tag = 'GRANT' THEN @name@.take_notes('unreadable') ELSE '{}' END;
  unreadable oid[];
  made record;
BEGIN
  IF tag = 'GRANT' AND waiting = '{}' THEN
    RETURN;
  END IF;
  FOR made IN SELECT * FROM json_to_recordset(@name@.latest('@name@.new_tables(%L)', waiting::text)::json)
    AS tables (relation oid, identified boolean, readable boolean)
  LOOP
    IF made.readable THEN
      PERFORM @name@.adopt_table(made.relation, made.identified);
    ELSE
      unreadable := unreadable || made.relation;
    END IF;
  END LOOP;
  PERFORM @name@.note('unreadable', unreadable) WHERE unreadable IS NOT NULL;
END $$;
