-- Renaming, opening or closing a schema locks none of its tables. So one transaction can do that while another
-- puts a table there, and neither sees the other. Both look again at their commits, and the later finds it.

-- Has the commit look at the schema. "seen" is the name under which this transaction has announced its
-- own tables there, or null if it has renamed the schema.
CREATE OR REPLACE FUNCTION @name@.watch_schema(namespace oid, seen name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  setting CONSTANT text := '@name@.schema_' || namespace;
BEGIN
  IF seen IS NULL OR concat(current_setting(setting, true)) = '' THEN
    PERFORM set_config(setting, coalesce('as ' || seen, 'renamed'), true);
    PERFORM @name@.note('unusable', ARRAY[namespace])
    WHERE NOT has_schema_privilege(@name@.capture_role(), namespace, 'USAGE');
    PERFORM @name@.at_commit('watch', ARRAY['pg_class'::regclass::oid, namespace]);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.watch_schemas_of(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  PERFORM @name@.watch_schema(oid, nspname) FROM pg_namespace
  WHERE oid = ANY (ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY (relations) AND relpersistence = 'p'));
END $$;

-- For those that the command has closed to the role. Its own snapshot shows that they were open.
CREATE OR REPLACE FUNCTION @name@.watch_closed_schemas() RETURNS void LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
  closed CONSTANT oid[] := @name@.latest('@name@.closed_schemas(@name@.capture_role())');
BEGIN
  PERFORM @name@.watch_schema(oid, nspname) FROM pg_namespace WHERE oid = ANY (closed)
    AND @name@.allows(coalesce(nspacl, acldefault('n', nspowner)), reader, 'USAGE');
END $$;

-- Whether another transaction has the turn, and has altered a table or else the schema, as one with a right to it has.
CREATE OR REPLACE FUNCTION @name@.turn_is_rightful(namespace oid, key bigint, changer boolean) RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN (changer OR EXISTS (SELECT FROM pg_namespace WHERE oid = namespace AND xmax <> '0' AND @name@.running(xmax)))
    AND EXISTS (
      SELECT FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      GROUP BY virtualtransaction
      HAVING bool_or(locktype = 'advisory' AND objsubid = 1 AND classid::bigint << 32 | objid::bigint = key)
        AND bool_or(NOT changer OR mode = 'AccessExclusiveLock'));
END $$;

-- Keeps the two commits apart. Any user can take an advisory lock, so a commit goes on without it.
-- But a rightful holder, such as a prepared transaction, has had its last look, so nobody would tell of the table.
CREATE OR REPLACE FUNCTION @name@.take_turn(namespace oid, changer boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  key CONSTANT bigint := ~@name@.plan_key(namespace);
BEGIN
  IF changer THEN
    PERFORM pg_advisory_xact_lock(key);
  ELSE
    PERFORM pg_advisory_xact_lock_shared(key);
  END IF;
  -- Naming a table brings the server's caches of the catalog up to date.
  EXECUTE 'SELECT FROM pg_namespace LIMIT 0';
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  IF @name@.latest('@name@.turn_is_rightful(%s, %s, %L)', namespace::text, key::text, changer::text)::boolean THEN
    RAISE object_in_use USING HINT = 'Try again once that has ended.', MESSAGE = format(
      'Tidemark cannot follow this command while a transaction that has %s the schema %s has yet to commit',
      CASE WHEN changer THEN 'put a table into' ELSE 'renamed, granted or closed' END, namespace::regnamespace);
  END IF;
END $$;

-- Those in the schema that this transaction has made, renamed or moved there.
CREATE OR REPLACE FUNCTION @name@.own_tables(namespace oid) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  tables CONSTANT oid[] := @name@.tables_in('pg_namespace', ARRAY[namespace]);
BEGIN
  RETURN ARRAY(SELECT id::oid FROM jsonb_each(@name@.standing(tables)) found (id, now) WHERE (now -> 'retyped')::boolean);
END $$;

-- Announces the tables whose schema has another name, or other grants, than the log has for them.
CREATE OR REPLACE FUNCTION @name@.settle_schema(namespace oid, seen text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  late oid[];
  published oid[];
BEGIN
  IF seen IS DISTINCT FROM (SELECT 'as ' || nspname FROM pg_namespace WHERE oid = namespace) THEN
    late := ARRAY(
      SELECT id FROM unnest(CASE seen WHEN 'renamed' THEN @name@.tables_in('pg_namespace', ARRAY[namespace])
                                      ELSE @name@.own_tables(namespace) END) id
      EXCEPT SELECT unnest(@name@.own_tables(namespace)) WHERE seen = 'renamed'
      EXCEPT SELECT unnest(@name@.notes('named')));
    published := @name@.followed(late);
    PERFORM @name@.announce(published, 'DEFINITION');
    late := @name@.unpublished(@name@.family(late), NULL);
    PERFORM @name@.announce_known(published);
    PERFORM @name@.adopt_all(published, 'renamed'), @name@.adopt_all(late, 'freed');
  END IF;
  IF NOT has_schema_privilege(@name@.capture_role(), namespace, 'USAGE') THEN
    published := @name@.followed(@name@.tables_in('pg_namespace', ARRAY[namespace]));
    PERFORM @name@.note_grants(published) WHERE published <> '{}';
  ELSIF namespace = ANY (@name@.notes('unusable')) AND NOT (SELECT @name@.mine(xmin) FROM pg_namespace WHERE oid = namespace) THEN
    -- Another transaction has opened it since this one put its tables there.
    late := @name@.own_tables(namespace);
    published := @name@.followed(late);
    PERFORM @name@.note_grants(published) WHERE published <> '{}';
    PERFORM @name@.adopt_readable(late);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.follow_schema(namespace oid) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  seen CONSTANT text := current_setting('@name@.schema_' || namespace, true);
BEGIN
  PERFORM set_config('@name@.schema_' || namespace, '', true);
  PERFORM @name@.take_turn(oid, @name@.mine(xmin) AND (
    seen ^@ 'as ' AND has_schema_privilege(@name@.capture_role(), oid, 'USAGE')) IS NOT TRUE)
  FROM pg_namespace WHERE oid = namespace;
  PERFORM @name@.latest('@name@.settle_schema(%s, %L)', namespace::text, seen);
END $$;
