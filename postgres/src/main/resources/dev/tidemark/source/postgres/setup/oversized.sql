-- Under REPLICA IDENTITY FULL, PostgreSQL gathers the whole old row in one piece of memory, and so
-- refuses to update or delete a row that is stored in more than 1 GB.

-- Whether the table has such a row in its first 4 GB, which leaves out the values stored out of line.
-- Those are not read. Each piece is rolled back to give up its lock, so that no DDL waits for long.
-- Null if the search could run another role's code.
CREATE OR REPLACE FUNCTION @name@.oversized(relation regclass) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off
SET constraint_exclusion = off AS $$
DECLARE
  limit_bytes CONSTANT bigint := 1000 << 20;
  piece CONSTANT int := 1024;
  size CONSTANT text := (
    SELECT string_agg(format('coalesce(pg_column_size(%I), 0)::bigint', attname), ' + ')
    FROM pg_attribute WHERE attrelid = relation AND attlen = -1 AND NOT attisdropped);
  qualified CONSTANT text := relation;
  pages bigint;
  oversized boolean := false;
BEGIN
  SELECT least(pg_relation_size(oid), 4::bigint << 30) / current_setting('block_size')::int INTO pages
  FROM pg_class WHERE oid = relation AND size IS NOT NULL AND pg_relation_size(reltoastrelid) > limit_bytes;
  FOR page IN 0..coalesce(pages, 0) - 1 BY piece LOOP
    BEGIN
      -- No index, policy, or view that has taken the name may run its code as the administrator.
      EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', qualified);
      IF (@name@.clearance(relation, current_user)).code IS NOT NULL THEN
        RETURN NULL;
      END IF;
      EXIT WHEN to_regclass(qualified) IS DISTINCT FROM relation OR row_security_active(relation);
      EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s WHERE ctid >= $1 AND ctid < $2 AND %s > $3)',
                     qualified, size)
      INTO oversized USING format('(%s,0)', page)::tid, format('(%s,0)', page + piece)::tid, limit_bytes;
      RAISE 'the lock is given up';
    EXCEPTION WHEN raise_exception THEN
      EXIT WHEN oversized;
    END;
  END LOOP;
  RETURN oversized;
END $$;
