-- A table that takes a name which the patterns select is announced in that very transaction, and is
-- logged from there on if Tidemark's role may read it. The command has its exclusive lock, so no
-- other transaction can have written to it unlogged and commit later. If the table cannot be
-- announced, the log says that some table is unaccounted for, which is a gap. If it cannot even say
-- that, the command fails.

-- Whether this transaction has taken in a hundred new tables. To end a subtransaction, PostgreSQL goes
-- through all of its files, locks and relations, so the triggers then catch no more errors. Only other
-- encodings have names that cannot be logged. A user who forges the note can only fail their own command.
CREATE OR REPLACE FUNCTION @name@.in_bulk() RETURNS boolean LANGUAGE sql AS $$
  SELECT length(concat(current_setting('@name@.made', true))) >= 200 AND getdatabaseencoding() = 'UTF8' $$;

-- Whether the patterns select it, and it is a table of the user's.
CREATE OR REPLACE FUNCTION @name@.wanted(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.selection_is_aside() AND @name@.selection() IS NULL THEN
    RAISE 'it lacks the patterns of source.include until a node connects';
  END IF;
  RETURN EXISTS (SELECT @user_tables@ AND c.oid = relation AND c.relkind = 'r')
    AND @name@.has_secret() AND @name@.selected(relation);
END $$;

-- A vacuum can leave a table that had rows with no page, but then it has counted them.
CREATE OR REPLACE FUNCTION @name@.never_written(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT relfilenode = oid AND reltuples < 0 AND pg_relation_size(oid) = 0
          FROM pg_class WHERE oid = relation);
END $$;

-- Whether a lock on it can hold up no work: this transaction has made or renamed it, or nobody has used it.
CREATE OR REPLACE FUNCTION @name@.unused(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT CASE WHEN @name@.mine(t.xmin) THEN true ELSE @name@.never_written(relation) END
          FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = relation);
END $$;

-- What the set-up script would run for it, under a lock that is not waited for. Null if nothing is
-- to be done. Only a partition is given a grant, as the operator has decided that for its table.
-- One that is freed and has the full identity has been taken in before, so its grant was revoked.
CREATE OR REPLACE FUNCTION @name@.preparation(relation regclass, reason text) RETURNS text
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.published(relation) IS NOT NULL
     OR NOT (@name@.capturable(relation) AND @name@.shows_every_row(relation)) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT concat(
      format('LOCK TABLE ONLY %s IN %s MODE NOWAIT;', relation,
             CASE relreplident WHEN 'f' THEN 'SHARE ROW EXCLUSIVE' ELSE 'ACCESS EXCLUSIVE' END),
      CASE WHEN relispartition AND (reason <> 'freed' OR relreplident <> 'f') THEN @name@.grants_for(relation) END,
      CASE WHEN relreplident <> 'f' THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation) END)
    FROM pg_class WHERE oid = relation);
END $$;

