-- Runs tasks just before the application's transaction commits, by a deferred trigger on this table.
--
-- The transaction may be read-only by then, so that a task can log messages but write no receipts. So it
-- has a random "pass", which no user sees, and whose hash is logged with a receipt beforehand.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_types (
  task text, ids oid[], some_ids oid[], round text, pass bytea) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.carry_out(task text, ids oid[], some_ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- A transaction that has turned read-only could act on nothing that it found.
  writable CONSTANT boolean := NOT current_setting('transaction_read_only')::boolean;
BEGIN
  -- One that shuts writers out goes to the back of the queue, behind the application's own deferred checks.
  IF task ^@ 'last ' THEN
    task := substr(task, 6);
    IF writable THEN
      PERFORM @name@.at_commit(task, ids, some_ids);
      RETURN;
    END IF;
  END IF;
  CASE task
  WHEN 'announce', 'watch' THEN
    PERFORM @name@.follow('commit', array_to_string(ids, ', ')) WHERE writable OR task = 'announce';
  WHEN 'announce regrants', 'announce latecomers' THEN
    BEGIN
      IF task = 'announce regrants' THEN
        PERFORM @name@.order_grants(true, some_ids) WHERE some_ids <> '{}';
        PERFORM @name@.latest('@name@.announce_regrants(%L)', ids::text);
      ELSE
        PERFORM @name@.take_turn(id, true) FROM unnest(ids) id;
        PERFORM @name@.latest('@name@.follow_latecomers(%L, %L)', ids::text, some_ids::text);
      END IF;
    EXCEPTION WHEN lock_not_available OR read_only_sql_transaction THEN
      -- It only brings what the GRANT has logged up to date, and must not fail the commit.
      NULL;
    END;
  WHEN 'retry' THEN
    PERFORM @name@.retry(ids, some_ids) WHERE writable;
  WHEN 'lock' THEN
    PERFORM @name@.await_writers(ids, some_ids);
  WHEN 'weigh' THEN
    PERFORM @name@.weigh(ids);
  WHEN 'withdraw' THEN
    PERFORM @name@.latest('@name@.withdraw_partitions(%L)', ids::text);
  END CASE;
END $$;

-- Whether the task may log messages in a transaction that has turned read-only.
CREATE OR REPLACE FUNCTION @name@.needs_pass(task text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT task ~ 'announce|weigh|withdraw' $$;

-- A trigger fires for a row that has been deleted since.
CREATE OR REPLACE FUNCTION @name@.enqueue(task text, ids oid[], some_ids oid[]) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  place tid;
  ticket bytea;
BEGIN
  INSERT INTO @name@.tidemark_scratch_types
  VALUES (task, ids, some_ids, concat(current_setting('@name@.round', true)), sha256(uuid_send(gen_random_uuid())))
  RETURNING ctid, sha256(pass) INTO place, ticket;
  DELETE FROM @name@.tidemark_scratch_types WHERE ctid = place;
  IF @name@.needs_pass(task) THEN
    PERFORM @name@.emit('T', ticket) WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.at_commit(task text, ids oid[], some_ids oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_read_only')::boolean THEN
    PERFORM @name@.carry_out(task, ids, some_ids);
  ELSIF to_regclass('@name@.tidemark_scratch_types') IS NOT NULL THEN
    IF @name@.notes('hurry') = '{}' THEN
      SET CONSTRAINTS @name@.on_commit DEFERRED;
    END IF;
    PERFORM @name@.enqueue(task, ids, some_ids);
  ELSIF task NOT IN ('announce', 'watch') THEN
    PERFORM @name@.carry_out(task, ids, some_ids);
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  -- Nothing may be deferred from a function that a materialized view or an index calls.
  PERFORM @name@.carry_out(task, ids, some_ids);
END $$;

-- Whether SET CONSTRAINTS has fired the trigger, and not the commit. A probe then fires it at once too.
-- The first task that finds this defers the trigger again, so it tells the others by starting a new round.
CREATE OR REPLACE FUNCTION @name@.fired_early(round text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF @name@.notes('hurry') <> '{}' OR current_setting('transaction_read_only')::boolean THEN
    RETURN false;
  END IF;
  IF round = concat(current_setting('@name@.round', true)) THEN
    PERFORM @name@.take_notes('probed'), @name@.enqueue('probe', NULL, NULL);
    IF @name@.take_notes('probed') = '{}' THEN
      RETURN false;
    END IF;
    PERFORM set_config('@name@.round', gen_random_uuid()::text, true);
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
DECLARE
  shown text;
BEGIN
  IF NEW.task = 'probe' THEN
    PERFORM @name@.note('probed', '{1}');
  ELSIF @name@.fired_early(NEW.round) THEN
    PERFORM @name@.at_commit(NEW.task, NEW.ids, NEW.some_ids);
  ELSE
    -- Not by PERFORM, whose plan would hold the pass. Any user can have plans printed.
    IF current_setting('transaction_read_only')::boolean THEN
      shown := set_config('@name@.pass', encode(NEW.pass, 'hex'), true);
    END IF;
    PERFORM @name@.log_copy(decode('01', 'hex') || 'Y') WHERE shown IS NOT NULL AND @name@.needs_pass(NEW.task);
    PERFORM @name@.carry_out(NEW.task, NEW.ids, NEW.some_ids);
    PERFORM @name@.log_copy(decode('01', 'hex') || 'Z') WHERE shown IS NOT NULL AND @name@.needs_pass(NEW.task);
    PERFORM set_config('@name@.pass', '', true);
  END IF;
  -- Without this, the copies of the transaction's messages do not count as complete.
  PERFORM @name@.copy_message(pg_current_wal_insert_lsn(), decode('01', 'hex') || 'Z')
  WHERE @name@.needs_pass(NEW.task) AND NOT current_setting('transaction_read_only')::boolean;
  RETURN NULL;
END $$;

-- A table cannot be altered while its trigger waits, so a loop over all tables has it fire now.
CREATE OR REPLACE FUNCTION @name@.fire_before(command text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF strpos(command, 'tidemark_scratch_types') > 0
     AND EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc) THEN
    PERFORM @name@.note('hurry', '{1}');
    SET CONSTRAINTS @name@.on_commit IMMEDIATE;
    PERFORM @name@.take_notes('hurry');
  END IF;
END $$;

DO $$
BEGIN
  -- Earlier releases had other columns.
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '@name@.tidemark_scratch_types'::regclass AND attname = 'pass') THEN
    ALTER TABLE @name@.tidemark_scratch_types DROP IF EXISTS catalog, DROP IF EXISTS id, ADD IF NOT EXISTS task text,
      ADD IF NOT EXISTS ids oid[], ADD IF NOT EXISTS some_ids oid[], ADD IF NOT EXISTS round text, ADD pass bytea;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc) THEN
    CREATE CONSTRAINT TRIGGER on_commit AFTER INSERT ON @name@.tidemark_scratch_types
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION @name@.on_commit();
  END IF;
  IF EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc AND tgenabled <> 'A') THEN
    ALTER TABLE @name@.tidemark_scratch_types ENABLE ALWAYS TRIGGER on_commit;
  END IF;
END $$;
