-- A command such as ALTER TYPE ... ADD VALUE locks no table, so others may alter a table that uses the
-- type before it commits. It changes no row either, so the tables are described only at the commit.
-- Grants are told then too, as a transaction may add a column first and grant it afterwards.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_types (catalog oid, id oid)
WITH (vacuum_truncate = false);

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
  closed CONSTANT oid[] := ARRAY(
    SELECT oid FROM pg_namespace
    WHERE oid > 0 AND @name@.mine(xmin) AND NOT has_schema_privilege(reader, oid, 'USAGE'));
BEGIN
  RETURN @name@.touched(partial)
    || ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (partial) AND @name@.mine(xmin))
    || CASE WHEN closed <> '{}' THEN @name@.followed(ARRAY(
      SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ANY (closed)
        AND classid = 'pg_class'::regclass AND @name@.shut_out(reader, objid, refobjid))) END;
END $$;

-- For the tables of a type, a schema or an extension. With no catalog, for the grants.
-- RESET ALL empties the notes, so they may spare a second look, but never the first.
CREATE OR REPLACE FUNCTION @name@.announce_deferred(catalog oid, id oid) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF catalog <> 0 THEN
    PERFORM @name@.announce(@name@.followed(@name@.dependants(catalog, ARRAY[id], NULL)), 'DEFINITION');
  ELSE
    IF @name@.take_notes('judged') = '{}' THEN
      PERFORM @name@.announce(@name@.followed(@name@.take_notes('ungranted') || @name@.narrowed()), 'GRANTS');
    END IF;
    PERFORM @name@.note('judged', '{1}');
  END IF;
END $$;

-- For a node that has found a right gone, of which no trigger was told.
CREATE OR REPLACE FUNCTION @name@.announce_grants(relations oid[]) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ SELECT @name@.announce(@name@.followed(relations), 'GRANTS') $$;

-- For rights that the commit cannot judge, as the command has dropped or moved what they were on. This
-- runs under the command's own snapshot, which still shows that. PostgreSQL's functions for privileges
-- go by the present, so the lists are read here. A number is that of a column, or zero for all.
CREATE OR REPLACE FUNCTION @name@.announce_lost_grants(relations oid[], numbers int[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  reader oid;
  message text;
BEGIN
  IF relations IS NULL THEN
    RETURN;
  END IF;
  reader := @name@.capture_role();
  FOR message IN
    WITH tables AS MATERIALIZED (
      SELECT c.oid, nspname, relname,
        NOT EXISTS (
          SELECT FROM aclexplode(coalesce(relacl, acldefault('r', relowner)))
          WHERE privilege_type = 'SELECT' AND (grantee = 0 OR pg_has_role(reader, grantee, 'USAGE'))) AS partial,
        -- As shut_out().
        CASE WHEN coalesce(has_schema_privilege(reader, n.oid, 'USAGE'), EXISTS (
          SELECT FROM aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
          WHERE privilege_type = 'USAGE' AND (grantee = 0 OR pg_has_role(reader, grantee, 'USAGE'))))
        THEN false ELSE NOT EXISTS (
          SELECT FROM pg_depend d WHERE classid = 'pg_class'::regclass AND objid = c.oid
            AND refclassid = 'pg_namespace'::regclass AND @name@.mine(d.xmin)) END AS closed
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE c.oid = ANY ((SELECT @name@.followed(relations))::oid[])
        AND NOT pg_has_role(reader, 'pg_read_all_data', 'USAGE'))
    SELECT json_build_object('schema', nspname, 'tables', json_object_agg(oid, relname), 'columns', columns)
    FROM (
      SELECT t.oid, nspname, relname, jsonb_object_agg(attnum, attname) AS columns, row_number() OVER () AS place
      FROM tables t JOIN pg_attribute ON attrelid = t.oid
      WHERE (partial OR closed) AND attnum > 0 AND NOT attisdropped
        AND ((t.oid, 0) IN (SELECT * FROM unnest(relations, numbers))
          OR (t.oid, attnum) IN (SELECT * FROM unnest(relations, numbers)))
        AND (attgenerated = '' OR current_setting('server_version_num')::int >= 180000)
        AND (closed OR NOT EXISTS (
          SELECT FROM aclexplode(attacl)
          WHERE privilege_type = 'SELECT' AND (grantee = 0 OR pg_has_role(reader, grantee, 'USAGE'))))
      GROUP BY t.oid, nspname, relname) ungranted
    -- A message has a limit on its size.
    GROUP BY nspname, columns, place / 20000
  LOOP
    IF @name@.latest('@name@.has_secret()')::boolean THEN
      PERFORM @name@.emit('U', convert_to(message, 'UTF8'));
    END IF;
  END LOOP;
END $$;

-- For those of these tables that the command has moved from one closed schema to another.
CREATE OR REPLACE FUNCTION @name@.follow_moves(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  PERFORM @name@.announce_lost_grants(array_agg(oid), array_agg(0)) FROM pg_class c
  WHERE oid = ANY (relations) AND CASE WHEN NOT has_schema_privilege(reader, relnamespace, 'USAGE') THEN
    @name@.shut_out(reader, oid, relnamespace) AND EXISTS (
      SELECT FROM pg_identify_object('pg_class'::regclass, c.oid, 0) now, to_regnamespace(now.schema) namespace
      WHERE namespace <> relnamespace AND NOT has_schema_privilege(reader, namespace, 'USAGE')) END;
END $$;

CREATE OR REPLACE FUNCTION @name@.on_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM @name@.follow('commit', format('%s, %s', NEW.catalog, NEW.id));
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

CREATE OR REPLACE FUNCTION @name@.note_grants(ungranted oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.note('ungranted', ungranted);
  PERFORM @name@.take_notes('judged');
  PERFORM @name@.announce_at_commit(0, 0);
END $$;

-- While a trigger waits for the commit, its table cannot be altered, so none waits in vain. Once one
-- does, there is no need to look at every table again.
CREATE OR REPLACE FUNCTION @name@.follow_revoke() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF @name@.take_notes('revoked') = '{}' THEN
    IF @name@.latest('@name@.narrowed()') = '{}' THEN
      RETURN;
    END IF;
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
