-- The tables in these tables' families that another publication may clash with. DDL may hold the
-- locks of 10,000 partitions, and asking about each would take seconds, so this looks at a family
-- only if there is a reason. A command gives a child no generated column that its parent lacks.
CREATE OR REPLACE FUNCTION @name@.exposed(relations oid[]) RETURNS SETOF oid
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  theirs record;
  listed oid[];
  generated oid[];
BEGIN
  IF current_setting('server_version_num')::int < @first_clash_version@ THEN
    RETURN;
  END IF;
  FOR theirs IN
    SELECT oid, puballtables, to_jsonb(p) ->> 'pubgencols' AS sent FROM @shared_publications@ p
    WHERE (pubupdate OR pubdelete) AND pubname <> ALL (@own_publications@)
  LOOP
    listed := listed
      || ARRAY(SELECT prrelid FROM pg_publication_rel WHERE prpubid = theirs.oid AND prattrs IS NOT NULL);
    generated := ARRAY(
      SELECT DISTINCT attrelid FROM pg_attribute
      WHERE attrelid = ANY (relations) AND attgenerated <> '' AND attgenerated::text <> theirs.sent);
    CONTINUE WHEN generated = '{}';
    RETURN QUERY SELECT member FROM unnest(@name@.family(generated)) member
    WHERE theirs.puballtables OR member IN (SELECT unnest(@name@.family(ARRAY(
      SELECT prrelid FROM pg_publication_rel WHERE prpubid = theirs.oid
      UNION ALL
      SELECT c.oid FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid
      WHERE pnpubid = theirs.oid AND relkind IN ('r', 'p')))));
  END LOOP;
  IF listed <> '{}' THEN
    RETURN QUERY SELECT unnest(@name@.family(listed)) INTERSECT SELECT unnest(@name@.family(relations));
  END IF;
END $$;

-- The tables that were once published, and may have kept the full identity. Unlike an
-- unlogged table, a comment outlasts a crash, and pg_upgrade keeps both that and the tables' ids.
CREATE OR REPLACE FUNCTION @name@.former_tables() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce(obj_description('@name@.former_tables'::regproc, 'pg_proc'), '{}');
END $$;

CREATE OR REPLACE FUNCTION @name@.note_former_tables(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (relations || (SELECT @name@.former_tables())) AND relreplident = 'f');
BEGIN
  PERFORM @name@.run(format('COMMENT ON FUNCTION @name@.former_tables IS %L', tables), true)
  WHERE NOT tables <@ @name@.former_tables();
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger has failed, which must not keep a table captured.
  NULL;
END $$;

-- Takes REPLICA IDENTITY FULL back from each table that another publication now clashes with, and
-- gives it a key as its identity. The application's writes matter more than the table's capture.
-- A table with no key is left: PostgreSQL refuses its updates under any identity.
-- The blamed publications are those that the running command concerns. For a clash with one of them
-- any table gives way, as nothing records which ones Tidemark once gave that identity. If this role
-- may not alter a table that is captured, readable or selected, or was captured, the command is refused instead.
CREATE OR REPLACE FUNCTION @name@.give_way(relations oid[], blamed name[]) RETURNS void
LANGUAGE plpgsql STABLE SET lock_timeout = '500ms'
SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  reader CONSTANT oid := (SELECT oid FROM pg_roles WHERE oid = @name@.capture_role() AND NOT rolsuper);
  relation regclass;
  publication text;
  identity text;
  chosen oid;
  alterable boolean;
  captured boolean;
  concerned boolean;
