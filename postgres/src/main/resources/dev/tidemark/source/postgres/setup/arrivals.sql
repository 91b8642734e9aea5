-- Finds the tables that take a name which the patterns select. Each is announced in that very
-- transaction, and taken in by intake.sql. If it cannot be announced, the log says that some table is
-- unaccounted for, which is a gap. If it cannot even say that, the command fails.

CREATE OR REPLACE FUNCTION @name@.emit_ids(kind text, relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.emit(kind, convert_to(to_json(relations::bigint[])::text, 'UTF8'))
  WHERE relations <> '{}' AND @name@.has_secret();
END $$;

-- Logs these tables with the names that the snapshot shows.
CREATE OR REPLACE FUNCTION @name@.emit_names(kind text, relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  PERFORM @name@.emit(kind, @name@.in_utf8(json_build_object(
    'tables', json_object_agg(c.oid, json_build_object('schema', nspname, 'table', relname)))::text))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations)
  HAVING count(*) > 0 AND @name@.has_secret();
END $$;

-- For tables that the command drops or renames. One that its snapshot shows as selected, yet with the
-- default identity, may never have been announced: EXPLAIN ANALYZE makes a table and fires no trigger.
CREATE OR REPLACE FUNCTION @name@.announce_missed(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  missed CONSTANT oid[] := ARRAY(
    SELECT c.oid @user_tables@ AND c.oid = ANY (relations) AND CASE
      WHEN relkind = 'r' AND relpersistence = 'p' AND relreplident = 'd' AND NOT (relispartition OR relrowsecurity)
      THEN @name@.selected(c.oid) END);
BEGIN
  IF missed <> '{}' THEN
    BEGIN
      PERFORM @name@.emit_names('N', missed);
    EXCEPTION WHEN lock_not_available THEN
      -- A command on a table that is not captured is not refused for a secret that is locked.
      NULL;
    END;
  END IF;
END $$;

-- For tables whose arrival is not their first. One that the relay does not know was made in a gap.
CREATE OR REPLACE FUNCTION @name@.announce_known(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit_ids('K', relations);
END $$;

-- Those that hold rows, and are not published. Unless "parents" is null, only the partitions of those.
CREATE OR REPLACE FUNCTION @name@.unpublished(relations oid[], parents oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relkind = 'r' AND (parents IS NULL
      OR EXISTS (SELECT FROM pg_partition_ancestors(oid) WHERE relid = ANY (parents)))
    EXCEPT SELECT unnest(@name@.followed(relations)));
END $$;

-- The relations of these schemas or extensions.
CREATE OR REPLACE FUNCTION @name@.tables_in(catalog regclass, objects oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT objid FROM pg_depend WHERE refclassid = catalog
               AND refobjid = ANY (objects) AND classid = 'pg_class'::regclass);
END $$;

-- Being STABLE, this sees the catalog without what the command did.
CREATE OR REPLACE FUNCTION @name@.follow_arrivals(created oid[], altered oid[], namespaces oid[], extensions oid[])
RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  renamed oid[];
  logged oid[];
  hidden oid[];
  unseen oid[];
  moved oid[];
  attached oid[];
  freed oid[];
BEGIN
  IF extensions IS NOT NULL THEN
    altered := altered || @name@.latest('@name@.tables_in(%L, %L)', 'pg_extension', extensions::text)::oid[];
  END IF;
  IF altered <> '{}' THEN
    SELECT * INTO renamed, logged, hidden, unseen FROM @name@.changes(altered);
    moved := @name@.moved(altered);
  END IF;
  IF namespaces IS NOT NULL THEN
    renamed := renamed || @name@.latest('@name@.tables_in(%L, %L)', 'pg_namespace', namespaces::text)::oid[];
    PERFORM @name@.note('named', renamed), @name@.watch_schema(id, NULL) FROM unnest(namespaces) id;
  ELSIF created || renamed <> '{}' THEN
    PERFORM @name@.latest('@name@.watch_schemas_of(%L)', (created || renamed)::text);
  END IF;
  PERFORM @name@.announce_missed(renamed), @name@.note_renames(renamed) WHERE renamed <> '{}';
  IF moved <> '{}' THEN
    attached := @name@.latest('@name@.unpublished(%L, %L)', moved::text, altered::text);
  END IF;
  -- A partition is selected only while no table above it is excluded.
  IF moved || renamed <> '{}' THEN
    PERFORM @name@.latest('@name@.withhold_partitions(%L)', (moved || renamed)::text);
    freed := ARRAY(
      SELECT unnest(@name@.latest('@name@.unpublished(@name@.family(%L) || %L::oid[], NULL)',
                                  renamed::text, moved::text)::oid[])
      EXCEPT SELECT unnest(renamed || attached));
    freed := ARRAY(SELECT id FROM unnest(freed) id WHERE NOT @name@.was_free(id));
  END IF;
  PERFORM @name@.announce_known(array_agg(id)) FROM unnest(logged || renamed || attached || freed) id
  WHERE id = ANY (unseen) OR @name@.selected(id);
  PERFORM @name@.adopt_all(created || logged, 'new') WHERE created || logged <> '{}';
  PERFORM @name@.adopt_all(renamed, 'renamed') WHERE renamed <> '{}';
  PERFORM @name@.adopt_all(attached, 'attached') WHERE attached <> '{}';
  PERFORM @name@.emit_ids('F', freed);
  PERFORM @name@.adopt_all(freed, 'freed') WHERE freed <> '{}';
  -- Row-level security comes just after CREATE TABLE, and shows that the grant was not meant.
  PERFORM @name@.latest('@name@.unpublish_all(%L)', ARRAY[relation]::text) FROM unnest(hidden) relation
  WHERE @name@.latest('@name@.unused(%s)', relation::text)::boolean;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_arrival() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '500ms' AS $$
DECLARE
  created oid[];
  altered oid[];
  namespaces oid[];
  extensions oid[];
  granted boolean;
  stack text;
BEGIN
  IF TG_TAG = 'GRANT' AND @name@.own_command() THEN
    RETURN;
  ELSIF TG_TAG = 'CREATE TRIGGER' THEN
    PERFORM @name@.latest('@name@.note_trigger(%s)', objid::text) FROM pg_event_trigger_ddl_commands()
    WHERE @name@.has_secret();
    RETURN;
  ELSIF TG_TAG !~ '^(ALTER|GRANT)' THEN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    PERFORM @name@.note_births(TG_TAG IN ('CREATE TABLE AS', 'SELECT INTO'), stack);
  END IF;
  SELECT array_agg(DISTINCT objid) FILTER (WHERE object_type = 'table' AND command_tag !~ '^ALTER'),
    array_agg(DISTINCT objid) FILTER (WHERE object_type = 'table' AND TG_TAG ~ '^ALTER'),
    array_agg(objid) FILTER (WHERE CASE WHEN command_tag = 'ALTER SCHEMA' THEN NOT @name@.keeps_name(objid) END),
    array_agg(objid) FILTER (WHERE command_tag = 'ALTER EXTENSION'),
    bool_or(command_tag = 'GRANT' AND object_type IN ('TABLE', 'SCHEMA'))
  INTO created, altered, namespaces, extensions, granted
  FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp';
  -- Ending a subtransaction is slow after a large command, so none is begun in vain.
  IF @name@.in_bulk() AND granted IS NOT TRUE THEN
    PERFORM @name@.follow_arrivals(created, altered, namespaces, extensions);
  ELSIF granted OR coalesce(created, altered, namespaces, extensions) IS NOT NULL THEN
    BEGIN
      PERFORM @name@.follow_arrivals(created, altered, namespaces, extensions);
      PERFORM @name@.adopt_granted() WHERE granted;
    EXCEPTION WHEN object_in_use THEN
      RAISE;
    WHEN OTHERS THEN
      PERFORM @name@.announce_group('{0}', 'UNKNOWN')
      WHERE coalesce(created, altered, namespaces, extensions) IS NOT NULL;
      -- A warning quotes the command, so with a bad character it could not be sent either.
      IF SQLSTATE NOT IN ('22021', '22P05') THEN
        RAISE WARNING 'Tidemark could not look for new tables in this command (%); run tidemark check', SQLERRM;
      END IF;
    END;
  END IF;
END $$;

-- Whether the command that fired a trigger is one of Tidemark's own. A user's command can pass for one.
CREATE OR REPLACE FUNCTION @name@.own_command() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RETURN stack ~ '@name@[.](adopt|prepare|attempt)[(]';
END $$;

-- The first takes its event trigger with it.
DROP FUNCTION IF EXISTS @name@.on_partition() CASCADE;
DROP FUNCTION IF EXISTS @name@.adopt(regclass), @name@.new_partitions(), @name@.publish_partition(regclass),
  @name@.add_to_spare(regclass), @name@.follow_arrivals(oid[], oid[], oid[]), @name@.tables_in(oid[]),
  @name@.loose_partitions(oid[]), @name@.preparation(regclass), @name@.waiting(oid), @name@.publish_new(regclass),
  @name@.adopt(regclass, text), @name@.take_in(regclass, text);
