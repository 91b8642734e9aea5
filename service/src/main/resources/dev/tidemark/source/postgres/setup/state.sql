-- The functions below run with their owner's rights, so nobody else may own their schema.
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_roles
             WHERE NOT rolsuper AND rolname <> current_user
               AND oid IN (SELECT nspowner FROM pg_namespace WHERE nspname = '@name@' UNION ALL
                           SELECT pubowner FROM pg_publication WHERE pubname = '@name@')) THEN
    RAISE 'the schema or publication @name@ belongs to another user; drop it first';
  END IF;
END $$;
CREATE SCHEMA IF NOT EXISTS @name@;

-- "secret" signs Tidemark's messages. "guard" is what guard() gave when the slot was made.
CREATE TABLE IF NOT EXISTS @name@.tidemark_state (
  single boolean PRIMARY KEY DEFAULT true CHECK (single),
  secret bytea NOT NULL,
  guard text NOT NULL DEFAULT '');
INSERT INTO @name@.tidemark_state (secret)
VALUES (uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid())) ON CONFLICT DO NOTHING;

-- Any user may log a message. The signature covers the transaction id, so none can be replayed.
CREATE OR REPLACE FUNCTION @name@.emit(kind text, payload bytea) RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  body bytea := '\x01'::bytea || convert_to(kind, 'UTF8') || payload;
BEGIN
  RETURN pg_logical_emit_message(true, '@name@',
    sha256((SELECT secret FROM @name@.tidemark_state)
           || int8send(pg_current_xact_id()::text::bigint) || sha256(body)) || body);
END $$;

-- Changes whenever an event trigger or the publication is touched; null while one is out of order.
CREATE OR REPLACE FUNCTION @name@.guard() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT string_agg(oid || '/' || xmin::text, ' ' ORDER BY oid) FROM (
    SELECT oid, xmin FROM pg_event_trigger
    WHERE evtfoid = to_regproc('@name@.on_ddl') AND evtenabled = 'A'
    UNION ALL
    SELECT oid, xmin FROM pg_publication p
    WHERE pubname = '@name@' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
      AND coalesce(to_jsonb(p) ->> 'pubgencols', 's') = 's') parts HAVING count(*) = 5);
END $$;

CREATE OR REPLACE FUNCTION @name@.accept_guard(seen text) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ UPDATE @name@.tidemark_state SET guard = seen $$;

-- A new relay makes the server decode again from such a point. It logs one itself every 15 s.
CREATE OR REPLACE FUNCTION @name@.log_restart_point() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF has_function_privilege(to_regprocedure('pg_log_standby_snapshot()'), 'EXECUTE') THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.mark(marks bytea[]) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  accepted text := (SELECT guard FROM @name@.tidemark_state);
  reached pg_lsn := pg_current_wal_insert_lsn();
  one bytea;
BEGIN
  IF accepted IS DISTINCT FROM @name@.guard() THEN
    PERFORM @name@.emit('G', convert_to(accepted, 'UTF8'));
  END IF;
  FOREACH one IN ARRAY marks LOOP
    reached := @name@.emit('M', one);
  END LOOP;
  RETURN reached - '0/0';
END $$;
