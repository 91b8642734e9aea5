-- Tidemark's watchdog. It ends Tidemark's own reads when the application waits for them, and stops
-- by itself once the pipeline's other connections have closed.
DO $$
DECLARE
  others int;
  outranked bool;
  readers int[];
  in_the_way int[];
  hurry_until timestamptz := '-infinity';
BEGIN
  PERFORM set_config('application_name', '@watchdog@', false);
  LOOP
    -- With track_activities off, any connection may be in a transaction.
    SELECT count(*) FILTER (WHERE application_name <> '@watchdog@'),
      bool_or(application_name = '@watchdog@' AND pid < pg_backend_pid()),
      array_agg(pid) FILTER (WHERE application_name <> '@watchdog@'
        AND (xact_start < clock_timestamp() - interval '50ms' OR state = 'disabled'))
    INTO others, outranked, readers
    FROM pg_stat_activity WHERE @ours@ AND backend_type = 'client backend';

    IF others = 0 OR outranked THEN
      -- A reader connects and then looks for this name. This drops the name and then looks for
      -- readers, so at least one of the two sees the other.
      PERFORM set_config('application_name', '@name@ leaving', false), pg_stat_clear_snapshot();
      EXIT WHEN (SELECT bool_and(application_name IN ('@watchdog@', '@name@ leaving'))
          OR bool_or(application_name = '@watchdog@' AND pid < pg_backend_pid())
        FROM pg_stat_activity WHERE @ours@ AND backend_type = 'client backend');
      PERFORM set_config('application_name', '@watchdog@', false);
    END IF;

    IF readers IS NOT NULL THEN
      -- Walks from each reader to whoever waits for it, and on to whoever waits for them.
      -- pg_blocking_pids stops the lock manager for a moment, so it is asked only about a waiter
      -- who wants the same object.
      --
      -- Index builds, vacuums and migrations may wait, as long as nobody else is behind them. But
      -- one that wants the reader's own table for itself has already shut that table to all.
      WITH RECURSIVE locks AS MATERIALIZED (
        SELECT pid, granted, locktype, mode, (locktype, database, relation, page, tuple, virtualxid,
          transactionid, classid, objid, objsubid)::text AS object
        FROM pg_locks),
      chain (reader, pid, harmed) AS (
        SELECT pid, pid, false FROM unnest(readers) pid
        UNION
        SELECT reader, waiter.pid, CASE
            WHEN waiter.pid = ANY (readers) OR waiter.locktype = 'virtualxid' THEN false
            WHEN waiter.locktype <> 'relation' THEN true
            WHEN waiter.mode = 'AccessExclusiveLock' THEN chain.pid = reader
            ELSE waiter.mode NOT IN ('ShareUpdateExclusiveLock', 'ShareLock') END
        FROM chain JOIN locks ahead ON ahead.pid = chain.pid
        JOIN locks waiter ON waiter.object = ahead.object AND NOT waiter.granted
        WHERE NOT harmed AND CASE WHEN waiter.object = ahead.object AND waiter.pid <> ahead.pid
          THEN chain.pid = ANY (pg_blocking_pids(waiter.pid)) END)
      SELECT array_agg(DISTINCT reader) INTO in_the_way FROM chain WHERE harmed;

      IF in_the_way IS NOT NULL THEN
        -- A backend that is writing to a frozen reader ignores a cancel.
        PERFORM pg_terminate_backend(pid) FROM unnest(in_the_way) pid;
        -- An index build waits for one snapshot after another, and a scan has many.
        hurry_until := clock_timestamp() + interval '200ms';
      END IF;
    END IF;

    -- Committing lets go of the snapshot, which vacuum and index builds would wait for.
    COMMIT;
    PERFORM pg_sleep(CASE WHEN clock_timestamp() < hurry_until THEN 0.002 ELSE 0.1 END);
    COMMIT;
  END LOOP;
END $$
