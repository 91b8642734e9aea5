-- Finds the tables that a command has changed. It may hold the locks of 10,000 partitions, so each
-- step looks up a whole array of tables in one index scan, and no trigger fires for each of them.

-- These tables and all that inherit from them.
CREATE OR REPLACE FUNCTION @name@.family(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  members oid[] := '{}';
BEGIN
  WHILE relations <> '{}' LOOP
    members := members || relations;
    relations := ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY (relations));
  END LOOP;
  RETURN members;
END $$;

-- Those of these tables whose columns or indexes this transaction has changed.
CREATE OR REPLACE FUNCTION @name@.touched(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT attrelid FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0 AND @name@.mine(xmin)
    UNION
    SELECT indrelid FROM pg_index WHERE indrelid = ANY (relations) AND @name@.mine(xmin));
END $$;

-- The tables that these types, schemas or extensions are part of, at any depth of types.
-- With the claims() of other transactions, also those that they are about to be part of.
CREATE OR REPLACE FUNCTION @name@.dependants(catalog oid, objects oid[], claims jsonb) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  tables oid[] := '{}';
  seen oid[] := '{}';
  found oid[];
  claimed oid[];
BEGIN
  WHILE objects <> '{}' LOOP
    seen := seen || CASE WHEN catalog = 'pg_type'::regclass THEN objects END;
    claimed := @name@.family(ARRAY(
      SELECT DISTINCT unnest(relations) FROM jsonb_to_recordset(claims) claim (part oid, relations oid[])
      WHERE part = ANY (objects) OR part IN (SELECT @name@.type_group(unnest(objects)))));
    SELECT claimed || array_agg(objid) FILTER (WHERE classid = 'pg_class'::regclass),
      coalesce(array_agg(objid) FILTER (WHERE classid = 'pg_type'::regclass), '{}')
    INTO found, objects FROM pg_depend
    WHERE refclassid = catalog AND refobjid = ANY (objects);
    tables := tables || found;
    objects := ARRAY(SELECT unnest(objects || @name@.row_types(found)) EXCEPT SELECT unnest(seen));
    catalog := 'pg_type'::regclass;
  END LOOP;
  RETURN tables;
END $$;

CREATE OR REPLACE FUNCTION @name@.row_types(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT reltype FROM pg_class WHERE oid = ANY (relations) AND reltype <> 0);
END $$;

-- Reads the server's counter of object ids, from which a table's new file also takes its number.
-- Only making an object reads it, and a large object is the one kind that fires no event trigger.
CREATE OR REPLACE FUNCTION @name@.next_oid() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  id bigint;
BEGIN
  id := lo_create(0);
  RAISE 'the object is rolled back';
EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
  RETURN id;
END $$;

-- The counter as it stood at the transaction's first command, since commands can nest. Any user can
-- write the setting, and a later value would hide a rewrite, so it is signed. Null if it is not ours.
CREATE OR REPLACE FUNCTION @name@.signed(id bigint) RETURNS text LANGUAGE sql AS $$
  SELECT id || ' ' || encode(sha256(sha256(
    secret || int8send(pg_current_xact_id()::text::bigint) || int8send(id))), 'hex')
  FROM @name@.tidemark_state $$;

CREATE OR REPLACE FUNCTION @name@.first_oid() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  note CONSTANT text := current_setting('@name@.first_oid', true);
  id CONSTANT bigint := substring(note FROM '^[0-9]{1,10}');
BEGIN
  IF id IS NULL THEN
    RETURN NULL;
  ELSIF @name@.secret_is_locked() THEN
    RETURN (SELECT first_oid FROM @name@.tidemark_scratch_counters WHERE writer = pg_current_xact_id() AND @name@.mine(xmin));
  END IF;
  RETURN CASE WHEN note = @name@.signed(id) THEN id END;
END $$;

-- While the secret is locked, the counter is kept here instead. Nodes remove the rows with the receipts.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_counters (writer xid8 PRIMARY KEY, first_oid bigint)
WITH (vacuum_truncate = false);

-- The command may not concern Tidemark at all, so it is not held up for a lock.
CREATE OR REPLACE FUNCTION @name@.note_first_oid() RETURNS void
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
BEGIN
  IF @name@.first_oid() IS NOT NULL THEN
    RETURN;
  ELSIF @name@.secret_is_locked() THEN
    INSERT INTO @name@.tidemark_scratch_counters VALUES (pg_current_xact_id(), @name@.next_oid()) ON CONFLICT DO NOTHING;
    PERFORM set_config('@name@.first_oid', '0 kept', true);
  ELSE
    PERFORM set_config('@name@.first_oid', coalesce(@name@.signed(@name@.next_oid()), ''), true);
  END IF;
EXCEPTION WHEN lock_not_available OR undefined_table OR object_not_in_prerequisite_state THEN
  NULL;
END $$;

-- Those of these tables that have got a new file since the counter stood at "since". It wraps
-- around. If it could not be read, that is every table which has ever got one. Reading it ends a
-- subtransaction, which is slow after a large command, so the next 2^18 ids count without asking.
-- Converting rows also makes a new TOAST table. CLUSTER and SET TABLESPACE keep the old one.
CREATE OR REPLACE FUNCTION @name@.rewritten(relations oid[], since bigint) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class
    WHERE oid = ANY (relations) AND relkind = 'r' AND relfilenode <> oid AND @name@.mine(xmin)
      AND NOT EXISTS (
        SELECT FROM unnest(array_remove(ARRAY[relfilenode, reltoastrelid], 0::oid)) id
        WHERE CASE WHEN (id::bigint - since) & 4294967295 < 262144 THEN false
              ELSE (id::bigint - since) & 4294967295
                > (SELECT (@name@.next_oid() - since) & 4294967295) END));
