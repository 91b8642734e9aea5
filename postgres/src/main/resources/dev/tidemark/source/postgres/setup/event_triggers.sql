-- Makes the event_triggers(). What is in order is left untouched.
DO $$
DECLARE
  missing text;
BEGIN
  SELECT string_agg(format(
    E'DROP EVENT TRIGGER IF EXISTS %I;\nCREATE EVENT TRIGGER %1$I ON %s%s EXECUTE FUNCTION @name@.%I();\n'
      || 'ALTER EVENT TRIGGER %1$I ENABLE ALWAYS;',
    name, event, ' WHEN TAG IN (''' || replace(tags, ', ', ''', ''') || ''')', handler), E'\n')
  INTO missing FROM @name@.event_triggers()
  WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name AND evtenabled = 'A'
                    AND evtfoid = to_regproc('@name@.' || handler)
                    AND evttags IS NOT DISTINCT FROM string_to_array(tags, ', '));
  -- Earlier releases had this one.
  IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_rewrite') THEN
    missing := concat_ws(E'\n', missing, 'DROP EVENT TRIGGER @name@_rewrite;');
  END IF;
  IF missing IS NOT NULL THEN
    -- A superuser may have to run it later. As one statement, it lets no DDL go unseen.
    CALL @name@.attempt(concat_ws(E'\n', 'DO $triggers$ DECLARE',
      'intact CONSTANT boolean := @name@.accepted_guard() = (@name@.guarded_parts()).hash;', 'BEGIN', missing,
      'PERFORM @name@.accept_guard(@name@.guard()) WHERE intact;', 'END $triggers$;'));
  END IF;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regproc('@name@.on_drop_owned')) THEN
    DROP FUNCTION IF EXISTS @name@.on_drop_owned();
  END IF;
END $$;
