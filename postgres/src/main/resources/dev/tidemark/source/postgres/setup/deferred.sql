-- A command such as ALTER TYPE ... ADD VALUE locks no table, so others may alter a table that uses the
-- type before it commits. It changes no row either, so the tables are described only at the commit.
-- Grants are told then too, as a transaction may add a column first and grant it afterwards.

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
DECLARE
  tables oid[];
BEGIN
  IF catalog = 'pg_class'::regclass THEN
    PERFORM @name@.follow_schema(id);
  ELSIF catalog <> 0 THEN
    PERFORM @name@.announce(@name@.followed(@name@.dependants(catalog, ARRAY[id], NULL)), 'DEFINITION');
  ELSE
    IF @name@.take_notes('judged') = '{}' THEN
      tables := @name@.followed(@name@.take_notes('ungranted') || @name@.narrowed());
      PERFORM @name@.order_grants(false, tables) WHERE tables <> '{}';
      PERFORM @name@.latest('@name@.announce(%L, %L)', tables::text, 'GRANTS') WHERE tables <> '{}';
    END IF;
    PERFORM @name@.note('judged', '{1}');
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.announce_at_commit(catalog oid, id oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.at_commit('announce', ARRAY[catalog, id]);
END $$;

CREATE OR REPLACE FUNCTION @name@.note_grants(ungranted oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.note('ungranted', ungranted), @name@.note_lacking_right();
  PERFORM @name@.take_notes('judged');
  PERFORM @name@.announce_at_commit(0, 0);
END $$;

-- While a trigger waits for the commit, its table cannot be truncated, so none waits in vain. Once one
-- does, there is no need to look at every table again.
CREATE OR REPLACE FUNCTION @name@.follow_revoke() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit('H', convert_to(hash, 'UTF8'))
  FROM @name@.latest('SELECT @name@.memberships() WHERE @name@.has_secret()') hash WHERE hash IS NOT NULL;
  IF @name@.take_notes('revoked') = '{}' THEN
    IF @name@.latest('@name@.narrowed()') = '{}' THEN
      RETURN;
    END IF;
    -- What the transaction drops or moves, the commit cannot judge.
    PERFORM @name@.emit('U', '') WHERE @name@.latest('@name@.has_secret()')::boolean;
  END IF;
  PERFORM @name@.note('revoked', '{1}'), @name@.note_grants('{}');
END $$;

-- After a revocation, names those of these dropped tables that the role could read whole all along.
CREATE OR REPLACE FUNCTION @name@.vouch_for(dropped oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.notes('revoked') <> '{}' THEN
    PERFORM @name@.emit_ids('V', ARRAY(
      SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, @name@.capture_role() reader
      WHERE c.oid = ANY (dropped) GROUP BY c.oid
      HAVING bool_and(@name@.allows(relacl, reader, 'SELECT') AND @name@.allows(nspacl, reader, 'USAGE')
                      AND NOT @name@.mine(c.xmin) AND NOT @name@.mine(n.xmin))));
  END IF;
END $$;
