-- The published tables that a command has affected, in groups that are alike.
CREATE OR REPLACE FUNCTION @name@.groups(
  tag text, catalogs oid[], objects oid[], moved oid[], labels jsonb, claims jsonb) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  RETURN (SELECT json_agg(json_build_object(
      'cause', cause, 'tables', tables, 'publishable', @name@.publishable(tables[1])))
    FROM @name@.affected(tag, catalogs, objects, moved, labels, claims),
      @name@.alike(@name@.followed(relations)) tables);
END $$;

-- Announces them. Like its callers, this is STABLE and so runs under the command's own snapshot,
-- which shows the catalog without what the command did. That tells which columns it has added.
CREATE OR REPLACE FUNCTION @name@.spread(tag text, catalogs oid[], objects oid[])
RETURNS void LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
DECLARE
  labels jsonb;
  claims jsonb;
  moved oid[];
  affected json;
  found record;
BEGIN
  -- A partition answers to the exclusions of its parents' names. ALTER INDEX can rename a table too.
  IF tag IN ('ALTER TABLE', 'ALTER INDEX') THEN
    moved := @name@.under_new_names(objects);
  END IF;
  IF tag = 'ALTER TABLE' THEN
    moved := moved || @name@.moved(objects);
  END IF;
  IF tag = 'ALTER TYPE' THEN
    labels := nullif(current_setting('@name@.own_labels', true), '');
  END IF;
  -- A claim lasts until its transaction can be seen, so claims are read before the catalog.
  IF @name@.latest('@name@.claim_types(%L)', objects::text)::boolean
     OR tag = 'ALTER TYPE' OR objects IS NULL THEN
    claims := @name@.claims();
  END IF;
  -- Not in the loop's cursor: closing one that has taken many locks goes through all of the transaction's.
  affected := @name@.latest('@name@.groups(%L, %L, %L, %L, %L, %L)',
    tag, catalogs::text, objects::text, moved::text, labels::text, claims::text);
  FOR found IN SELECT * FROM json_to_recordset(affected) AS groups (cause text, tables oid[], publishable boolean)
  LOOP
    -- A generated column whose expression was dropped may come into view as if it were new.
    PERFORM @name@.announce_group(array_agg(relation), found.cause, older) FROM (
      SELECT relation, max(older) AS older FROM (
        SELECT unnest(found.tables), 0
        UNION ALL
        SELECT oid, least(relnatts, CASE WHEN found.cause = 'DEFAULT_DROPPED' THEN (
          SELECT min(attnum) - 1 FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> ''
            AND NOT EXISTS (SELECT FROM pg_attrdef e
                            WHERE adrelid = c.oid AND adnum = attnum AND e.xmax = '0')) END)
        FROM pg_class c WHERE oid = ANY (found.tables)) widths (relation, older)
      GROUP BY relation) tables
    GROUP BY older;
    IF NOT found.publishable THEN
      PERFORM @name@.latest('@name@.unpublish_all(%L)', found.tables::text);
    END IF;
  END LOOP;
END $$;

-- One command takes all out of a publication, unless one of them turns out not to be in it.
-- A transaction that has made a partition keeps a publication locked to its end, and these tables'
-- writers are queued behind this one, so it waits only briefly. Tables that go by their primary key
-- can stay until a node takes them out. Others could not be updated, at once or after a DROP INDEX,
-- so their DDL must not commit.
CREATE OR REPLACE FUNCTION @name@.unpublish_all(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET lock_timeout = '500ms' AS $$
DECLARE
  holder name;
  members regclass[];
BEGIN
  FOR holder, members IN
    SELECT publication, array_agg(relation)
    FROM unnest(relations) relation, unnest(@name@.holders(relation)) publication GROUP BY publication ORDER BY publication
  LOOP
    BEGIN
      PERFORM @name@.drop_from(holder, members);
    EXCEPTION WHEN undefined_object THEN
      PERFORM @name@.unpublish(relation) FROM unnest(members) relation;
    END;
  END LOOP;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  IF EXISTS (SELECT FROM pg_class c WHERE oid = ANY (relations) AND NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indimmediate
      AND indisprimary AND c.relreplident = 'd'))
  THEN
    RAISE object_in_use USING HINT = 'Try again.', MESSAGE = format(
      'Tidemark must take %s out of its publication, or its updates would fail, but another transaction is changing that publication',
      relations[1]::regclass);
  END IF;
