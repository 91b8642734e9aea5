-- A change to an enum or a composite type locks none of the tables that use it, and a new column does
-- not lock its type. So one transaction can change a type while another brings it into a table, and
-- neither sees the other's rows in the catalog. Whichever comes second finds the first by what follows.

-- The type, and all that its values are made of.
CREATE OR REPLACE FUNCTION @name@.parts(whole oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN @parts_of_whole@;
END $$;

-- Whether an open transaction is changing how this type's values read. It announces only the tables
-- that it found, so no other may be followed until it has ended.
CREATE OR REPLACE FUNCTION @name@.unsettled(whole oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  types CONSTANT oid[] := @name@.parts(whole);
  composites CONSTANT oid[] := ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types));
BEGIN
  RETURN EXISTS (SELECT FROM (
    SELECT xmax FROM pg_enum WHERE enumtypid = ANY (types)
    UNION ALL
    SELECT xmax FROM pg_class WHERE oid = ANY (composites)
    UNION ALL
    SELECT xmax FROM pg_attribute WHERE attrelid = ANY (composites)) replaced (writer)
    WHERE writer <> '0' AND @name@.running(writer));
END $$;

-- Nothing changes the rows of a relation's system columns, except a grant on one.
CREATE OR REPLACE FUNCTION @name@.created_here(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT coalesce(bool_and(@name@.mine(xmin)), false) FROM pg_attribute
  WHERE attrelid = relation AND attnum < 0 $$;

-- Shows others which types this transaction may have brought into these relations, by an advisory
-- lock on each pair, which nobody waits for. True if it has changed the columns of one that others
-- could be bringing in as a type themselves.
CREATE OR REPLACE FUNCTION @name@.claim_types(relations oid[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  touched CONSTANT oid[] := @name@.touched(relations);
  known CONSTANT oid[] := ARRAY(
    SELECT c.oid FROM pg_class c WHERE c.oid = ANY (touched) AND NOT relispartition
      AND NOT @name@.created_here(c.oid));
BEGIN
  PERFORM pg_try_advisory_xact_lock_shared(part::int, attrelid::int)
  FROM pg_attribute a, unnest(@name@.parts(atttypid)) part
  WHERE attrelid = ANY (known) AND attnum > 0 AND NOT attisdropped AND @name@.mine(a.xmin)
    AND (SELECT typtype FROM pg_type WHERE oid = part) IN ('e', 'c');
  RETURN known <> '{}';
END $$;

-- The relations that other open transactions have claimed each type for. Any user can take an
-- advisory lock, so it counts only beside the lock that altering the relation takes.
CREATE OR REPLACE FUNCTION @name@.claims() RETURNS jsonb LANGUAGE sql AS $$
  WITH held AS MATERIALIZED (
    SELECT * FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
  SELECT jsonb_agg(jsonb_build_object('part', classid, 'relation', objid)) FROM held
  WHERE locktype = 'advisory' AND objsubid = 2 AND (virtualtransaction, objid) IN (
    SELECT virtualtransaction, relation FROM held WHERE mode = 'AccessExclusiveLock') $$;

-- The labels that this transaction has written so far.
CREATE OR REPLACE FUNCTION @name@.own_labels() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_object_agg(oid::text, enumlabel), '{}') FROM pg_enum WHERE @name@.mine(xmin) $$;

-- Whether the command has renamed a label of this type. "earlier" is what own_labels() gave before it.
-- Adding a label may renumber the others, and is told from renaming by the new one, which PostgreSQL
-- does not let its own transaction use. Nobody can have used a label that is not committed.
CREATE OR REPLACE FUNCTION @name@.relabelled(enumeration oid, earlier jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  label name;
BEGIN
  -- All labels of a type that this transaction has made are its own, and it may use them.
  IF EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = enumeration
             AND deptype = 'i' AND @name@.mine(xmin)) THEN
    RETURN EXISTS (SELECT FROM pg_enum WHERE enumtypid = enumeration AND enumlabel <> earlier ->> oid::text);
  END IF;
  FOR label IN
    SELECT enumlabel FROM pg_enum WHERE enumtypid = enumeration AND @name@.mine(xmin)
      AND enumlabel IS DISTINCT FROM earlier ->> oid::text
  LOOP
    PERFORM enum_in(label::cstring, enumeration) IS NULL;
  END LOOP;
  RETURN FOUND;
EXCEPTION WHEN unsafe_new_enum_value_usage THEN
  RETURN false;
END $$;
