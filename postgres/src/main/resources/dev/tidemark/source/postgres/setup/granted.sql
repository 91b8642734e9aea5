-- Finds the tables that a GRANT has opened to Tidemark's role. The command does not say which it was for.

-- Unlike has_table_privilege() and its kin, this can be asked about an earlier version of a catalog row.
CREATE OR REPLACE FUNCTION @name@.allows(acl aclitem[], reader oid, privilege text) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM aclexplode(nullif(acl, '{}')) WHERE privilege_type = privilege
                 AND CASE grantee WHEN 0 THEN true ELSE pg_has_role(reader, grantee, 'USAGE') END) $$;

-- The roles through which the list allows that, with zero for PUBLIC.
CREATE OR REPLACE FUNCTION @name@.grantees(acl aclitem[], reader oid, privilege text) RETURNS SETOF oid
LANGUAGE sql STABLE AS $$
  SELECT grantee FROM aclexplode(nullif(acl, '{}')) WHERE privilege_type = privilege
    AND CASE grantee WHEN 0 THEN true ELSE pg_has_role(reader, grantee, 'USAGE') END $$;

-- Whether the command's snapshot shows for sure that the role could not read it.
CREATE OR REPLACE FUNCTION @name@.was_closed(reader oid, relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (
    SELECT bool_and(@name@.stands(c.xmax) AND @name@.stands(n.xmax) AND NOT (
      @name@.allows(coalesce(nspacl, acldefault('n', nspowner)), reader, 'USAGE')
      AND (@name@.allows(coalesce(relacl, acldefault('r', relowner)), reader, 'SELECT') OR EXISTS (
        SELECT FROM pg_attribute a WHERE attrelid = relation
          AND (@name@.allows(attacl, reader, 'SELECT') OR NOT @name@.stands(a.xmax))))))
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation) IS TRUE;
END $$;

-- The tables that have been given the full identity, and are not published.
CREATE OR REPLACE FUNCTION @name@.waiting() RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class WHERE relkind = 'r' AND relreplident = 'f'
    EXCEPT
    SELECT prrelid FROM pg_publication_rel WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]));
END $$;

-- Those whose grants this transaction may have changed.
CREATE OR REPLACE FUNCTION @name@.granted_here(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations)
      AND (@name@.mine(c.xmin) OR @name@.mine(n.xmin) OR c.oid = ANY ((SELECT @name@.touched(relations))::oid[])));
END $$;

-- Those of them that the role may read.
CREATE OR REPLACE FUNCTION @name@.opened(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  tables CONSTANT oid[] := ARRAY(SELECT id FROM unnest(relations) id WHERE has_any_column_privilege(reader, id, 'SELECT'));
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(@name@.granted_here(tables)) id WHERE @name@.may_read(reader, id));
END $$;

-- The tables on which the command may have given the role a right that it lacked. In the command's own
-- snapshot, the rows that it has replaced have an xmax.
CREATE OR REPLACE FUNCTION @name@.widened(reader oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
DECLARE
  schemas CONSTANT oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE CASE WHEN xmax <> '0' THEN NOT (
    @name@.stands(xmax) AND @name@.allows(coalesce(nspacl, acldefault('n', nspowner)), reader, 'USAGE')) END);
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class c WHERE relkind = 'r' AND relreplident = 'f' AND CASE
      WHEN relnamespace = ANY (schemas) THEN true
      WHEN xmax <> '0' THEN NOT (
        @name@.stands(xmax) AND @name@.allows(coalesce(relacl, acldefault('r', relowner)), reader, 'SELECT'))
      WHEN NOT has_table_privilege(reader, oid, 'SELECT')
      THEN EXISTS (SELECT FROM pg_attribute a WHERE attrelid = c.oid AND a.xmax <> '0' OFFSET 0) END);
END $$;

-- The entries of these tables' and schemas' access lists that serve the role, each as its relation or schema, its
-- number as in gained(), and its grantee. A row that an ended transaction may have replaced has none.
CREATE OR REPLACE FUNCTION @name@.entries(reader oid, relations oid[], schemas oid[]) RETURNS text[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT concat_ws(' ', id, place, grantee) FROM (
      SELECT oid, 0, xmax, coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace WHERE oid = ANY (schemas)
      UNION ALL
      SELECT oid, -1, xmax, coalesce(relacl, acldefault('r', relowner)) FROM pg_class WHERE oid = ANY (relations)
      UNION ALL
      SELECT attrelid, attnum, xmax, attacl FROM pg_attribute
      WHERE attrelid = ANY (relations) AND attnum > 0 AND attacl IS NOT NULL) lists (id, place, replacer, acl),
      @name@.grantees(acl, reader, CASE place WHEN 0 THEN 'USAGE' ELSE 'SELECT' END) grantee
    WHERE @name@.stands(replacer));
END $$;

