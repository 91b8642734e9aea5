-- The copy of the receipts that outlasts a crash and a promotion. It is a large object, as those are
-- logged, need a right to be written, and are in no publication.
--
--   home() | serial at the packing | length of this part | packed receipts ...
--   one page of 2 kB for each later serial, which begins with its receipt
--
-- Each number has 8 bytes. A page is a row of the system catalog, so writers never wait for each other.
CREATE SEQUENCE IF NOT EXISTS @name@.ledger_id MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS @name@.ledger_serial;

-- vacuumlo removes the large objects that no row names, and a crash leaves no row in an unlogged table.
-- This names the ledger and the two objects of message_copies.sql.
CREATE MATERIALIZED VIEW IF NOT EXISTS @name@.tidemark_objects AS
SELECT ((pg_sequence_last_value(to_regclass('@name@.ledger_id')) + place) & 4294967295)::oid AS id
FROM generate_series(0, 2) place WITH NO DATA;
DO $$
BEGIN
  IF NOT (SELECT relispopulated FROM pg_class WHERE oid = '@name@.tidemark_objects'::regclass) THEN
    REFRESH MATERIALIZED VIEW @name@.tidemark_objects;
  END IF;
END $$;

-- Null if it is missing, out of reach, or open to all writers. Any role could make one under its id.
CREATE OR REPLACE FUNCTION @name@.ledger() RETURNS oid
LANGUAGE plpgsql SET jit = off SET enable_seqscan = off AS $$
DECLARE
  id CONSTANT oid := pg_sequence_last_value(to_regclass('@name@.ledger_id')) & 4294967295;
BEGIN
  RETURN (SELECT id FROM pg_largeobject_metadata m, pg_namespace, pg_description
    WHERE m.oid = id AND nspname = '@name@' AND lomowner = nspowner AND pg_has_role(lomowner, 'USAGE')
      AND objoid = id AND classoid = 'pg_largeobject'::regclass AND description = '@name@'
      AND to_regclass('@name@.ledger_serial') IS NOT NULL AND NOT current_setting('lo_compat_privileges')::boolean
      AND (SELECT bool_and(has_function_privilege(used, 'EXECUTE'))
           FROM unnest('{lo_open, lo_lseek64, loread, lowrite, lo_truncate, lo_close}'::regproc[]) used));
END $$;

-- Opened for writing, it shows what has been committed last, whatever the transaction's snapshot.
CREATE OR REPLACE FUNCTION @name@.open_ledger(OUT file int, OUT home bigint, OUT serial bigint, OUT length bigint)
LANGUAGE plpgsql AS $$
DECLARE
  id CONSTANT oid := @name@.ledger();
  header bytea;
BEGIN
  IF id IS NOT NULL THEN
    file := lo_open(id, x'60000'::int);
    header := loread(file, 24);
    home := @name@.number_at(header, 0);
    serial := @name@.number_at(header, 8);
    length := @name@.number_at(header, 16);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.number_at(bytes bytea, place int) RETURNS bigint
LANGUAGE sql IMMUTABLE AS $$ SELECT ('x' || encode(substr(bytes, place + 1, 8), 'hex'))::bit(64)::bigint $$;

-- As so many calls of nextval(), which would change what lastval() gives the application. Any user can take an advisory
-- lock, so it does without after a moment.
CREATE OR REPLACE FUNCTION @name@.next_serials(counter regclass, wanted int) RETURNS bigint[]
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  serial bigint;
BEGIN
  -- This takes the sequence's own lock first, so that nothing waits under the other.
  PERFORM pg_sequence_last_value(counter);
  FOR nap IN 1..50 LOOP
    -- No cancel comes in the middle of one expression, so the lock cannot be left behind.
    serial := CASE WHEN NOT pg_try_advisory_lock(hashtext('@name@'), 2) THEN NULL
                   ELSE setval(counter, coalesce(pg_sequence_last_value(counter), 0) + wanted)
                     * pg_advisory_unlock(hashtext('@name@'), 2)::int END;
    EXIT WHEN serial IS NOT NULL;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN ARRAY(SELECT coalesce(serial - wanted + n, nextval(counter)) FROM generate_series(1, wanted) n);
END $$;

