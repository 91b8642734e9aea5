-- A command such as ALTER TYPE ... ADD VALUE locks no table, so others may alter a table that uses the
-- type before it commits. It changes no row either, so the tables are described only at the commit.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_types (id oid)
WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.announce_users(id oid) RETURNS void LANGUAGE sql STABLE AS $$
  SELECT @name@.announce(
    @name@.followed(@name@.dependants('pg_type'::regclass, ARRAY[id], NULL)), 'DEFINITION') $$;

CREATE OR REPLACE FUNCTION @name@.on_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM @name@.follow('commit', NEW.id::text);
  RETURN NULL;
END $$;

-- A trigger fires for a row that has been deleted since. Migrations often make all constraints immediate.
CREATE OR REPLACE FUNCTION @name@.announce_at_commit(id oid) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  place tid;
BEGIN
  IF to_regclass('@name@.tidemark_scratch_types') IS NOT NULL THEN
    SET CONSTRAINTS @name@.on_commit DEFERRED;
    INSERT INTO @name@.tidemark_scratch_types VALUES (id) RETURNING ctid INTO place;
    DELETE FROM @name@.tidemark_scratch_types WHERE ctid = place;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  -- Nothing may be deferred from a function that a materialized view or an index calls.
  PERFORM @name@.latest('@name@.announce_users(%s)', id::text);
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc) THEN
    CREATE CONSTRAINT TRIGGER on_commit AFTER INSERT ON @name@.tidemark_scratch_types
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION @name@.on_commit();
  END IF;
  IF EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc AND tgenabled <> 'A') THEN
    ALTER TABLE @name@.tidemark_scratch_types ENABLE ALWAYS TRIGGER on_commit;
  END IF;
END $$;