-- Those of these tables and schemas whose own rows in the catalog this transaction has written.
CREATE OR REPLACE FUNCTION @name@.written_here(relations oid[], schemas oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (relations) AND @name@.mine(xmin)
               UNION ALL SELECT oid FROM pg_namespace WHERE oid = ANY (schemas) AND @name@.mine(xmin));
END $$;

-- The published tables and the schemas to whose access lists the command has added an entry that serves the role.
-- That counts even where the role has the right already, as it can lose that before the commit.
CREATE OR REPLACE FUNCTION @name@.newly_listed(reader oid, OUT tables oid[], OUT schemas oid[])
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE command_tag = 'GRANT' AND object_type = 'SCHEMA') THEN
    schemas := ARRAY(SELECT oid FROM pg_namespace WHERE xmax <> '0');
    schemas := @name@.latest('@name@.written_here(NULL, %L)', schemas::text);
  ELSE
    tables := ARRAY(SELECT oid FROM pg_class WHERE xmax <> '0');
    tables := @name@.latest('@name@.written_here(%L, NULL)', tables::text);
    -- A command that grants only columns replaces no row of pg_class. No other pays for this search.
    IF NOT EXISTS (SELECT FROM pg_class WHERE oid = ANY (tables) AND @name@.running(xmax)) THEN
      tables := tables || ARRAY(SELECT DISTINCT attrelid FROM pg_attribute WHERE xmax <> '0');
    END IF;
    tables := @name@.latest('@name@.followed(%L)', tables::text);
  END IF;
  IF tables || schemas <> '{}' THEN
    SELECT array_agg(DISTINCT split_part(entry, ' ', 1)::oid) FILTER (WHERE split_part(entry, ' ', 2) <> '0'),
      array_agg(DISTINCT split_part(entry, ' ', 1)::oid) FILTER (WHERE split_part(entry, ' ', 2) = '0')
    INTO tables, schemas FROM (
      SELECT unnest(@name@.latest('@name@.entries(%s, %L, %L)', reader::text, tables::text, schemas::text)::text[])
      EXCEPT SELECT unnest(@name@.entries(reader, tables, schemas))) added (entry);
  END IF;
END $$;

-- At a REVOKE, notes the tables that the role could read until then, and not just as a member. A GRANT in the
-- same transaction ends no gap of theirs, so a script that revokes and grants everything need describe none.
CREATE OR REPLACE FUNCTION @name@.note_readable(reader oid) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(
    SELECT oid FROM pg_class WHERE relreplident = 'f' AND CASE WHEN xmax <> '0' THEN @name@.stands(xmax)
      AND ARRAY(SELECT @name@.grantees(relacl, reader, 'SELECT')) && ARRAY[0, reader]::oid[]
      AND has_schema_privilege(reader, relnamespace, 'USAGE') END);
BEGIN
  PERFORM @name@.note('readable', @name@.latest('@name@.granted_here(%L)', tables::text)::oid[]) WHERE tables <> '{}';
END $$;

-- By table, the role's rights that rest on catalog rows of this transaction, which no other can change before
-- its commit, each with its grantees. Zero stands for the schema, -1 for the whole table, and any other number
-- for that column.
CREATE OR REPLACE FUNCTION @name@.gained(reader oid, relations oid[]) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN (
    SELECT json_object_agg(c.oid, (
      SELECT coalesce(json_object_agg(place, grantees), '{}') FROM (
        SELECT place, array_agg(grantee::bigint) AS grantees FROM (
          SELECT 0, n.xmin, nspacl
          UNION ALL
          SELECT -1, c.xmin, relacl
          UNION ALL
          SELECT attnum, xmin, attacl FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attacl IS NOT NULL)
          lists (place, writer, acl),
          @name@.grantees(acl, reader, CASE place WHEN 0 THEN 'USAGE' ELSE 'SELECT' END) grantee
        WHERE @name@.mine(writer) GROUP BY place) rights))
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations));
END $$;

