-- A command such as ALTER TYPE ... ADD VALUE locks no table, so others may alter a table that uses the
-- type before it commits. It changes no row either, so the tables are described only at the commit.
-- Grants are told then too, as a transaction may add a column first and grant it afterwards.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_types (catalog oid, id oid)
WITH (vacuum_truncate = false);

-- Those that this transaction may have closed to the role.
CREATE OR REPLACE FUNCTION @name@.closed_schemas(reader oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT oid FROM pg_namespace
               WHERE oid > 0 AND @name@.mine(xmin) AND NOT has_schema_privilege(reader, oid, 'USAGE'));
END $$;

-- The published tables whose grants this transaction may have narrowed. REVOKE does not say.
CREATE OR REPLACE FUNCTION @name@.narrowed() RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  partial CONSTANT oid[] := ARRAY(
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])
      AND NOT has_table_privilege(reader, prrelid, 'SELECT'));
  closed CONSTANT oid[] := @name@.closed_schemas(reader);
BEGIN
  RETURN @name@.touched(partial)
    || ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (partial) AND @name@.mine(xmin))
    || CASE WHEN closed <> '{}' THEN @name@.followed(ARRAY(
      SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ANY (closed)
        AND classid = 'pg_class'::regclass AND @name@.shut_out(reader, objid, refobjid))) END;
END $$;

-- For the tables of a type, a schema or an extension. With no catalog, for the grants.
-- With pg_class, for the new tables of a schema.
-- RESET ALL empties the notes, so they may spare a second look, but never the first.
CREATE OR REPLACE FUNCTION @name@.announce_deferred(catalog oid, id oid) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF catalog = 'pg_class'::regclass THEN
    PERFORM @name@.follow_schema(id);
  ELSIF catalog <> 0 THEN
    PERFORM @name@.announce(@name@.followed(@name@.dependants(catalog, ARRAY[id], NULL)), 'DEFINITION');
  ELSE
    IF @name@.take_notes('judged') = '{}' THEN
      PERFORM @name@.announce(@name@.followed(@name@.take_notes('ungranted') || @name@.narrowed()), 'GRANTS');
    END IF;
    PERFORM @name@.note('judged', '{1}');
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM @name@.follow('commit', format('%s, %s', NEW.catalog, NEW.id))
  -- A transaction that has turned read-only could act on nothing that it found in a schema.
  WHERE NEW.catalog <> 'pg_class'::regclass OR NOT current_setting('transaction_read_only')::boolean;
  RETURN NULL;
END $$;

-- A trigger fires for a row that has been deleted since. Migrations often make all constraints immediate.
CREATE OR REPLACE FUNCTION @name@.announce_at_commit(catalog oid, id oid) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  place tid;
BEGIN
  IF to_regclass('@name@.tidemark_scratch_types') IS NOT NULL THEN
    SET CONSTRAINTS @name@.on_commit DEFERRED;
    INSERT INTO @name@.tidemark_scratch_types VALUES (catalog, id) RETURNING ctid INTO place;
    DELETE FROM @name@.tidemark_scratch_types WHERE ctid = place;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  -- Nothing may be deferred from a function that a materialized view or an index calls.
  PERFORM @name@.latest('@name@.announce_deferred(%s, %s)', catalog::text, id::text);
END $$;

-- A table cannot be altered while its trigger waits, so a loop over all tables has it fire now.
CREATE OR REPLACE FUNCTION @name@.fire_before(command text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF strpos(command, 'tidemark_scratch_types') > 0
     AND EXISTS (SELECT FROM pg_trigger WHERE tgfoid = '@name@.on_commit'::regproc) THEN
    SET CONSTRAINTS @name@.on_commit IMMEDIATE;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.note_grants(ungranted oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.note('ungranted', ungranted);
  PERFORM @name@.take_notes('judged');
  PERFORM @name@.announce_at_commit(0, 0);
END $$;

-- While a trigger waits for the commit, its table cannot be truncated, so none waits in vain. Once one
-- does, there is no need to look at every table again.
CREATE OR REPLACE FUNCTION @name@.follow_revoke() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF @name@.take_notes('revoked') = '{}' THEN
    IF @name@.latest('@name@.narrowed()') = '{}' THEN
      RETURN;
    END IF;
    -- What the transaction drops or moves, the commit cannot judge.
    PERFORM @name@.emit('U', '') WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
  PERFORM @name@.note('revoked', '{1}'), @name@.note_grants('{}');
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
