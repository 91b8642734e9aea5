-- Stamps, by which a standby shows how far it has followed which primary. Sequences suit this: they
-- are replicated, take no row lock, leave no dead rows, and are in no publication of tables.
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_boot;
CREATE SEQUENCE IF NOT EXISTS @name@.stamp_pos;

-- A standby's pg_current_snapshot() lists no running transactions. This works them out, and gives
-- the snapshot in the same form with them, or null if it cannot be sure.
--
-- Two settings carry what is known from call to call: every transaction below @name@.asked_below
-- has ended, except those in @name@.unended. The others are asked about now, which is after the
-- snapshot was taken. One that is in progress now was in progress then, and one that aborted left no
-- rows. But one that has committed may have done so on either side of the snapshot, unless it is
-- the very one that set the snapshot's upper end.
CREATE OR REPLACE FUNCTION @name@.probe() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  taken pg_snapshot := pg_current_snapshot();
  low bigint := pg_snapshot_xmin(taken)::text;
  top bigint := pg_snapshot_xmax(taken)::text;
  asked_below bigint := current_setting('@name@.asked_below');
  unended bigint[] := current_setting('@name@.unended');
  running bigint[] := '{}';
  sure boolean := true;
  id bigint;
  status text;
BEGIN
  IF top < asked_below OR NOT pg_is_in_recovery() THEN
    RETURN NULL;
  END IF;
  WHILE asked_below < top LOOP
    unended := unended || asked_below;
    asked_below := asked_below + 1;
  END LOOP;
  FOREACH id IN ARRAY unended LOOP
    CONTINUE WHEN id < low;
    status := pg_xact_status(id::text::xid8);
    IF status = 'in progress' THEN
      running := running || id;
    ELSIF id <> top - 1 AND status IS DISTINCT FROM 'aborted' THEN
      sure := false;
    END IF;
  END LOOP;
  status := set_config('@name@.asked_below', top::text, false);
  status := set_config('@name@.unended', running::text, false);
  RETURN CASE WHEN sure THEN low || ':' || top || ':' || array_to_string(running, ',') END;
END $$;
