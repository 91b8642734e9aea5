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

-- Writes what ALTER TABLE would, without that command's exclusive lock. False unless the administrator
-- is a superuser, and the transaction's snapshot shows the table's present row with the former identity.
CREATE OR REPLACE FUNCTION @name@.swap_identity(relation oid, former "char", next "char") RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_class SET relreplident = next WHERE oid = relation AND relreplident = former;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  -- This changes nothing and blocks no writer, but has every pipeline's triggers unpublish the table.
  PERFORM @name@.run(format('ALTER TABLE ONLY %s RESET (tidemark)', relation::regclass), true) WHERE former = 'f';
  RETURN true;
EXCEPTION WHEN insufficient_privilege OR serialization_failure THEN
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION @name@.give_identity(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.swap_identity(relation, 'd', 'f') THEN
    PERFORM @name@.require_lock(relation, 'ACCESS EXCLUSIVE');
    PERFORM @name@.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation::regclass));
  END IF;
END $$;

-- "plain" are those that had the default identity before they were taken in.
CREATE OR REPLACE FUNCTION @name@.lock_at_commit(unlocked oid[], plain oid[], reason text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  altered CONSTANT oid[] := @name@.with_identity(plain, 'f');
  taken CONSTANT oid[] := ARRAY(
    SELECT DISTINCT unnest(altered || @name@.latest('@name@.followed(%L)', unlocked::text)::oid[]) ORDER BY 1);
BEGIN
  IF taken <> '{}' THEN
    PERFORM @name@.at_commit('last lock', taken, altered);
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
-- loses the identity too, if it is among the "altered".
CREATE OR REPLACE FUNCTION @name@.await_writers(relations oid[], altered oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  present CONSTANT oid[] := ARRAY(SELECT id FROM unnest(relations) id WHERE pg_relation_filenode(id) IS NOT NULL);
  busy oid[];
BEGIN
  IF present <> '{}' AND NOT @name@.lock_all(present, 'SHARE', true) THEN
    busy := ARRAY(SELECT id FROM unnest(present) id WHERE NOT @name@.lock_all(ARRAY[id], 'SHARE', false));
    PERFORM @name@.emit_ids('L', busy), @name@.latest('@name@.unpublish_all(%L)', busy::text);
    PERFORM @name@.swap_identity(id, 'f', 'd'), @name@.owe_identity(id) FROM unnest(busy) id WHERE id = ANY (altered);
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
  exclusive := NOT has_table_privilege('pg_class', 'UPDATE') OR @name@.with_identity(ARRAY[relation], 'd') = '{}';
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
