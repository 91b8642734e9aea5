-- What is in order is left untouched, so that running this script again costs no new copy. Triggers
-- fire in the order of their names: "clash" must see a table while it is still published, "end" must
-- have told that it has left its name before "new", and "unlogged" needs "path". A published table's
-- log is whole without all but "end", so guard() leaves them out.
DO $$
DECLARE
  missing text;
BEGIN
  SELECT string_agg(format(
    E'DROP EVENT TRIGGER IF EXISTS %I;\nCREATE EVENT TRIGGER %1$I ON %s%s EXECUTE FUNCTION @name@.%I();\n'
      || 'ALTER EVENT TRIGGER %1$I ENABLE ALWAYS;',
    name, event, ' WHEN TAG IN (''' || replace(tags, ', ', ''', ''') || ''')', handler), E'\n')
  INTO missing FROM (VALUES
    ('@name@_start', 'ddl_command_start', 'ALTER TABLE, ALTER FOREIGN TABLE, ALTER TYPE', 'on_ddl'),
    ('@name@_drop', 'sql_drop', NULL, 'on_ddl'),
    ('@name@_end', 'ddl_command_end', 'ALTER TABLE, ALTER TYPE, ALTER DOMAIN, ALTER SCHEMA, '
       'ALTER EXTENSION, ALTER INDEX, ALTER SEQUENCE, ALTER VIEW, CREATE VIEW, '
       'ALTER MATERIALIZED VIEW, ALTER FOREIGN TABLE, REVOKE', 'on_ddl'),
    ('@name@_owned', 'ddl_command_end', 'DROP OWNED', 'on_drop_owned'),
    ('@name@_clash', 'ddl_command_end', 'CREATE PUBLICATION, ALTER PUBLICATION, ALTER TABLE', 'on_clash'),
    ('@name@_new', 'ddl_command_end', 'CREATE TABLE, CREATE TABLE AS, SELECT INTO, CREATE SCHEMA, '
       'ALTER TABLE, ALTER INDEX, ALTER SCHEMA, GRANT', 'on_arrival'),
    ('@name@_path', 'ddl_command_start', 'ALTER TABLE', 'note_path'),
    ('@name@_unlogged', 'ddl_command_start', 'ALTER TABLE', 'make_way')
  ) wanted (name, event, tags, handler)
  WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name AND evtenabled = 'A'
                    AND evttags IS NOT DISTINCT FROM string_to_array(tags, ', '));
  -- Earlier releases had this one.
  IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_rewrite') THEN
    missing := concat_ws(E'\n', missing, 'DROP EVENT TRIGGER @name@_rewrite;');
  END IF;
  IF missing IS NOT NULL THEN
    CALL @name@.attempt(missing);
  END IF;
END $$;