END $$;

-- For a command that could not be followed, and may have left any table unfit to be published.
-- If that cannot be mended, as when another's event trigger fails, the command must not commit.
CREATE OR REPLACE FUNCTION @name@.unpublish_unfit() RETURNS void
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  unfit CONSTANT oid[] := ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE CASE WHEN prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])
               THEN NOT @name@.publishable(prrelid) END
    GROUP BY prrelid);
BEGIN
  PERFORM @name@.unpublish_all(unfit);
EXCEPTION WHEN object_in_use THEN
  RAISE;
WHEN OTHERS THEN
  RAISE USING ERRCODE = SQLSTATE, MESSAGE = format(
    'Tidemark must take %s out of its publication, or its updates could fail, but that gave an error: %s',
    unfit[1]::regclass, SQLERRM),
    HINT = 'If an event trigger of yours says that, give its function a search_path, and have it allow ALTER PUBLICATION.';
END $$;

-- Announces the tables that left the publication, alone or because they were dropped, and notes
-- those that lost a column or a default. True if there are any of the latter.
CREATE OR REPLACE FUNCTION @name@.follow_drops() RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET enable_sort = off SET jit = off AS $$
DECLARE
  departed oid[];
  shortened oid[];
  undefaulted oid[];
  unconstrained boolean;
BEGIN
  SELECT array_agg(relation) FILTER (WHERE unpublished AND relation IS NOT NULL
                                       AND relation <> ALL ((SELECT @name@.returning_tables())::oid[])),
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
      OR object_type = 'publication relation' AND address_args[1] = ANY (@own_publications@))
    GROUP BY namespace, table_name) tables;
  PERFORM @name@.announce(departed, 'VALUES'),
    @name@.note('values', shortened), @name@.note('default', undefaulted),
    @name@.note('constraint', CASE WHEN unconstrained THEN '{1}'::oid[] END);
  PERFORM @name@.leave_singles(departed) WHERE departed IS NOT NULL;
  RETURN coalesce(shortened, undefaulted) IS NOT NULL;
END $$;

-- Has every table read again. Nothing need be said in a log that no relay will trust.
CREATE OR REPLACE FUNCTION @name@.distrust_all() RETURNS void LANGUAGE sql STABLE AS $$
  SELECT @name@.announce(ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])), 'UNKNOWN')
  WHERE @name@.guard() IS NOT NULL $$;

-- The command's own snapshot shows the schema as it was, unless another has since replaced that row.
CREATE OR REPLACE FUNCTION @name@.keeps_name(namespace oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_namespace WHERE oid = namespace
    AND to_regnamespace(quote_ident(nspname)) = namespace AND @name@.stands(xmax)) $$;

