-- A new partition is given the grant that its table or its siblings have, and is left out with its table.

CREATE OR REPLACE FUNCTION @name@.may_read(reader oid, relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN has_any_column_privilege(reader, relation, 'SELECT') AND EXISTS (
    SELECT FROM pg_class WHERE oid = relation AND has_schema_privilege(reader, relnamespace, 'USAGE'));
END $$;

-- The table whose grant a new partition may copy: one above it, through which Tidemark's role could
-- read the partition anyway, or else a captured partition of the same table. Null if there is none.
CREATE OR REPLACE FUNCTION @name@.precedent(relation oid) RETURNS oid
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off
SET enable_bitmapscan = off AS $$
DECLARE
  above CONSTANT oid[] :=
    ARRAY(SELECT relid FROM pg_partition_ancestors(relation) WHERE relid <> relation);
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN (
    WITH RECURSIVE family (member) AS (
      SELECT above[cardinality(above)]
      UNION ALL
      SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = member)
    SELECT member FROM (
      SELECT unnest(above)
      WHERE NOT EXISTS (SELECT FROM unnest(above) parent WHERE @name@.listed(parent, 'exclude'))
      UNION ALL
      SELECT member FROM family WHERE EXISTS (
        SELECT FROM pg_publication_rel WHERE prrelid = member
          AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]))) found (member)
    WHERE @name@.may_read(reader, member) LIMIT 1);
END $$;

-- The statements that let a role read a new partition as it does the precedent. Null if it may not read
-- that, or if the use of the partition's schema would open other tables, as after a REVOKE.
CREATE OR REPLACE FUNCTION @name@.grants_to(reader regrole, relation regclass, precedent oid) RETURNS text
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  namespace CONSTANT regnamespace := (SELECT relnamespace FROM pg_class WHERE oid = relation);
  statements text := '';
BEGIN
  IF NOT @name@.may_read(reader, precedent) THEN
    RETURN NULL;
  END IF;
  IF NOT has_any_column_privilege(reader, relation, 'SELECT') THEN
    statements := format('GRANT SELECT %s ON %s TO %s;', (
      SELECT '(' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute
      WHERE NOT has_table_privilege(reader, precedent, 'SELECT')
        AND attrelid = precedent AND attnum > 0 AND NOT attisdropped
        AND has_column_privilege(reader, precedent, attnum, 'SELECT')), relation, reader);
  END IF;
  IF has_schema_privilege(reader, namespace, 'USAGE') THEN
    RETURN statements;
  END IF;
  RETURN CASE WHEN NOT EXISTS (
    SELECT FROM pg_class c WHERE relnamespace = namespace AND relkind IN ('r', 'p') AND oid <> relation
      AND CASE WHEN NOT has_any_column_privilege(reader, oid, 'SELECT') THEN false
        -- A table that this transaction has made was never closed. A move leaves the system columns alone.
        WHEN NOT EXISTS (SELECT FROM pg_attribute
                         WHERE attrelid = c.oid AND attnum < 0 AND NOT @name@.mine(xmin)) THEN false
        WHEN relkind = 'r' THEN true
        WHEN pg_partition_root(oid) <> pg_partition_root(relation)
          AND NOT (@name@.selected(oid) AND @name@.precedent(oid) IS NOT NULL) THEN true
        -- A part of the same table, or one whose first leaf would be granted anyway, counts by its other leaves.
        ELSE EXISTS (SELECT FROM pg_class leaf WHERE leaf.oid = ANY (@name@.family(ARRAY[c.oid]))
                       AND leaf.relkind <> 'p' AND leaf.oid <> relation) END)
  THEN statements || format('SELECT @name@.open_schema(%s, %s);', namespace::oid, reader::oid) END;
END $$;

-- Another transaction may be granting the same. If it takes long over that, a note says so.
CREATE OR REPLACE FUNCTION @name@.open_schema(namespace oid, reader oid) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
DECLARE
  step CONSTANT text := format('GRANT USAGE ON SCHEMA %s TO %s', namespace::regnamespace, reader::regrole);
