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

-- Enums and free-standing composites seldom change, so they can share 64 ids that no user's type has.
-- A table's own type changes with each ALTER TABLE, and keeps its id.
CREATE OR REPLACE FUNCTION @name@.type_group(part oid) RETURNS oid LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN typtype = 'e' OR (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c'
              THEN (part::bigint % 64)::oid ELSE part END FROM pg_type WHERE oid = part $$;

-- The relation, and those below it that others cannot tell to be so, as this transaction has attached
-- them. Others know of none that it has created. Any 33 are enough for claim_types() to claim them all.
CREATE OR REPLACE FUNCTION @name@.claimants(relation oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  members CONSTANT oid[] := @name@.family(ARRAY[relation]);
BEGIN
  RETURN ARRAY(
    SELECT member FROM (
      SELECT relation
      UNION
      SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY (members) AND @name@.mine(xmin)
      OFFSET 0) line (member)
    WHERE NOT @name@.created_here(member) LIMIT 33);
END $$;

-- Shows others which types this transaction may have brought into these relations, by an advisory
-- lock on each pair, which nobody waits for. The server has room for only so many locks, so after 32
-- pairs it claims a type's group for all its relations. True if it has changed the columns of one
-- that others could be bringing in as a type themselves.
CREATE OR REPLACE FUNCTION @name@.claim_types(relations oid[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  touched CONSTANT oid[] := @name@.touched(relations);
  known boolean := false;
  relation oid;
  targets oid[];
  pairs text[] := string_to_array(coalesce(current_setting('@name@.claimed', true), ''), ' ');
  claim record;
BEGIN
  FOR relation, targets IN
    SELECT oid, @name@.claimants(oid) FROM pg_class WHERE oid = ANY (touched) AND NOT relispartition
  LOOP
    CONTINUE WHEN targets = '{}';
    known := true;
    FOR claim IN
      SELECT part, target, part || '/' || target AS pair FROM (
        SELECT DISTINCT part FROM pg_attribute a, unnest(@name@.parts(atttypid)) part
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND @name@.mine(a.xmin)
          AND (SELECT typtype FROM pg_type WHERE oid = part) IN ('e', 'c')) brought, unnest(targets) target
    LOOP
      PERFORM pg_advisory_xact_lock_shared(hashtext('@name@'), 1);
      IF cardinality(pairs) >= 32 AND claim.pair <> ALL (pairs) THEN
        PERFORM pg_try_advisory_xact_lock_shared(@name@.type_group(claim.part)::int, 0);
      ELSE
        pairs := array_remove(pairs, claim.pair) || claim.pair;
        PERFORM pg_try_advisory_xact_lock_shared(claim.part::int, claim.target::int),
          set_config('@name@.claimed', array_to_string(pairs, ' '), true);
      END IF;
    END LOOP;
  END LOOP;
  RETURN known;
END $$;

-- The relations that other open transactions have claimed each type for. Any user can take an
-- advisory lock, so it counts only beside the lock that altering the relation takes.
-- Listing the locks is slow in a large migration. All claimants share one lock, which is tried first.
CREATE OR REPLACE FUNCTION @name@.claims() RETURNS jsonb LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  IF pg_try_advisory_lock(hashtext('@name@'), 1) AND pg_advisory_unlock(hashtext('@name@'), 1) THEN
    RETURN NULL;
  END IF;
  RETURN (
    WITH held AS MATERIALIZED (
      SELECT array_agg(relation) FILTER (WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock') AS altered,
        jsonb_agg(jsonb_build_object('part', classid, 'target', objid))
          FILTER (WHERE locktype = 'advisory' AND objsubid = 2) AS claimed
      FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      GROUP BY virtualtransaction)
    SELECT jsonb_agg(jsonb_build_object('part', part, 'relations',
                                        CASE target WHEN 0 THEN altered ELSE ARRAY[target] END))
    FROM held, jsonb_to_recordset(claimed) claim (part oid, target oid)
    WHERE target = 0 OR target = ANY (altered));
END $$;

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
