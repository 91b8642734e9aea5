-- Those of these tables that the caller has now locked, which keeps out all DDL on their columns.
-- It waits for nobody. LOCK needs a grant on the whole table, and a subquery that is not run needs none.
CREATE OR REPLACE FUNCTION @name@.lock_tables(relations oid[]) RETURNS SETOF oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1ms' SET row_security = on AS $$
DECLARE
  relation oid;
  qualified text;
BEGIN
  FOREACH relation IN ARRAY relations LOOP
    BEGIN
      qualified := relation::regclass::text;
      EXECUTE format(CASE WHEN has_table_privilege(relation, 'SELECT')
                          THEN 'LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT'
                          ELSE 'WITH unread AS (SELECT FROM ONLY %s) SELECT' END, qualified);
      IF to_regclass(qualified) = relation THEN
        RETURN NEXT relation;
      END IF;
    EXCEPTION WHEN lock_not_available OR undefined_table OR invalid_schema_name OR syntax_error
                OR insufficient_privilege THEN
      NULL;
    END;
  END LOOP;
END $$;

-- Logs edits of gates, each followed by its table's definition. A table that cannot be locked is left
-- out, and its edit is sent again. Either Tidemark's role or the administrator may be shut out of a
-- schema, so each locks what it can.
CREATE OR REPLACE FUNCTION @name@.edit_gates(edits jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relations CONSTANT oid[] := ARRAY(SELECT (edit ->> 'relation')::oid FROM jsonb_array_elements(edits) edit);
BEGIN
  PERFORM @name@.log_edits(edits, relations, ARRAY(SELECT @name@.lock_tables(relations)));
END $$;

CREATE OR REPLACE FUNCTION @name@.log_edits(edits jsonb, relations oid[], locked oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
BEGIN
  locked := locked || ARRAY(SELECT @name@.lock_tables(ARRAY(SELECT unnest(relations) EXCEPT SELECT unnest(locked))));
  IF locked <> '{}' THEN
    PERFORM @name@.emit('E', convert_to(edits::text, 'UTF8'));
    PERFORM @name@.announce(locked, 'GATE');
  END IF;
END $$;

-- The roles whose rights this one has, but for the memberships that these transactions have written.
DROP FUNCTION IF EXISTS @name@.roles_of(oid, int);
CREATE OR REPLACE FUNCTION @name@.roles_of(holder oid, without xid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET jit = off SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE own (id) AS (
      SELECT holder
      UNION
      SELECT roleid FROM own JOIN pg_auth_members m ON member = id
      WHERE pg_has_role(holder, roleid, 'USAGE') AND m.xmin = ANY (without) IS NOT TRUE)
    SELECT id FROM own ORDER BY id);
END $$;

-- What the caller's rights depend on, and no event trigger sees. The high half of the hash is of its
-- attributes and memberships, and the low half of which of its roles own anything, for REASSIGN OWNED.
-- The hash is read after the position, so it vouches for every commit below that.
CREATE OR REPLACE FUNCTION @name@.rights(OUT pos bigint, OUT hash bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET jit = off SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  pos := pg_current_wal_insert_lsn() - '0/0';
  SELECT (hashtext(concat(array_agg(id ORDER BY id), pg_has_role('pg_database_owner', 'USAGE'),
      bool_or(rolsuper)))::bigint << 32)
    | (hashtext(concat(array_agg(id ORDER BY id) FILTER (WHERE EXISTS (
      SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = id AND deptype = 'o'
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) OFFSET 0))))::bigint
       & 4294967295)
  INTO hash FROM pg_roles, unnest(@name@.roles_of(oid, NULL)) id WHERE rolname = current_user;
END $$;

-- Whether the role that had this hash, the caller or a former one of Tidemark's, has at most gained rights since.
-- Old transaction ids have no order, so this tries its memberships without each set of their writers, the smallest first.
CREATE OR REPLACE FUNCTION @name@.has_kept_rights(seen bigint) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_roles r, LATERAL (
        WITH RECURSIVE writers (id) AS MATERIALIZED (
          SELECT DISTINCT xmin::text FROM pg_auth_members WHERE member = ANY ((SELECT @name@.roles_of(r.oid, NULL))::oid[])),
        sets (ids) AS (
          SELECT '{}'::text[] UNION ALL SELECT ids || id FROM sets JOIN writers ON id > ALL (ids))
        SELECT @name@.roles_of(r.oid, ids::xid[]) FROM sets LIMIT 1024) earlier (roles),
      unnest(ARRAY[false, pg_has_role(r.oid, 'pg_database_owner', 'USAGE')]) owner, unnest(ARRAY[false, rolsuper]) super
    WHERE r.oid IN (SELECT grantee FROM pg_proc p, aclexplode(proacl) WHERE p.oid = '@name@.rights'::regproc)
      AND hashtext(concat(roles, owner, super)) = seen >> 32);
END $$;

-- The hash under which a relay last compared the gates with the grants; zero at first.
CREATE SEQUENCE IF NOT EXISTS @name@.rights_seen MINVALUE -9223372036854775808 START 0;

-- Returns it, after setting it unless the argument is null.
CREATE OR REPLACE FUNCTION @name@.note_rights(hash bigint) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(setval('@name@.rights_seen', hash), last_value) FROM @name@.rights_seen $$;
