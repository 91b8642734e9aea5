-- Finds the tables that a GRANT has opened to Tidemark's role. The command does not say which it was for.

-- Unlike has_table_privilege() and its kin, this can be asked about an earlier version of a catalog row.
CREATE OR REPLACE FUNCTION @name@.allows(acl aclitem[], reader oid, privilege text) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM aclexplode(nullif(acl, '{}')) WHERE privilege_type = privilege
                 AND CASE grantee WHEN 0 THEN true ELSE pg_has_role(reader, grantee, 'USAGE') END) $$;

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

-- At a REVOKE, notes the tables that the role could read until then. A GRANT in the same transaction ends no
-- gap of theirs, so a script that revokes and grants everything need describe none.
CREATE OR REPLACE FUNCTION @name@.note_readable(reader oid) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = on AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(
    SELECT oid FROM pg_class WHERE relreplident = 'f' AND CASE WHEN xmax <> '0' THEN @name@.stands(xmax)
      AND @name@.allows(relacl, reader, 'SELECT') AND has_schema_privilege(reader, relnamespace, 'USAGE') END);
BEGIN
  PERFORM @name@.note('readable', @name@.latest('@name@.granted_here(%L)', tables::text)::oid[]) WHERE tables <> '{}';
END $$;

-- By table, the role's rights that rest on catalog rows of this transaction, which no other can change before
-- its commit. Zero stands for the schema, -1 for the whole table, and any other number for that column.
CREATE OR REPLACE FUNCTION @name@.gained(reader oid, relations oid[]) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN (
    SELECT json_object_agg(c.oid, ARRAY(
      SELECT 0 WHERE @name@.mine(n.xmin) AND has_schema_privilege(reader, n.oid, 'USAGE')
      UNION ALL
      SELECT -1 WHERE whole
      UNION ALL
      SELECT attnum FROM pg_attribute a WHERE NOT whole AND attrelid = c.oid AND attnum > 0
        AND CASE WHEN attacl IS NOT NULL THEN @name@.mine(a.xmin) AND @name@.allows(attacl, reader, 'SELECT') END))
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
      LATERAL (SELECT @name@.mine(c.xmin) AND has_table_privilege(reader, c.oid, 'SELECT')) granted (whole)
    WHERE c.oid = ANY (relations));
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

-- A table stays published when the role loses a right on it, so the log has its rows when that comes back.
-- It is described at once for the transaction's own rows, and at the commit in case that is outdated by then.
CREATE OR REPLACE FUNCTION @name@.follow_regrants() RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  tables oid[] := ARRAY(SELECT unnest(@name@.widened(@name@.capture_role())) EXCEPT SELECT unnest(@name@.notes('readable')));
BEGIN
  IF tables <> '{}' THEN
    tables := @name@.latest('@name@.granted_here(@name@.followed(%L))', tables::text);
    PERFORM @name@.latest('@name@.announce_regrants(%L)', tables::text), @name@.at_commit('announce regrants', tables)
    WHERE tables <> '{}';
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
