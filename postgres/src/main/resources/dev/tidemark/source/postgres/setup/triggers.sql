-- One command can fire a trigger for each of thousands of partitions. Those only take a note, in a
-- setting that lasts for the transaction, and the command's last trigger announces all at once.
-- Appending copies the setting, so the notes are spread over 64 of them.
CREATE OR REPLACE FUNCTION @name@.note(cause text, part int, relations text) RETURNS text
LANGUAGE sql AS $$
  SELECT set_config(concat('@name@.', cause, part),
    concat(current_setting(concat('@name@.', cause, part), true), relations, ' '), true)
$$;

-- Empties the notes. Any user can write a setting, so this passes over what is no id.
CREATE OR REPLACE FUNCTION @name@.take_notes(cause text) RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT least(note::bigint, 4294967295)::oid
    FROM generate_series(0, 63) part, concat('@name@.', cause, part) setting,
      string_to_table(CASE WHEN current_setting(setting, true) <> ''
                           THEN current_setting(setting) || set_config(setting, '', true) END, ' ') note
    WHERE length(note) BETWEEN 1 AND 10 AND ltrim(note, '0123456789') = '');
END $$;

-- Whether this transaction may have changed a table's columns, indexes or, with "or_file", its file.
CREATE OR REPLACE FUNCTION @name@.touched(relation oid, or_file boolean) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE or_file AND oid = relation AND age(xmin) <= 0)
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND age(xmin) <= 0)
    OR EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND age(xmin) <= 0);
END $$;

-- Announces each published table that a noted table or one of these objects is part of: through
-- inheritance, its schema, or the types of its columns at any depth. "changed" says that an
-- object's stored values now read differently.
CREATE OR REPLACE FUNCTION @name@.spread(catalogs oid[], objects oid[], changed boolean[])
RETURNS void LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  classes CONSTANT oid := 'pg_class'::regclass;
  types CONSTANT oid := 'pg_type'::regclass;
  found record;
BEGIN
  FOR found IN
    WITH RECURSIVE named (classid, objid, differs, touched) AS (
      SELECT *, classid = classes AND @name@.touched(objid, false)
      FROM unnest(catalogs, objects, changed) given (classid, objid, differs)
      UNION
      SELECT classes, inhrelid, differs, touched FROM named JOIN pg_inherits ON inhparent = objid
      WHERE classid = classes AND (touched
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = inhrelid AND attnum > 0 AND age(xmin) <= 0)
        OR EXISTS (SELECT FROM pg_index WHERE indrelid = inhrelid AND age(xmin) <= 0))),
    roots (classid, objid, differs, undefaulted) AS (
      SELECT classid, objid, bool_or(differs), bool_or(undefaulted) FROM (
        SELECT classid, objid, differs, false, true FROM named
        UNION ALL SELECT classes, unnest(@name@.take_notes('values')), true, false, false
        UNION ALL SELECT classes, unnest(@name@.take_notes('default')), false, true, false
      ) given (classid, objid, differs, undefaulted, is_named)
      GROUP BY classid, objid
      -- A forged note must not have somebody else's table read again.
      HAVING bool_or(is_named) OR @name@.touched(objid, true)),
    users (classid, objid, differs) AS (
      SELECT classid, objid, differs FROM roots WHERE classid <> classes
      UNION ALL
      SELECT d.classid, d.objid, true FROM pg_depend d
      WHERE d.refclassid = types AND d.classid IN (classes, types) AND d.refobjid = ANY (ARRAY(
        SELECT reltype FROM pg_class
        WHERE oid = ANY (ARRAY(SELECT objid FROM roots WHERE classid = classes))))
      UNION
      SELECT step.*, differs FROM users u, LATERAL (
        SELECT types, reltype FROM pg_class WHERE u.classid = classes AND oid = u.objid AND reltype <> 0
        UNION ALL
        SELECT d.classid, d.objid FROM pg_depend d
        WHERE u.classid <> classes AND d.refclassid = u.classid AND d.refobjid = u.objid
          AND d.classid IN (classes, types)) step),
    causes (relation, cause) AS (
      SELECT objid, CASE WHEN bool_or(differs) THEN 'VALUES'
                         WHEN bool_or(undefaulted) THEN 'DEFAULT_DROPPED' ELSE 'DEFINITION' END
      FROM (SELECT * FROM roots UNION ALL SELECT *, false FROM users) reached
      WHERE classid = classes GROUP BY objid)
    SELECT cause, @name@.alike(array_agg(relation)) AS tables FROM causes
    -- Above READ COMMITTED, this transaction may not see that a table has been published.
    WHERE CASE WHEN current_setting('transaction_isolation') = 'read committed'
      THEN EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = relation
                   AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]))
      ELSE EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'r' AND relpersistence = 'p')
      END
    GROUP BY cause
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
-- those that lost a column or a default. True if it noted any.
CREATE OR REPLACE FUNCTION @name@.follow_drops() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  departed oid[];
  shortened oid[];
  undefaulted oid[];
