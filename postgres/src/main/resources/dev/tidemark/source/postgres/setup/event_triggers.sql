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
                    AND evttags IS NOT DISTINCT FROM string_to_array(tags, ', '));
  -- Earlier releases had this one.
  IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@name@_rewrite') THEN
    missing := concat_ws(E'\n', missing, 'DROP EVENT TRIGGER @name@_rewrite;');
  END IF;
  IF missing IS NOT NULL THEN
    CALL @name@.attempt(missing);
  END IF;
END $$;
