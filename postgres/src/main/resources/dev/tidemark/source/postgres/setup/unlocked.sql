-- A GRANT locks no table, nor does the rename of a table's schema or parent. Such a table is published
-- under a lock that holds up no reader or writer, so that the transaction's own changes are logged.
-- Others' are not yet, so the commit waits for its writers. If one stays, a node takes the table in.

-- Those that are not published, and that others may be using.
CREATE OR REPLACE FUNCTION @name@.unlocked(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(@name@.unpublished(relations, NULL)) id WHERE NOT @name@.named_here(id));
END $$;

-- Those that have this replica identity now.
CREATE OR REPLACE FUNCTION @name@.with_identity(relations oid[], identity text) RETURNS oid[] LANGUAGE sql AS $$
  SELECT @name@.latest('ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (%L) AND relreplident = %L)',
                       relations::text, identity)::oid[] $$;

-- A row for each that lacks the full identity: the table, the code of its identity's letter, and its index or zero.
CREATE OR REPLACE FUNCTION @name@.identities(relations oid[]) RETURNS oid[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT ARRAY[oid, relreplident::int::oid, coalesce(indexrelid, 0)]
               FROM pg_class LEFT JOIN pg_index ON indrelid = oid AND indisreplident
               WHERE oid = ANY (relations) AND relreplident <> 'f') $$;

-- Writes what ALTER TABLE would, without that command's exclusive lock. False unless the administrator
-- is a superuser, and the transaction's snapshot shows the table's present rows with the former identity,
-- or any if that is null. A "key" that can no longer serve leaves the table as if that had been dropped.
CREATE OR REPLACE FUNCTION @name@.swap_identity(relation oid, former "char", next "char", key oid DEFAULT 0)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_class SET relreplident = next WHERE oid = relation AND relreplident = coalesce(former, relreplident);
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  UPDATE pg_index SET indisreplident = NOT indisreplident
  WHERE indrelid = relation AND indisreplident <> (next = 'i' AND indexrelid = key AND NOT EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = relation AND attnum = ANY (indkey[:indnkeyatts - 1]) AND NOT attnotnull));
  -- An old snapshot lacks the indexes that are younger.
  IF NOT @name@.latest('ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = %s AND (indisreplident OR indexrelid = %s))',
                       relation::text, key::text)::oid[] <@ ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation) THEN
    RAISE serialization_failure;
  END IF;
  -- This changes nothing and blocks no writer, but has every pipeline's triggers unpublish the table.
  PERFORM @name@.run(format('ALTER TABLE ONLY %s RESET (tidemark)', relation::regclass), true) WHERE former = 'f';
  RETURN true;
EXCEPTION WHEN insufficient_privilege OR serialization_failure THEN
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION @name@.give_identity(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.swap_identity(relation, NULL, 'f') THEN
    PERFORM @name@.require_lock(relation, 'ACCESS EXCLUSIVE');
    PERFORM @name@.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation::regclass));
  END IF;
END $$;

-- "plain" are their identities() from before they were taken in.
CREATE OR REPLACE FUNCTION @name@.lock_at_commit(unlocked oid[], plain oid[], reason text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  altered CONSTANT oid[] := @name@.with_identity(plain[:][1:1], 'f');
  taken CONSTANT oid[] := ARRAY(
    SELECT DISTINCT unnest(altered || @name@.latest('@name@.followed(%L)', unlocked::text)::oid[]) ORDER BY 1);
BEGIN
  IF taken <> '{}' THEN
    PERFORM @name@.at_commit('last lock', taken, plain);
    -- These had their names before, so what others write until the commit is owed a gap.
    PERFORM @name@.at_commit('last weigh', taken) WHERE reason IN ('granted', 'late');
  END IF;
END $$;

-- Says that these tables, whose arrivals this transaction has logged, may have changes that the log lacks.
CREATE OR REPLACE FUNCTION @name@.weigh(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit_ids('L', ARRAY(SELECT id FROM unnest(relations) id WHERE pg_relation_size(id) > 0));
END $$;

-- A writer that stays would go on logging keys alone, which would pass for whole rows. So its table
-- gets back the identity that "altered" has for it.
CREATE OR REPLACE FUNCTION @name@.await_writers(relations oid[], altered oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  present CONSTANT oid[] := ARRAY(SELECT id FROM unnest(relations) id WHERE pg_relation_filenode(id) IS NOT NULL);
  busy oid[];
  former oid[];
BEGIN
  IF present <> '{}' AND NOT @name@.lock_all(present, 'SHARE', true) THEN
    busy := ARRAY(SELECT id FROM unnest(present) id WHERE NOT @name@.lock_all(ARRAY[id], 'SHARE', false));
    PERFORM @name@.emit_ids('L', busy), @name@.latest('@name@.unpublish_all(%L)', busy::text);
    FOR place IN 1..cardinality(altered) / 3 LOOP
      former := ARRAY(SELECT unnest(altered[place:place]));
      PERFORM @name@.swap_identity(former[1], 'f', former[2]::int::"char", former[3]), @name@.owe_identity(former[1])
      WHERE former[1] = ANY (busy);
    END LOOP;
  END IF;
END $$;

-- The tables to which the trigger would have given the full identity, but for a lock.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_owed (id oid) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.owe_identity(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('@name@.tidemark_scratch_owed') IS NOT NULL AND @name@.with_identity(ARRAY[relation], 'f') = '{}' THEN
    INSERT INTO @name@.tidemark_scratch_owed VALUES (relation);
  END IF;
END $$;

-- The other transactions that have locked the table, or only those that may write to it.
CREATE OR REPLACE FUNCTION @name@.users_of(id oid, readers boolean) RETURNS text[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT virtualtransaction FROM pg_locks WHERE relation = id AND pid IS DISTINCT FROM pg_backend_pid()
               AND (readers OR mode NOT IN ('AccessShareLock', 'RowShareLock')) AND mode <> 'SIReadLock') $$;

-- A node calls this each time that it tries to publish the table. So it makes writers queue behind it
-- only once it has seen that the table's users come and go quickly.
CREATE OR REPLACE FUNCTION @name@.pay_identity(relation oid, patient boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  exclusive boolean;
  users text[];
  brisk boolean := false;
BEGIN
  IF to_regclass('@name@.tidemark_scratch_owed') IS NULL THEN
    RETURN;
  END IF;
  DELETE FROM @name@.tidemark_scratch_owed WHERE id = relation;
  IF NOT FOUND OR @name@.publishable(relation) THEN
    RETURN;
  END IF;
  exclusive := NOT has_table_privilege('pg_class', 'UPDATE');
  users := @name@.users_of(relation, exclusive);
  FOR nap IN 1..30 LOOP
    EXIT WHEN brisk OR NOT patient;
    PERFORM pg_sleep(0.01);
    brisk := NOT users && @name@.users_of(relation, exclusive);
  END LOOP;
  IF NOT @name@.lock_all(ARRAY[relation], CASE WHEN exclusive THEN 'ACCESS' ELSE 'SHARE ROW' END || ' EXCLUSIVE', brisk) THEN
    RAISE lock_not_available;
  END IF;
  PERFORM @name@.give_identity(relation) WHERE @name@.capturable(relation) AND @name@.shows_every_row(relation);
END $$;
