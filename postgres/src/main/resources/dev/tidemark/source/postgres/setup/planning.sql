-- No query is planned on a table that has another role's code, as OwnersCode.java finds it. The table's
-- read lock keeps out neither a new index nor a view that takes its name by a schema's rename. So a
-- table, a schema and the database each have two advisory locks, which are only ever held shared:
--
--   DDL that brings such code   holds the code_key, changes the stamp, waits until the plan_key is free
--   a query                     reads the stamp, waits until the code_key is free, looks for code,
--                               holds the plan_key, and finds the stamp unchanged
--
-- So no DDL waits for other DDL. The watchdog ends a read that it waits for.
CREATE OR REPLACE FUNCTION @name@.owners_code(relation oid, runner name) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN (SELECT @owners_code@ FROM pg_class c WHERE c.oid = relation);
END $$;

CREATE OR REPLACE FUNCTION @name@.plan_key(id oid) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT hashtext('@name@')::bigint << 32 | id::bigint $$;

CREATE OR REPLACE FUNCTION @name@.code_key(id oid) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT @name@.plan_key(id) # (1::bigint << 32) $$;

-- Whether no other transaction holds this lock, after a wait for it if "patient".
CREATE OR REPLACE FUNCTION @name@.is_free(key bigint, patient boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  free boolean;
BEGIN
  PERFORM pg_advisory_xact_lock(key) WHERE patient;
  free := pg_try_advisory_xact_lock(key);
  RAISE 'the lock is given up';
EXCEPTION WHEN raise_exception THEN
  RETURN free;
END $$;

CREATE OR REPLACE FUNCTION @name@.keep_code_out(relation oid, namespace oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(@name@.plan_key(id)) FROM unnest(ARRAY[0::oid, namespace, relation]) id;
END $$;

-- Such DDL gives this a random value, which every snapshot sees at once.
CREATE SEQUENCE IF NOT EXISTS @name@.code_stamp MINVALUE -9223372036854775808;

-- If "code" is null, none can come until the transaction ends.
CREATE OR REPLACE FUNCTION @name@.clearance(
  relation oid, runner name, OUT namespace oid, OUT stamp bigint, OUT code text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  naps int := greatest(extract(epoch FROM current_setting('lock_timeout')::interval) * 100, 10);
  place oid;
BEGIN
  namespace := @name@.latest('SELECT relnamespace FROM pg_class WHERE oid = %s', relation::text);
  IF to_regclass('@name@.code_stamp') IS NOT NULL THEN
    stamp := (SELECT last_value FROM @name@.code_stamp);
  END IF;
  FOREACH place IN ARRAY ARRAY[0::oid, namespace, relation] LOOP
    -- It does not queue for the lock, as further DDL would queue behind it.
    WHILE NOT @name@.is_free(@name@.code_key(place), false) AND naps >= 0 LOOP
      PERFORM pg_sleep(0.01);
      naps := naps - 1;
    END LOOP;
  END LOOP;
  code := @name@.latest('@name@.owners_code(%s, %L)', relation::text, runner::text);
  PERFORM @name@.keep_code_out(relation, namespace);
  IF naps < 0 OR pg_sequence_last_value(to_regclass('@name@.code_stamp')) <> stamp THEN
    RAISE lock_not_available USING MESSAGE = 'another transaction is changing an index, a cast or a schema';
  END IF;
END $$;

-- A read's snapshot is older than its locks. So it gets its clearance in the transaction before, takes
-- the locks again, and makes sure that no such DDL came in between. Being IMMUTABLE, this runs before
-- the planner looks at the table.
CREATE OR REPLACE FUNCTION @name@.confirm_clearance(schema_name name, namespace oid, stamp bigint) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_is_in_recovery() THEN
    -- Planning this locks the view's index until the read ends. See await_standbys().
    EXECUTE 'SELECT FROM @name@.tidemark_upgrade LIMIT 0';
  END IF;
  IF to_regnamespace(quote_ident(schema_name)) IS DISTINCT FROM namespace
     OR (SELECT last_value FROM @name@.code_stamp) <> stamp THEN
    RAISE serialization_failure USING MESSAGE = 'an index or a schema was changed just as the read began';
  END IF;
  RETURN true;
END $$;

-- Those of these tables, and of all below them, that others may be reading, and that this transaction
-- may have given such code.
CREATE OR REPLACE FUNCTION @name@.given_code(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  members CONSTANT oid[] := @name@.family(relations);
BEGIN
  RETURN ARRAY(
    SELECT id FROM (
      SELECT indrelid FROM pg_index WHERE indrelid = ANY (members)
        AND (indexprs IS NOT NULL OR indpred IS NOT NULL) AND @name@.mine(xmin)
      UNION
      SELECT stxrelid FROM pg_statistic_ext WHERE stxrelid = ANY (members) AND @name@.mine(xmin)
      OFFSET 0) changed (id)
    WHERE NOT @name@.created_here(id) AND @name@.owners_code(id, current_user) IS NOT NULL);
END $$;

-- What the command must lock. The server has room for only so many locks, so schemas stand for many tables.
CREATE OR REPLACE FUNCTION @name@.code_places() RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  tables CONSTANT oid[] := @name@.given_code(ARRAY(
    SELECT unnest(CASE
      WHEN object_type = 'index' THEN ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = objid)
      WHEN object_type = 'statistics object' THEN ARRAY(SELECT stxrelid FROM pg_statistic_ext WHERE oid = objid)
      WHEN object_type ^@ 'composite type'
      THEN @name@.dependants('pg_type'::regclass, @name@.row_types(ARRAY[objid]), NULL)
      WHEN classid = 'pg_class'::regclass THEN ARRAY[objid] END)
    FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp' OR object_type ^@ 'stat'));
BEGIN
  RETURN CASE WHEN cardinality(tables) <= 32 THEN tables
              ELSE ARRAY(SELECT DISTINCT relnamespace FROM pg_class WHERE oid = ANY (tables)) END;
END $$;

-- Advisory locks do not reach a standby, but a moment's exclusive lock on a relation does. So it replays
-- no further until the reads that have seen the old stamp are over. An index serves, as pg_dump locks none.
CREATE OR REPLACE FUNCTION @name@.await_standbys() RETURNS void LANGUAGE plpgsql SET client_min_messages = error AS $$
BEGIN
  PERFORM @name@.run(format('ALTER INDEX %s OWNER TO CURRENT_USER', indexrelid::regclass), true)
  FROM pg_index WHERE indrelid = to_regclass('@name@.tidemark_upgrade');
  RAISE 'the lock is given up';
EXCEPTION WHEN raise_exception OR object_not_in_prerequisite_state THEN
  NULL;
END $$;

-- An index may have taken hours to build, so the wait has no limit of Tidemark's.
CREATE OR REPLACE FUNCTION @name@.on_code() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  places CONSTANT oid[] := CASE TG_TAG
    WHEN 'CREATE CAST' THEN '{0}'
    WHEN 'ALTER SCHEMA'
    THEN ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE NOT @name@.keeps_name(objid))
    ELSE @name@.latest('@name@.code_places()')::oid[] END;
BEGIN
  IF places <> '{}' THEN
    PERFORM pg_advisory_xact_lock_shared(@name@.code_key(id)) FROM unnest(places) id;
    PERFORM setval(to_regclass('@name@.code_stamp'), hashtextextended(gen_random_uuid()::text, 0));
    PERFORM @name@.is_free(@name@.plan_key(id), true) FROM unnest(places) id;
    PERFORM @name@.await_standbys() WHERE pg_sequence_last_value(to_regclass('@name@.stamp_pos')) IS NOT NULL;
  END IF;
END $$;