BEGIN
  FOR relation, publication, alterable IN
    SELECT oid, @clash@ ->> 'publication', pg_has_role(relowner, 'USAGE') FROM pg_class c
    WHERE oid = ANY (relations) AND relkind = 'r' AND relpersistence = 'p' AND relreplident = 'f'
  LOOP
    CONTINUE WHEN publication IS NULL;
    captured := @name@.published(relation) IS NOT NULL;
    concerned := captured OR has_any_column_privilege(reader, relation, 'SELECT') IS TRUE
      OR (@name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude'))
      OR relation = ANY (@name@.former_tables());
    CONTINUE WHEN publication <> ALL (blamed) AND NOT concerned;
    -- The best key is one that every column list includes, and that has no generated column.
    SELECT CASE WHEN indisprimary THEN 'DEFAULT' ELSE format('USING INDEX %I', relname) END, indexrelid
    INTO identity, chosen FROM pg_index JOIN pg_class ON oid = indexrelid, LATERAL (
      SELECT array_agg(attname) AS names, count(*) FILTER (WHERE attnotnull) AS required,
        bool_or(attgenerated <> '') AS generated
      FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])) key
    WHERE indrelid = relation AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
      AND required = indnkeyatts
    ORDER BY generated OR EXISTS (
      SELECT FROM pg_publication_rel WHERE prattrs IS NOT NULL
        AND prrelid IN (SELECT relation UNION SELECT relid FROM pg_partition_ancestors(relation))
        AND NOT names <@ ARRAY(
          SELECT attname FROM pg_attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs))),
      indisprimary DESC, indexrelid LIMIT 1;
    CONTINUE WHEN NOT FOUND;
    IF alterable THEN
      PERFORM @name@.oust_autovacuum(relation::text);
      -- Another index can take the name at any moment, and the command works out its expressions.
      alterable := identity = 'DEFAULT' OR (@name@.clearance(relation, current_user)).code IS NULL;
    END IF;
    IF NOT alterable THEN
      CONTINUE WHEN publication <> ALL (blamed) OR NOT concerned;
      RAISE object_not_in_prerequisite_state USING MESSAGE = format(
        'the publication %s would make updates of %s fail, and Tidemark may not take REPLICA IDENTITY FULL back from it',
        publication, relation),
        HINT = format('First run ALTER TABLE %s REPLICA IDENTITY %s. Tidemark then does not capture it.',
          relation, identity);
    END IF;
    PERFORM @name@.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', relation, identity))
    -- A writer that has yet to notice logs more than it must, so none need be shut out.
    WHERE NOT @name@.swap_identity(relation, 'f', CASE identity WHEN 'DEFAULT' THEN 'd' ELSE 'i' END::"char", chosen);
    -- The event triggers do this too, but may be off.
    PERFORM @name@.unpublish(relation);
    RAISE WARNING USING MESSAGE = format(CASE
      WHEN captured THEN 'Tidemark no longer captures %s, and has set its replica identity to %s'
      ELSE 'Tidemark has set the replica identity of %s to %s' END, relation, identity),
          DETAIL = format('With REPLICA IDENTITY FULL, the publication %s would make its updates fail.', publication),
          HINT = 'tidemark check says what to do.';
  END LOOP;
EXCEPTION WHEN lock_not_available THEN
  RAISE lock_not_available USING HINT = 'Try again.', MESSAGE = format(
    'Tidemark must take REPLICA IDENTITY FULL back from %s, or the publication %s would make its updates fail, but the table is in use',
    relation, publication);
END $$;

