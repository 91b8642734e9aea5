-- Above READ COMMITTED, a query sees the catalog as it was when its transaction began, but DDL acts
-- on the catalog as it is now. One kind of query is given the latest snapshot at any level: that by
-- which a foreign key cascades. So a row is deleted from this parent, and the trigger of the child
-- opens a cursor under that snapshot. Being unlogged, the tables are in no publication. Nobody reads
-- the parent or writes to the child, so serializable transactions cannot conflict over them.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_parent (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid()) WITH (vacuum_truncate = false);
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_child (
  id uuid REFERENCES @name@.tidemark_scratch_parent ON DELETE CASCADE);

-- It runs with the rights of whoever fetches from the cursor, and not of whoever opened it.
CREATE OR REPLACE FUNCTION @name@.answer() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  answer text;
BEGIN
  EXECUTE format('SELECT (%s)::text', current_setting('@name@.question')) INTO answer;
  RETURN answer;
END $$;

CREATE OR REPLACE FUNCTION @name@.open_latest() RETURNS trigger
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  answers refcursor;
BEGIN
  OPEN answers NO SCROLL FOR SELECT @name@.answer();
  PERFORM set_config('@name@.cursor', answers::text, true);
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.open_latest'::regproc) THEN
    CREATE TRIGGER open_latest BEFORE DELETE ON @name@.tidemark_scratch_child
    EXECUTE FUNCTION @name@.open_latest();
  END IF;
END $$;

-- Evaluates an expression under a new snapshot. Only STABLE functions share their caller's snapshot,
-- so all that read the catalog for a trigger are STABLE, even those that then act on what they read.
CREATE OR REPLACE FUNCTION @name@.latest(template text, VARIADIC arguments text[] DEFAULT '{}')
RETURNS text LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  replicating CONSTANT boolean := current_setting('session_replication_role') = 'replica';
  place tid;
  answers refcursor;
  answer text;
BEGIN
  PERFORM set_config('@name@.question', format(template, VARIADIC arguments), true),
    set_config('@name@.cursor', '', true);
  -- A database that was restored without Tidemark's tables is not captured.
  IF current_setting('transaction_isolation') LIKE 'read %'
     OR to_regclass('@name@.tidemark_scratch_child') IS NULL THEN
    RETURN @name@.answer();
  END IF;
  PERFORM set_config('session_replication_role', 'origin', true) WHERE replicating;
  INSERT INTO @name@.tidemark_scratch_parent DEFAULT VALUES RETURNING ctid INTO place;
  DELETE FROM @name@.tidemark_scratch_parent WHERE ctid = place;
  PERFORM set_config('session_replication_role', 'replica', true) WHERE replicating;
  answers := current_setting('@name@.cursor');
  IF answers::text = '' THEN
    RAISE 'the triggers of Tidemark''s own tables are disabled'
    USING HINT = 'Enable them, or run this command under READ COMMITTED.';
  END IF;
  FETCH answers INTO answer;
  CLOSE answers;
  RETURN answer;
END $$;

-- How far a 32-bit transaction id lies past the last that has ended; negative if before it.
CREATE OR REPLACE FUNCTION @name@.ahead(id xid) RETURNS int LANGUAGE sql STABLE AS $$
  SELECT (id::text::bigint - pg_snapshot_xmax(pg_current_snapshot())::text::bigint)::bit(32)::int $$;

-- A frozen row keeps its id, which after 2^31 transactions seems to lie in the future.
CREATE OR REPLACE FUNCTION @name@.running(id xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  ahead CONSTANT int := @name@.ahead(id);
  widened CONSTANT xid8 := greatest(pg_snapshot_xmax(pg_current_snapshot())::text::bigint + ahead, 2);
BEGIN
  IF ahead < 0 THEN
    RETURN pg_xact_status(widened) IS NOT DISTINCT FROM 'in progress';
  ELSIF ahead > 1 << 26 THEN
    RETURN false;
  END IF;
  BEGIN
    RETURN pg_xact_status(widened) = 'in progress';
  EXCEPTION WHEN invalid_parameter_value THEN
    RETURN false;
  END;
END $$;

-- Whether this transaction wrote a row that it sees. Ending a subtransaction is slow after a large
-- command, so the ids that its own savepoints are likely to have count without asking.
CREATE OR REPLACE FUNCTION @name@.mine(writer xid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN age(writer) > 0 THEN false
              WHEN writer = pg_current_xact_id_if_assigned()::xid THEN true
              ELSE @name@.ahead(writer) BETWEEN 0 AND 1023 OR @name@.running(writer) END $$;
