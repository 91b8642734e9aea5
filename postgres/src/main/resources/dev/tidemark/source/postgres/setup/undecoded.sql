-- What a relay must know to pass over a commit that cannot be decoded. See UndecodedCommits.java.

-- Where a trigger last saw the role lack a right on a published table. Its message may be in such a commit.
CREATE SEQUENCE IF NOT EXISTS @name@.lacked_right MINVALUE 0;

CREATE OR REPLACE FUNCTION @name@.note_lacking_right() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A read-only transaction has noted it before, if it has taken the right.
  PERFORM setval(to_regclass('@name@.lacked_right'), (pg_current_wal_insert_lsn() - '0/0')::bigint)
  WHERE NOT current_setting('transaction_read_only')::boolean;
END $$;

-- The triggers of an earlier release did not note it.
SELECT @name@.note_lacking_right()
WHERE to_regproc('@name@.on_ddl') IS NOT NULL AND to_regproc('@name@.may_have_lost_right') IS NULL;

-- In any transaction that the slot has yet to give. A position beyond the log's end has come with a dump.
CREATE OR REPLACE FUNCTION @name@.may_have_lost_right() RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT last_value BETWEEN restart_lsn - '0/0' AND pg_current_wal_insert_lsn() - '0/0'
  FROM @name@.lacked_right, pg_replication_slots WHERE slot_name = '@name@' $$;

-- The end of the last record that this WAL sender got through. Null unless the administrator may see statistics.
CREATE OR REPLACE FUNCTION @name@.decoded_until(sender int) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT (sent_lsn - '0/0')::bigint FROM pg_stat_replication WHERE pid = sender $$;