END $$;

-- The triggers of one command pass on what they found in settings that last for the transaction.
CREATE OR REPLACE FUNCTION @name@.note(cause text, ids oid[]) RETURNS text LANGUAGE sql AS $$
  SELECT set_config(setting, concat(current_setting(setting, true), ' ', array_to_string(ids, ' ')), true)
  FROM concat('@name@.', cause) setting
$$;

-- Any user can write a setting, so this passes over what is no id.
CREATE OR REPLACE FUNCTION @name@.notes(cause text) RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT least(note::bigint, 4294967295)::oid FROM string_to_table(current_setting('@name@.' || cause, true), ' ') note
    WHERE length(note) BETWEEN 1 AND 10 AND ltrim(note, '0123456789') = '');
END $$;

-- Empties them too.
CREATE OR REPLACE FUNCTION @name@.take_notes(cause text) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  notes CONSTANT oid[] := @name@.notes(cause);
BEGIN
  PERFORM set_config('@name@.' || cause, '', true);
  RETURN notes;
END $$;

-- Each table that was noted or moved, or that one of these objects is part of, and why it is announced.
-- "labels" are the own_labels() from before the command.
CREATE OR REPLACE FUNCTION @name@.affected(
  tag text, catalogs oid[], objects oid[], moved oid[], labels jsonb, claims jsonb)
RETURNS TABLE (cause text, relations oid[]) LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_sort = off AS $$
DECLARE
  classes CONSTANT oid := 'pg_class'::regclass;
  types CONSTANT oid := 'pg_type'::regclass;
  named CONSTANT oid[] := ARRAY(
    SELECT objid FROM unnest(catalogs, objects) given (classid, objid) WHERE classid = classes);
  -- A key that was dropped has left no catalog row by which to tell.
  parents CONSTANT oid[] :=
    CASE WHEN @name@.take_notes('constraint') = '{}' THEN @name@.touched(named) ELSE named END;
  altered oid[] := @name@.family(parents)
    || @name@.touched(@name@.family(ARRAY(SELECT unnest(named) EXCEPT SELECT unnest(parents))));
  shortened oid[] := @name@.take_notes('values');
  undefaulted oid[] := @name@.take_notes('default');
  described oid[] := ARRAY(SELECT unnest(named) EXCEPT SELECT unnest(altered));
  differing oid[];
  heirs oid[];
  given record;
BEGIN
  -- A forged note must not have somebody else's table read again, so it counts only if that was altered.
  altered := altered
    || @name@.touched(ARRAY(SELECT unnest(shortened || undefaulted) EXCEPT SELECT unnest(altered)));
  differing := @name@.dependants(types, @name@.row_types(described || altered), claims);
  FOR given IN SELECT DISTINCT * FROM unnest(catalogs, objects) given (classid, objid) WHERE classid <> classes
  LOOP
    IF given.classid <> types THEN
      -- A table's new name, or its parent's, must come before its next rows.
      described := described || @name@.family(ARRAY(
        SELECT c.oid FROM pg_depend d JOIN pg_class c ON d.classid = classes AND c.oid = d.objid
        WHERE refclassid = given.classid AND refobjid = given.objid
          AND (refclassid = 'pg_namespace'::regclass OR @name@.mine(c.xmin))));
    ELSIF tag = 'ALTER TYPE' AND @name@.relabelled(given.objid, labels) THEN
      differing := differing || @name@.dependants(types, ARRAY[given.objid], claims);
      CONTINUE;
    END IF;
    PERFORM @name@.announce_at_commit(given.classid, given.objid);
  END LOOP;
  IF tag = 'ALTER TYPE' THEN
    -- It alters the tables that are of the type, and those that inherit from them. Nothing records
    -- that the latter depend on it, so what has their row types is still to be found.
    heirs := ARRAY(SELECT unnest(@name@.family(differing)) EXCEPT SELECT unnest(differing));
    differing := differing || heirs || @name@.dependants(types, @name@.row_types(heirs), claims);
    altered := altered || @name@.touched(@name@.family(described));
  END IF;
  altered := @name@.followed(altered);
  IF altered <> '{}' AND tag IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'ALTER TYPE') THEN
    -- A new file alone, as after SET TABLESPACE, holds the same values.
    differing := differing || @name@.rewritten(altered, @name@.first_oid());
  END IF;
  RETURN QUERY SELECT reason, array_agg(relation) FROM (
    SELECT relation, CASE WHEN bool_or(kind = 'differing') THEN 'VALUES'
                          WHEN NOT bool_or(kind IN ('altered', 'described')) THEN NULL
                          WHEN NOT bool_or(kind = 'altered') THEN 'DEFINITION'
                          WHEN bool_or(kind = 'shortened') THEN 'COLUMN_DROPPED'
                          WHEN bool_or(kind = 'undefaulted') THEN 'DEFAULT_DROPPED'
                          ELSE 'DEFINITION' END AS reason
    FROM (SELECT unnest(differing), 'differing' UNION ALL SELECT unnest(altered), 'altered'
          UNION ALL SELECT unnest(described || moved), 'described' UNION ALL SELECT unnest(shortened), 'shortened'
          UNION ALL SELECT unnest(undefaulted), 'undefaulted') reached (relation, kind)
    GROUP BY relation) reasons
  WHERE reason IS NOT NULL GROUP BY reason;
END $$;
