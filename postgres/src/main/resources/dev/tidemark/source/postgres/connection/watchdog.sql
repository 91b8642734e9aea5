-- Tidemark's watchdog. It ends Tidemark's own reads when the application waits for them, and stops
-- by itself once the pipeline's other connections have closed. It calls functions and reads no
-- view or catalog, so that it never queues for a lock itself. The wall clock may be set back, so a
-- time that lies ahead counts as long past.
DO $$
DECLARE
  others int;
  outranked bool;
  readers int[];
  in_the_way int[];
  sending text[];
  were_sending text[];
  stuck int[];
  ended_at timestamptz;
  standby bool;
  replayed pg_lsn;
  replayed_at timestamptz;
  replay_due bool;
BEGIN
  PERFORM set_config('application_name', '@watchdog@', false);
  LOOP
    -- With track_activities off, any connection may be in a transaction.
    SELECT count(*) FILTER (WHERE application_name <> '@watchdog@'),
      bool_or(application_name = '@watchdog@' AND pid < pg_backend_pid()),
      array_agg(pid) FILTER (WHERE application_name <> '@watchdog@'
        AND (xact_start NOT BETWEEN clock_timestamp() - interval '50ms' AND clock_timestamp()
             OR state = 'disabled'))
    INTO others, outranked, readers
    FROM pg_stat_get_activity(NULL) WHERE @ours@ AND backend_type = 'client backend';

    IF others = 0 OR outranked THEN
      -- A reader connects and then looks for this name. This drops the name and then looks for
      -- readers, so at least one of the two sees the other.
      PERFORM set_config('application_name', '@name@ leaving', false), pg_stat_clear_snapshot();
      EXIT WHEN (SELECT bool_and(application_name IN ('@watchdog@', '@name@ leaving'))
          OR bool_or(application_name = '@watchdog@' AND pid < pg_backend_pid())
        FROM pg_stat_get_activity(NULL) WHERE @ours@ AND backend_type = 'client backend');
      PERFORM set_config('application_name', '@watchdog@', false);
    END IF;

    standby := pg_is_in_recovery();
    in_the_way := NULL;
    IF standby THEN
      -- The primary's commits may be waiting for replay. What replay waits for is hidden from this
      -- role unless it is a lock, so any other stall is put down to the reads.
      IF replayed IS DISTINCT FROM pg_last_wal_replay_lsn() OR pg_is_wal_replay_paused() THEN
        replayed := pg_last_wal_replay_lsn();
        replay_due := false;
      END IF;
      IF NOT replay_due THEN
        -- Log that ends with a page may end inside a record, and then replay is only idle.
        replay_due := coalesce(pg_last_wal_receive_lsn() > replayed
          AND (pg_last_wal_receive_lsn() - '0/0') % 8192 <> 0, false);
        replayed_at := clock_timestamp();
      ELSIF readers IS NOT NULL THEN
        -- Only replay takes this lock on a standby, and pg_blocking_pids does not know its waits.
        WITH locks AS MATERIALIZED (SELECT * FROM pg_lock_status() WHERE locktype = 'relation'),
        wanted AS (SELECT database, relation FROM locks
                   WHERE mode = 'AccessExclusiveLock' AND NOT granted)
        SELECT CASE
          WHEN EXISTS (TABLE wanted) THEN (SELECT array_agg(pid) FROM locks
            JOIN wanted USING (database, relation) WHERE granted AND pid = ANY (readers))
          WHEN clock_timestamp() NOT BETWEEN replayed_at AND replayed_at + interval '350ms'
          THEN readers END
        INTO in_the_way;
      END IF;
    ELSIF readers IS NOT NULL THEN
      -- A reader whose client takes no rows keeps a page pinned, and a vacuum may wait for that page.
      were_sending := sending;
      SELECT array_agg(place), array_agg(pid) FILTER (WHERE place = ANY (were_sending))
      INTO sending, stuck
      FROM pg_stat_get_activity(NULL) LEFT JOIN pg_stat_get_progress_info('COPY') USING (pid),
        concat(pid, ' ', query_start, ' ', param1) place
      WHERE pid = ANY (readers) AND wait_event = 'ClientWrite';

      -- Walks from each reader to whoever waits for it, and on to whoever waits for them.
      -- pg_blocking_pids stops the lock manager for a moment, so it is asked only about a waiter
      -- who wants the same object.
      --
      -- Vacuums and migrations may wait, as long as nobody else is behind them. But one that wants
      -- the reader's own table for itself has already shut that table to all. An index build waits
      -- for every snapshot, and may have a lock_timeout, so it is made to wait only for short reads.
      WITH RECURSIVE locks AS MATERIALIZED (
        SELECT pid, granted, locktype, mode, waitstart, (locktype, database, relation, page, tuple, virtualxid,
          transactionid, classid, objid, objsubid)::text AS object
        FROM pg_lock_status()),
      chain (reader, pid, harmed) AS (
        SELECT pid, pid, false FROM unnest(readers) pid
        UNION
        -- A wait for a pin is hidden from this role, so any vacuum of the table is taken to be in one.
        SELECT reader.pid, vacuum.pid, false FROM locks reader JOIN locks vacuum USING (object)
        WHERE reader.pid = ANY (stuck) AND vacuum.granted
          AND vacuum.mode = 'ShareUpdateExclusiveLock'
        UNION
        SELECT reader, waiter.pid, CASE
            WHEN waiter.pid = ANY (readers) THEN false
            WHEN waiter.locktype = 'virtualxid' THEN chain.pid = reader
              AND (waiter.waitstart BETWEEN clock_timestamp() - interval '500ms' AND clock_timestamp()) IS FALSE
            WHEN waiter.locktype <> 'relation' THEN true
            WHEN waiter.mode = 'AccessExclusiveLock' THEN chain.pid = reader
            ELSE waiter.mode NOT IN ('ShareUpdateExclusiveLock', 'ShareLock') END
        FROM chain JOIN locks ahead ON ahead.pid = chain.pid
        JOIN locks waiter ON waiter.object = ahead.object AND NOT waiter.granted
        WHERE NOT harmed AND CASE WHEN waiter.object = ahead.object AND waiter.pid <> ahead.pid
          THEN chain.pid = ANY (pg_blocking_pids(waiter.pid)) END)
      SELECT array_agg(DISTINCT reader) INTO in_the_way FROM chain WHERE harmed;
    END IF;

    IF in_the_way IS NOT NULL THEN
      -- A backend that is writing to a frozen reader ignores a cancel.
      PERFORM pg_terminate_backend(pid) FROM unnest(in_the_way) pid;
      -- An index build waits for one snapshot after another, and a scan has many.
      ended_at := clock_timestamp();
    END IF;

    -- Even a sleep holds a snapshot, which index builds and a standby's replay wait for.
    FOR nap IN 1..CASE WHEN standby THEN 20 ELSE 1 END LOOP
      COMMIT;
      PERFORM pg_sleep(CASE WHEN clock_timestamp() BETWEEN ended_at AND ended_at + interval '200ms' THEN 0.002
                            WHEN standby THEN 0.004 ELSE 0.1 END);
    END LOOP;
    COMMIT;
  END LOOP;
END $$