-- pg_upgrade to 18 restores the publication without its generated columns, and PostgreSQL then
-- refuses updates of the tables that have one. It runs none of our code, so a node calls this first.
CREATE OR REPLACE FUNCTION @name@.publish_generated_columns() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  publication name;
BEGIN
  FOR publication IN
    SELECT pubname FROM (SELECT 's'::"char") older (pubgencols), LATERAL (
      SELECT pubname FROM pg_publication
      WHERE pubname = ANY (@own_publications@) AND pubgencols <> 's') ours
  LOOP
    PERFORM @name@.mend_singles(ARRAY(SELECT prrelid FROM pg_publication_rel)) WHERE publication = '@name@';
    PERFORM @name@.run(format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', publication));
  END LOOP;
END $$;

-- For clashes that no DDL has brought: those from an upgrade of PostgreSQL, or from before 0.4.0.
CREATE OR REPLACE FUNCTION @name@.protect_writes() RETURNS void
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ SELECT @name@.give_way(array_agg(relation), '{}')
      FROM @name@.exposed(ARRAY(SELECT oid FROM pg_class WHERE relreplident = 'f')) relation
      HAVING count(*) > 0 $$;

-- A clash comes with a publication, a generated column, or a table's move under a publication.
CREATE OR REPLACE FUNCTION @name@.settle_clashes() RETURNS void LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  relations oid[];
  blamed name[];
BEGIN
  IF NOT EXISTS (SELECT FROM @shared_publications@ p WHERE (pubupdate OR pubdelete) AND pubname <> ALL (@own_publications@)) THEN
    RETURN;
  END IF;
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
             WHERE object_type IN ('publication', 'publication namespace')) THEN
    relations := ARRAY(SELECT oid FROM pg_class WHERE relreplident = 'f');
  ELSE
    relations := ARRAY(
      SELECT coalesce(prrelid, objid) FROM pg_event_trigger_ddl_commands()
      LEFT JOIN pg_publication_rel r ON object_type = 'publication relation' AND r.oid = objid
      WHERE classid = 'pg_class'::regclass OR prrelid IS NOT NULL);
  END IF;
  relations := ARRAY(SELECT @name@.exposed(relations));
  IF relations <> '{}' THEN
    blamed := ARRAY(
      SELECT pubname FROM @shared_publications@ p WHERE EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() WHERE CASE
          WHEN object_type = 'publication' THEN objid = p.oid
          WHEN object_type LIKE 'publication %' THEN
            (pg_identify_object_as_address(classid, objid, 0)).object_args[1] = pubname
          ELSE true END));
    PERFORM @name@.give_way(relations, blamed);
  END IF;
END $$;

-- A command that finds Tidemark's publications in order and leaves them so, as OWNER TO does, has kept
-- nothing out of the log. Its own snapshot shows the former guard, unless others have changed a part since.
CREATE OR REPLACE FUNCTION @name@.keep_guard() RETURNS void LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  former CONSTANT text := @name@.guard();
  comment CONSTANT text := 'COMMENT ON FUNCTION @name@.guarded_parts IS %L';
BEGIN
  IF former <> @name@.latest('@name@.guard()')
     AND NOT EXISTS (SELECT FROM (SELECT xmax FROM pg_publication UNION ALL SELECT xmax FROM pg_event_trigger) parts
                     WHERE NOT @name@.stands(xmax))
     AND @name@.latest($sql$SELECT bool_and(NOT pubviaroot AND (rolsuper OR rolname = current_user)
                                            AND pg_has_role(pubowner, 'USAGE'))
       FROM pg_publication JOIN pg_roles r ON r.oid = pubowner WHERE pubname = ANY (@own_publications@)$sql$)::boolean THEN
    PERFORM @name@.run(format(comment, NULL));
    PERFORM @name@.run(format(comment, json_build_object(@name@.latest('@name@.guard()'), former)));
  END IF;
EXCEPTION WHEN OTHERS THEN
  -- The command goes through, and costs a gap.
  NULL;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_clash() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  -- A single has a table that is published already, and is no part of the guard.
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity ^@ '"tidemark$' AND object_type = 'publication') THEN
    RETURN;
  END IF;
  PERFORM @name@.latest('@name@.mend_singles(%L)', array_agg(objid)::text) FROM pg_event_trigger_ddl_commands()
  WHERE classid = 'pg_class'::regclass AND current_setting('server_version_num')::int >= 180000 HAVING count(*) > 0;
  PERFORM @name@.keep_guard() FROM pg_event_trigger_ddl_commands() WHERE object_type = 'publication';
  PERFORM @name@.publish_generated_columns();
  PERFORM @name@.latest('@name@.settle_clashes()');
END $$;