-- Logs them as arrivals, with the snapshot that describes them. No lock keeps their DDL or another
-- REVOKE out, so the relay adds what that did not see. Another GRANT may yet make them readable. See Regrants.java.
CREATE OR REPLACE FUNCTION @name@.announce_regrants(relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- Rights are read from caches, which a new lock brings up to the snapshot.
  PERFORM pg_relation_size('pg_seclabel');
  PERFORM @name@.emit('O', @name@.in_utf8(json_build_object(
      'snapshot', pg_current_snapshot()::text, 'tables', @name@.announcement(tables, 'ATTACHED', 32767),
      'gained', @name@.gained(@name@.capture_role(), tables))::text)),
    -- As in announce_group().
    pg_logical_emit_message(true, '@name@', ''::text)
  FROM @name@.alike(ARRAY(SELECT id FROM unnest(@name@.followed(relations)) id WHERE @name@.selected(id))) tables
  WHERE @name@.has_secret();
END $$;

-- A description that finds a right missing closes its table at its commit, so no GRANT may commit in between.
-- Each of the two sides marks its commit by a shared lock, and then waits for the other side's. A GRANT fails if
-- that stays. The other side fails only if it is being prepared, as it otherwise commits first.
CREATE OR REPLACE FUNCTION @name@.order_grants(granting boolean, relations oid[]) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  insists CONSTANT boolean := granting OR concat(current_query()) ~* '\mprepare\M';
  side CONSTANT int := granting::int;
  waits boolean;
BEGIN
  BEGIN
    PERFORM pg_advisory_xact_lock_shared(~@name@.plan_key(side));
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    -- Any user can take an advisory lock.
    NULL;
  END;
  waits := CASE WHEN EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()) THEN insists
                ELSE @name@.latest('@name@.contested(%L)', relations::text) <> '{}' END;
  IF waits THEN
    BEGIN
      PERFORM pg_advisory_xact_lock(~@name@.plan_key(1 - side));
      -- Only a rollback gives the lock up.
      RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
      NULL;
    WHEN lock_not_available OR deadlock_detected THEN
      IF insists THEN
        RAISE object_in_use USING HINT = 'Try again once that has ended.', MESSAGE = format(
          'Tidemark cannot follow this command while a transaction that has %s has yet to commit',
          CASE WHEN granting THEN 'changed a table which Tidemark''s role may not read whole'
               ELSE 'given Tidemark''s role a right' END);
      END IF;
    END;
    -- As in take_turn().
    EXECUTE 'SELECT FROM pg_namespace LIMIT 0';
  END IF;
END $$;

-- A table stays published when the role loses a right on it, so the log has its rows when that comes back.
-- It is described at once for the transaction's own rows, and at the commit in case that is outdated by then.
CREATE OR REPLACE FUNCTION @name@.follow_regrants() RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  tables oid[];
  schemas oid[];
  members oid[];
  listed oid[];
BEGIN
  SELECT * INTO listed, schemas FROM @name@.newly_listed(reader);
  tables := ARRAY(SELECT unnest(listed || @name@.widened(reader)) EXCEPT SELECT unnest(@name@.notes('readable')));
  IF schemas <> '{}' THEN
    members := @name@.latest('@name@.tables_in(%L, %L)', 'pg_namespace', schemas::text);
    tables := tables || members;
    PERFORM @name@.at_commit('announce latecomers', schemas, members) WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
  IF tables <> '{}' THEN
    tables := @name@.latest('@name@.granted_here(@name@.followed(%L))', tables::text);
    PERFORM @name@.latest('@name@.announce_regrants(%L)', tables::text),
      @name@.at_commit('announce regrants', tables, ARRAY(SELECT unnest(listed || members) INTERSECT SELECT unnest(tables)))
    WHERE tables <> '{}';
  END IF;
END $$;

-- Takes in those of these tables that waited for a grant, and that the role may read by now.
CREATE OR REPLACE FUNCTION @name@.adopt_readable(relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(
    SELECT id FROM (SELECT unnest(relations) INTERSECT SELECT unnest(@name@.waiting())) waited (id)
    WHERE @name@.may_read(@name@.capture_role(), id) ORDER BY 1);
BEGIN
  PERFORM @name@.announce_known(tables), @name@.adopt_all(tables, 'granted') WHERE tables <> '{}';
END $$;

-- For the tables that others have put into these schemas since the GRANT on them, which found the "members".
CREATE OR REPLACE FUNCTION @name@.follow_latecomers(schemas oid[], members oid[]) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  late CONSTANT oid[] := ARRAY(
    SELECT id FROM (SELECT unnest(@name@.tables_in('pg_namespace', schemas)) EXCEPT SELECT unnest(members)) added (id)
    WHERE NOT @name@.named_here(id));
BEGIN
  IF late <> '{}' THEN
    PERFORM @name@.announce_regrants(late);
    PERFORM @name@.adopt_readable(late) WHERE NOT current_setting('transaction_read_only')::boolean;
  END IF;
END $$;

-- A partition counts also if this very command has opened a table above it. Any other GRANT on that
-- table must not give back what was revoked from the partition.
CREATE OR REPLACE FUNCTION @name@.adopt_granted() RETURNS void LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  waiting CONSTANT oid[] := @name@.latest('@name@.waiting()');
  above oid[] := ARRAY(SELECT DISTINCT relid FROM unnest(waiting) id, pg_partition_ancestors(id) WHERE relid <> id);
  tables oid[];
BEGIN
  PERFORM @name@.follow_regrants();
  IF waiting = '{}' THEN
    RETURN;
  END IF;
  above := ARRAY(SELECT id FROM unnest(@name@.latest('@name@.opened(%L)', above::text)::oid[]) id
                 WHERE @name@.was_closed(@name@.capture_role(), id));
  tables := ARRAY(
    SELECT unnest(@name@.latest('@name@.opened(%L) || @name@.family(%L)', waiting::text, above::text)::oid[])
    INTERSECT SELECT unnest(waiting) ORDER BY 1);
  PERFORM @name@.announce_known(tables), @name@.adopt_all(tables, 'granted') WHERE tables <> '{}';
END $$;
