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
