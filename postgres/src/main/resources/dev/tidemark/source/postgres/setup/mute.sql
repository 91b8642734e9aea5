-- Keeps the "lenders" from firing until the transaction ends, or else fails.
  IF lenders ->> current_setting('session_replication_role') IS NOT NULL THEN
    BEGIN
      EXECUTE 'SET LOCAL session_replication_role = '
        || CASE current_setting('session_replication_role') WHEN 'replica' THEN 'origin' ELSE 'replica' END;
    EXCEPTION WHEN insufficient_privilege THEN
      NULL;
    END;
    IF lenders ->> current_setting('session_replication_role') IS NOT NULL THEN
      RAISE object_not_in_prerequisite_state USING HINT = 'tidemark check says what to do.', MESSAGE = format(
        'the event trigger %I would run with the rights of %I',
        lenders ->> current_setting('session_replication_role'), current_user);
    END IF;
  END IF;