BEGIN
  SELECT array_agg(relation) FILTER (WHERE unpublished),
    array_agg(relation) FILTER (WHERE lost_column),
    array_agg(relation) FILTER (WHERE lost_default AND NOT gone)
  INTO departed, shortened, undefaulted FROM (
    SELECT bool_or(object_type = 'publication relation') AS unpublished,
      bool_or(object_type = 'table') AS gone, bool_or(objsubid > 0) AS lost_column,
      bool_or(object_type = 'default value') AS lost_default,
      coalesce(max(objid) FILTER (WHERE classid = 'pg_class'::regclass),
               to_regclass(format('%I.%I', address_names[1], address_names[2]))::oid) AS relation
    FROM pg_event_trigger_dropped_objects()
    WHERE NOT is_temporary AND (objsubid > 0 OR object_type IN ('table', 'default value')
      OR object_type = 'publication relation' AND split_part(address_args[1], '$', 1) = '@name@')
    GROUP BY address_names[1], address_names[2]) tables
  WHERE relation IS NOT NULL;
  PERFORM @name@.announce(departed, 'VALUES'),
    @name@.note('values', 0, array_to_string(shortened, ' ')),
    @name@.note('default', 0, array_to_string(undefaulted, ' '));
  RETURN coalesce(shortened, undefaulted) IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION @name@.follow(event text, tag text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  labels jsonb;
BEGIN
  CASE event
  WHEN 'ddl_command_start' THEN
    PERFORM set_config('@name@.labels',
      (SELECT coalesce(jsonb_object_agg(oid::text, enumlabel), '{}')::text FROM pg_enum), true);
  WHEN 'sql_drop' THEN
    -- ALTER TABLE fires one more trigger, which takes the notes.
    IF @name@.follow_drops() AND tag <> 'ALTER TABLE' THEN
      PERFORM @name@.spread(NULL, NULL, NULL::boolean[]);
    END IF;
  ELSE
    IF tag = 'ALTER TYPE' THEN
      labels := current_setting('@name@.labels');
    END IF;
    PERFORM @name@.spread(array_agg(classid), array_agg(objid), array_agg(EXISTS (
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
-- Taking a note cannot fail, and must not pay for catching errors: once a transaction has altered
-- many tables, ending a subtransaction walks through all of them.
CREATE OR REPLACE FUNCTION @name@.on_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relation oid;
  notes text;
BEGIN
  IF TG_EVENT = 'table_rewrite' THEN
    relation := pg_event_trigger_table_rewrite_oid();
    notes := @name@.note('values', relation::int & 63, relation::text);
  ELSE
    PERFORM @name@.follow(TG_EVENT, TG_TAG);
  END IF;
END $$;

-- Only now, as dropping fires the trigger, and that of 0.3.0 calls this function.
DROP FUNCTION IF EXISTS @name@.spread(oid, oid, boolean);