BEGIN
  PERFORM @name@.run(step);
EXCEPTION WHEN lock_not_available OR internal_error THEN
  PERFORM @name@.note('unopened', '{1}') WHERE NOT @name@.insist(ARRAY[format('SELECT @name@.run(%L)', step)]);
END $$;

-- Those for Tidemark's role, or null if there is no grant to copy. During a change of role,
-- nodes log in as two, which both have what only the set-up script grants.
CREATE OR REPLACE FUNCTION @name@.grants_for(relation regclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  precedent CONSTANT oid := @name@.precedent(relation);
BEGIN
  IF precedent IS NULL THEN
    RETURN NULL;
  END IF;
  RETURN @name@.grants_to(reader, relation, precedent) || (
    SELECT coalesce(string_agg(@name@.grants_to(grantee, relation, precedent), ''), '') FROM (
      SELECT grantee FROM pg_class, aclexplode(relacl)
      WHERE oid = '@name@.tidemark_state'::regclass AND grantee NOT IN (relowner, reader, 0)
      INTERSECT
      SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE oid = '@name@.note_capture_role'::regproc) others);
END $$;

-- The partitions that would have been given that grant, but for an excluded table above them. Nothing
-- else tells one of them from a partition whose grant was revoked. After a crash, they need the script.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_held (id oid PRIMARY KEY) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.hold_grant(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_held') IS NOT NULL AND pg_partition_root(relation) <> relation
     AND @name@.latest('@name@.held_back(%1$s) AND NOT @name@.may_read(@name@.capture_role(), %1$s)',
                       relation::text)::boolean THEN
    BEGIN
      INSERT INTO @name@.tidemark_scratch_held VALUES (relation);
    EXCEPTION WHEN unique_violation OR serialization_failure OR lock_not_available THEN
      NULL;
    END;
  END IF;
END $$;

-- Whether it was held. It no longer is.
CREATE OR REPLACE FUNCTION @name@.claim_grant(relation oid) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_held') IS NOT NULL THEN
    DELETE FROM @name@.tidemark_scratch_held WHERE id = relation;
  END IF;
  RETURN FOUND;
END $$;

-- The published leaves below these tables that have an excluded table above them.
CREATE OR REPLACE FUNCTION @name@.held_leaves(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(@name@.followed(@name@.family(relations))) id WHERE @name@.held_back(id));
END $$;

-- The transaction may yet free them. So they stay published, and the relay withholds their changes from here on.
CREATE OR REPLACE FUNCTION @name@.withhold_partitions(relations oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  leaves CONSTANT oid[] := @name@.held_leaves(relations);
BEGIN
  IF leaves <> '{}' THEN
    PERFORM @name@.emit_names('W', leaves);
    -- This keeps the next row behind that message, as in announce_group().
    PERFORM pg_logical_emit_message(true, '@name@', ''::text);
    PERFORM @name@.at_commit('withdraw', leaves);
  END IF;
END $$;

-- Unpublishes those that it has not freed, and lets the others' changes pass. If that fails, it must not commit.
CREATE OR REPLACE FUNCTION @name@.withdraw_partitions(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  leaves CONSTANT oid[] := @name@.held_leaves(relations);
BEGIN
  PERFORM @name@.emit_ids('R', ARRAY(SELECT id FROM unnest(@name@.followed(relations)) id WHERE @name@.selected(id)));
  PERFORM @name@.oust_autovacuum(id::regclass::text) FROM unnest(leaves) id;
  PERFORM @name@.unpublish_all(leaves);
EXCEPTION WHEN OTHERS THEN
  RAISE object_in_use USING HINT = 'Try again.', MESSAGE = format(
    'Tidemark must take %s out of its publication, as it is now part of an excluded table, but that gave an error: %s',
    leaves[1]::regclass, SQLERRM);
END $$;