-- Has the table logged if it can be, and returns the cause with which to announce it. "reason" is
-- "new", "renamed", "attached", "granted", or "freed" from a table above it. Null if there is nothing to tell.
CREATE OR REPLACE FUNCTION @name@.take_in(relation regclass, reason text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  id CONSTANT text := relation::oid;
  steps text;
BEGIN
  -- These two keep their names, so a node knows of them already, and takes over where this gives up.
  IF reason = 'granted' AND NOT @name@.latest('@name@.unused(%s)', id)::boolean
     OR reason = 'attached' AND @name@.latest('@name@.grants_for(%s)', id) IS NULL THEN
    RETURN NULL;
  END IF;
  steps := @name@.latest('@name@.preparation(%s, %L)', id, reason);
  IF steps IS NOT NULL THEN
    PERFORM @name@.run(steps);
    -- Asked again, as the lock may be new.
    IF @name@.latest('@name@.may_read(@name@.capture_role(), %1$s) AND @name@.publishable(%1$s)
                      AND @name@.published(%1$s) IS NULL', id)::boolean THEN
      PERFORM @name@.publish_new(relation);
    END IF;
    PERFORM @name@.note('made', '{1}') WHERE reason = 'new' AND NOT @name@.in_bulk();
  ELSIF reason IN ('granted', 'attached') THEN
    RETURN NULL;
  END IF;
  RETURN CASE WHEN reason = 'renamed' THEN 'RENAMED'
              WHEN @name@.latest('@name@.never_written(%s)', id)::boolean THEN 'CREATED'
              ELSE 'ATTACHED' END;
END $$;

-- The same for any table. One that cannot be logged is announced all the same.
CREATE OR REPLACE FUNCTION @name@.adopt(relation regclass, reason text) RETURNS text
LANGUAGE plpgsql SET lock_timeout = '50ms' AS $$
BEGIN
  IF NOT @name@.latest('@name@.wanted(%s)', relation::oid::text)::boolean THEN
    RETURN NULL;
  ELSIF reason = 'new' AND @name@.in_bulk() THEN
    -- To give up here fails the migration, so it must outlast a slow extension of a catalog's file.
    SET LOCAL lock_timeout = '5s';
    RETURN @name@.take_in(relation, reason);
  END IF;
  BEGIN
    RETURN @name@.take_in(relation, reason);
  EXCEPTION WHEN OTHERS THEN
    IF reason = 'granted' THEN
      RETURN NULL;
    END IF;
    RAISE WARNING 'Tidemark could not capture % (%); run tidemark check', relation, SQLERRM;
    RETURN 'ATTACHED';
  END;
END $$;

-- True if any was announced.
CREATE OR REPLACE FUNCTION @name@.adopt_all(relations oid[], reason text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  causes CONSTANT text[] := ARRAY(SELECT @name@.adopt(relation, reason) FROM unnest(relations) relation);
BEGIN
  PERFORM @name@.latest('@name@.announce(%L, %L)', array_agg(relation)::text, cause)
  FROM unnest(relations, causes) adopted (relation, cause) WHERE cause IS NOT NULL GROUP BY cause;
  RETURN FOUND;
END $$;

-- For tables whose arrival is not their first. One that the relay does not know was made in a gap.
CREATE OR REPLACE FUNCTION @name@.announce_known(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit('K', convert_to(to_json(relations::bigint[])::text, 'UTF8'))
  WHERE relations <> '{}' AND @name@.has_secret();
END $$;

-- Of the 500 relations with the highest ids up to this one: the lowest id, and then the tables that
-- lack nothing but to be published, and whose grants this transaction may have changed.
CREATE OR REPLACE FUNCTION @name@.waiting(highest oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_sort = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  lowest oid;
  tables oid[];
BEGIN
  SELECT min(oid), array_agg(oid) FILTER (WHERE relkind = 'r' AND relreplident = 'f') INTO lowest, tables
  FROM (SELECT oid, relkind, relreplident FROM pg_class WHERE oid <= highest ORDER BY oid DESC LIMIT 500) latest;
  tables := ARRAY(
    SELECT id FROM (SELECT unnest(tables) EXCEPT SELECT unnest(@name@.followed(tables))) rest (id)
    WHERE has_any_column_privilege(reader, id, 'SELECT'));
  RETURN lowest || ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = ANY (tables) AND has_schema_privilege(reader, n.oid, 'USAGE')
      AND (@name@.mine(c.xmin) OR @name@.mine(n.xmin) OR c.oid = ANY ((SELECT @name@.touched(tables))::oid[])));
END $$;

-- GRANT does not say which tables it was for, and a look at all would cost more than the command.
-- So this goes back from the newest, for as long as it finds any.
CREATE OR REPLACE FUNCTION @name@.adopt_granted() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  found oid[] := ARRAY[coalesce(@name@.next_oid(), 4294967295)::oid];
BEGIN
  LOOP
    found := @name@.latest('@name@.waiting(%L)', found[1]::text);
    PERFORM @name@.announce_known(found[2:]);
    EXIT WHEN NOT @name@.adopt_all(found[2:], 'granted');
  END LOOP;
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
  IF moved <> '{}' THEN
    attached := @name@.latest('@name@.unpublished(%L, %L)', moved::text, altered::text);
  END IF;
  -- A partition is selected only while no table above it is excluded.
  IF moved || renamed <> '{}' THEN
    PERFORM @name@.latest('@name@.withdraw_partitions(%L)', (moved || renamed)::text);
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
  PERFORM @name@.emit('F', convert_to(to_json(freed::bigint[])::text, 'UTF8'))
  WHERE freed <> '{}' AND @name@.has_secret();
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
BEGIN
  IF TG_TAG = 'GRANT' AND @name@.own_command() THEN
    RETURN;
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
  @name@.loose_partitions(oid[]), @name@.preparation(regclass);
