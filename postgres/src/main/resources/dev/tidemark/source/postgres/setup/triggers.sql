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
