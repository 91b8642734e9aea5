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

-- Those that the role may read, and whose grants this transaction may have changed.
CREATE OR REPLACE FUNCTION @name@.opened(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  tables CONSTANT oid[] := ARRAY(SELECT id FROM unnest(relations) id WHERE has_any_column_privilege(reader, id, 'SELECT'));
BEGIN
  RETURN ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = ANY (tables) AND has_schema_privilege(reader, n.oid, 'USAGE')
      AND (@name@.mine(c.xmin) OR @name@.mine(n.xmin) OR c.oid = ANY ((SELECT @name@.touched(tables))::oid[])));
END $$;

-- A partition counts also if this very command has opened a table above it. Any other GRANT on that
-- table must not give back what was revoked from the partition.
CREATE OR REPLACE FUNCTION @name@.adopt_granted() RETURNS void LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  waiting CONSTANT oid[] := @name@.latest('@name@.waiting()');
  above oid[] := ARRAY(SELECT DISTINCT relid FROM unnest(waiting) id, pg_partition_ancestors(id) WHERE relid <> id);
  tables oid[];
BEGIN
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