-- The caller has a lock on the table of receipts, which keeps pack_ledger() away until it commits.
CREATE OR REPLACE FUNCTION @name@.add_to_ledger(VARIADIC receipt bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ledger CONSTANT record := @name@.open_ledger();
  later bigint;
BEGIN
  IF ledger.file IS NOT NULL THEN
    later := (@name@.next_serials('@name@.ledger_serial', 1))[1] - ledger.serial;
    -- A job that sets every sequence must neither fail DDL nor make the object huge.
    IF later BETWEEN 1 AND 10000000 THEN
      PERFORM lo_lseek64(ledger.file, (ledger.length / 2048 + later) * 2048, 0);
      PERFORM lowrite(ledger.file, int8send(receipt[1]) || coalesce(int8send(receipt[2]), ''));
    END IF;
    PERFORM lo_close(ledger.file);
  END IF;
END $$;

-- That of 0.7.0 would take the calls with one number.
DROP FUNCTION IF EXISTS @name@.add_to_ledger(bigint), @name@.next_serial();

-- Its receipts. They mean nothing in another log, to which a dump can carry them.
CREATE OR REPLACE FUNCTION @name@.read_ledger() RETURNS SETOF bigint LANGUAGE plpgsql AS $$
DECLARE
  ledger CONSTANT record := @name@.open_ledger();
  bytes bytea;
BEGIN
  IF ledger.file IS NULL THEN
    RETURN;
  END IF;
  IF ledger.home = @name@.home() THEN
    bytes := loread(ledger.file, ledger.length::int - 24);
    RETURN QUERY SELECT @name@.number_at(bytes, place) FROM generate_series(0, length(bytes) - 8, 8) place;
    PERFORM lo_lseek64(ledger.file, (ledger.length / 2048 + 1) * 2048, 0);
    LOOP
      bytes := loread(ledger.file, 1 << 20);
      EXIT WHEN bytes = '';
      RETURN QUERY SELECT unnest(CASE WHEN pos > 0 THEN ARRAY[pos] ELSE ARRAY[pos, @name@.number_at(bytes, place + 8)] END)
        FROM generate_series(0, length(bytes) - 8, 2048) place, @name@.number_at(bytes, place) pos WHERE pos <> 0;
    END LOOP;
  END IF;
  PERFORM lo_close(ledger.file);
END $$;

-- Leaves only these receipts in it.
CREATE OR REPLACE FUNCTION @name@.pack_ledger(id oid, positions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  file CONSTANT int := lo_open(id, x'60000'::int);
  header CONSTANT bigint[] :=
    ARRAY[@name@.home(), nextval('@name@.ledger_serial'), 24 + 8 * cardinality(positions)];
BEGIN
  PERFORM lo_truncate(file, 0);
  PERFORM lowrite(file, string_agg(int8send(number), '' ORDER BY place))
  FROM unnest(header || positions) WITH ORDINALITY numbers (number, place);
  PERFORM lo_close(file);
END $$;

-- All may read it, or their pg_dump would fail.
CREATE OR REPLACE FUNCTION @name@.make_large_object(id oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lo_create(id);
  PERFORM @name@.run(format(
    'COMMENT ON LARGE OBJECT %1$s IS ''@name@''; GRANT SELECT ON LARGE OBJECT %1$s TO PUBLIC;'
    || 'ALTER LARGE OBJECT %1$s OWNER TO %2$s; SELECT @name@.revoke_strays(''{%1$s}'')',
    id, (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = '@name@')));
END $$;

-- Its id is far from those that a database gives out, as a dump may be restored beside those.
CREATE OR REPLACE FUNCTION @name@.make_ledger() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid;
BEGIN
  LOCK @name@.tidemark_turn IN EXCLUSIVE MODE;
  IF @name@.ledger() IS NULL AND NOT current_setting('lo_compat_privileges')::boolean THEN
    PERFORM @unlink_ledger@;
    id := (2 ^ 31 * (1.25 + random() / 2))::bigint::oid;
    PERFORM @name@.make_large_object(id);
    PERFORM @name@.pack_ledger(id, '{}');
    PERFORM setval('@name@.ledger_id', id::bigint);
    PERFORM @name@.run('REFRESH MATERIALIZED VIEW @name@.tidemark_objects')
    WHERE to_regclass('@name@.tidemark_objects') IS NOT NULL;
  END IF;
EXCEPTION WHEN OTHERS THEN
  -- DDL fires the event triggers of others, which may fail.
  RAISE WARNING 'Tidemark cannot make its large object (%), so a crash soon after DDL will cost a gap', SQLERRM;
END $$;