-- For the event "commit" of deferred.sql, the tag has the arguments of announce_deferred().
CREATE OR REPLACE FUNCTION @name@.handle(event text, tag text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  CASE event
  WHEN 'ddl_command_start' THEN
    PERFORM @name@.note_first_oid() WHERE CASE WHEN @name@.in_bulk() THEN @name@.first_oid() IS NULL ELSE true END;
    PERFORM set_config('@name@.own_labels', @name@.latest('@name@.own_labels()'), true)
    WHERE tag = 'ALTER TYPE';
  WHEN 'sql_drop' THEN
    PERFORM @name@.announce_missed(array_agg(objid)), @name@.vouch_for(array_agg(objid))
    FROM pg_event_trigger_dropped_objects()
    WHERE object_type = 'table' AND NOT is_temporary HAVING count(*) > 0;
    -- ALTER TABLE fires one more trigger, which takes the notes.
    IF @name@.latest('@name@.follow_drops()')::boolean AND tag <> 'ALTER TABLE' THEN
      PERFORM @name@.spread(tag, NULL::oid[], NULL::oid[]);
    END IF;
  WHEN 'commit' THEN
    PERFORM @name@.latest('@name@.announce_deferred(%s)', tag);
  ELSE
    -- These revoke without saying so. A schema that keeps its name has another owner.
    IF tag = 'DROP OWNED' OR tag = 'ALTER SCHEMA'
       AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE @name@.keeps_name(objid)) THEN
      PERFORM @name@.watch_closed_schemas(), @name@.follow_revoke();
      RETURN;
    END IF;
    IF tag = 'REVOKE' THEN
      IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('TABLE', 'SCHEMA')) THEN
        PERFORM @name@.watch_closed_schemas(), @name@.follow_revoke();
        PERFORM @name@.note_readable(@name@.capture_role()) WHERE @name@.notes('revoked') <> '{}';
      END IF;
      RETURN;
    END IF;
    PERFORM @name@.spread(tag, coalesce(array_agg(classid), '{}'), coalesce(array_agg(objid), '{}'))
    FROM pg_event_trigger_ddl_commands()
    WHERE classid IN ('pg_class'::regclass, 'pg_type'::regclass, 'pg_extension'::regclass)
      OR classid = 'pg_namespace'::regclass AND NOT @name@.keeps_name(objid);
  END CASE;
END $$;

-- A command that can be neither followed nor announced as unknown must not commit.
CREATE OR REPLACE FUNCTION @name@.follow(event text, tag text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.handle(event, tag);
EXCEPTION WHEN object_in_use OR transaction_rollback OR insufficient_resources THEN
  -- These pass, and the command can be tried again.
  RAISE;
WHEN lock_not_available THEN
  RAISE lock_not_available USING HINT = 'Try again.', MESSAGE =
    'Tidemark must log this command, but another transaction has locked what it needs for that',
    DETAIL = 'A job that refreshes all materialized views should leave out the schema @name@.';
WHEN OTHERS THEN
  PERFORM @name@.latest('@name@.distrust_all()');
  PERFORM @name@.latest('@name@.unpublish_unfit()');
  RAISE WARNING 'Tidemark could not follow this command (%), and will read its tables again', SQLERRM;
END $$;

-- Runs inside the application's DDL, behind which writers may be queued.
CREATE OR REPLACE FUNCTION @name@.on_ddl() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '500ms' AS $$
BEGIN
  IF TG_TAG IN ('CREATE TABLE AS', 'SELECT INTO') AND TG_EVENT = 'ddl_command_start' THEN
    PERFORM @name@.note_read_counts();
  ELSIF @name@.in_bulk() THEN
    PERFORM @name@.handle(TG_EVENT, TG_TAG);
  ELSE
    PERFORM @name@.follow(TG_EVENT, TG_TAG);
  END IF;
END $$;

-- Only now, as dropping fires the trigger, and those of earlier releases call these functions.
DROP FUNCTION IF EXISTS @name@.spread(oid, oid, boolean), @name@.spread(oid[], oid[], boolean[]),
  @name@.spread(text, oid[], oid[], boolean[]), @name@.affected(text, oid[], oid[], boolean[]),
  @name@.note(text, int, text), @name@.touched(oid, boolean), @name@.dependants(oid, oid[]),
  @name@.locked_tables(), @name@.announce_alike(oid[], text), @name@.grant_like(regclass, oid),
  @name@.groups(text, oid[], oid[], jsonb, jsonb), @name@.affected(text, oid[], oid[], jsonb, jsonb),
  @name@.announce_lost_grants(oid[], int[]), @name@.follow_moves(oid[]), @name@.announce_grants(oid[]),
  @name@.subtransaction(), @name@.give_way(oid[]);
DROP TABLE IF EXISTS @name@.tidemark_scratch;
