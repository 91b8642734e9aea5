-- From PostgreSQL 15 on, a transaction that adds a table to a publication keeps that publication
-- locked until it ends. A new table must be added by the transaction that makes it, which must
-- not wait for another. So there are spare publications, named with "$" and a number, and the relay
-- reads them all. Nodes add to the main one, which a long migration therefore leaves free.

-- Whether the relay can name the spares. Those that were added beside an existing slot are left empty
-- until they precede it. Once one has a table, that must have been so.
--
-- Version 14 takes no such lock, and must not be given several names: if another transaction changes
-- a publication while it goes through them for a partition, it leaves that partition's changes out.
CREATE OR REPLACE FUNCTION @name@.spares_readable() RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF current_setting('server_version_num')::int < 150000 THEN
    RETURN false;
  END IF;
  RETURN @name@.precedes_slot((SELECT obj_description(oid, 'pg_publication')::xid8 FROM pg_publication
                               WHERE pubname = '@name@$1'))
    OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
               WHERE pubname = ANY (@own_publications@) AND pubname <> '@name@');
END $$;

-- Publishes a table in the first spare that is free, or else in the main publication. Writers may be
-- queued behind this transaction, so it waits only briefly. If all are busy, slip_in() or add_spare()
-- may do it. A transaction with many tables keeps to the one that it holds, by a note that any user can write.
CREATE OR REPLACE FUNCTION @name@.publish_new(relation regclass, again boolean) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  held CONSTANT text := current_setting('@name@.spare', true);
  usable text[] := CASE WHEN @name@.spares_readable() THEN @own_publications@ ELSE '{@name@}' END;
  given_up CONSTANT text := CASE WHEN again THEN 'still none' ELSE 'none' END;
  publication text;
BEGIN
  IF held = ANY (usable) THEN
    -- No transaction can be in its way, but it takes turns with others to extend the catalog's files.
    SET LOCAL lock_timeout = '5s';
    PERFORM @name@.add_to(held, relation);
    RETURN true;
  ELSIF held = given_up THEN
    usable := '{}';
  END IF;
  -- A relay passes rows that cannot be sent by the last spare, so that stays empty if it can.
  FOR publication IN SELECT one FROM unnest(usable) one ORDER BY one = '@name@', one = '@name@$@spares@', random() LOOP
    BEGIN
      PERFORM set_config('lock_timeout', '200ms', true) WHERE publication = '@name@';
      PERFORM @name@.add_to(publication, relation);
      RETURN true;
    EXCEPTION WHEN lock_not_available THEN
      NULL;
    END;
  END LOOP;
  -- The transaction's other tables need not wait in turn.
  PERFORM set_config('@name@.spare', given_up, true);
  RETURN CASE WHEN @name@.slip_in(relation) THEN true ELSE @name@.add_spare(relation) END;
END $$;

-- The reserve has a publication for each transaction that the server can have open. They publish nothing,
-- and no stream names them, so they cost nothing until one becomes a spare. Other users can make
-- publications of any name, so the owner counts too. A comment has the transaction that made each.
CREATE OR REPLACE FUNCTION @name@.reserve() RETURNS TABLE (publication name, made xid8) LANGUAGE sql STABLE AS $$
  SELECT pubname, substring(obj_description(p.oid, 'pg_publication') FROM '^[0-9]{1,18}$')::xid8
  FROM pg_publication p JOIN pg_roles r ON r.oid = pubowner
  WHERE pubname > '@name@$x' AND pubname < '@name@$y' AND NOT (pubinsert OR puballtables)
    AND (rolsuper OR rolname = current_user) AND pubname <> ALL (@own_publications@) $$;

-- Nobody can foresee it.
CREATE OR REPLACE FUNCTION @name@.spare_name() RETURNS text LANGUAGE sql AS $$
  SELECT '@name@$x' || right(gen_random_uuid()::text, 12) $$;

-- A node calls this whenever it connects, as it must after a change of these settings.
CREATE OR REPLACE FUNCTION @name@.fill_reserve() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms'
SET client_min_messages = error AS $$
DECLARE
  publication text;
BEGIN
  IF current_setting('server_version_num')::int < 150000 OR NOT pg_try_advisory_xact_lock(hashtext('@name@')) THEN
    RETURN;
  END IF;
  FOR publication IN SELECT @name@.spare_name() FROM generate_series((SELECT count(*) + 1 FROM @name@.reserve()), (
    SELECT sum(current_setting(places)::int)
    FROM unnest('{max_connections, max_prepared_transactions, max_worker_processes, max_wal_senders}'::text[]) places))
  LOOP
    PERFORM @name@.run(format('CREATE PUBLICATION %I WITH (publish = %L)', publication, ''));
    -- A slot that is made later never decodes the log from before now.
    PERFORM @name@.run(format('COMMENT ON PUBLICATION %I IS %L', publication, pg_current_xact_id()))
    FROM pg_replication_slots WHERE slot_name = '@name@';
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  -- The administrator may lack CREATE on the database by now, or another's event trigger may object.
  NULL;
END $$;

-- Makes a spare of a publication in the reserve, which later transactions use too. A function of the same
-- name in Tidemark's schema marks it. From version 18 on, a stream may name a publication that is
-- younger than its log, so a new one serves if the reserve has none.
CREATE OR REPLACE FUNCTION @name@.add_spare(relation regclass) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  any_age CONSTANT boolean := current_setting('server_version_num')::int >= 180000;
  command text;
  spare text;
BEGIN
  IF NOT @name@.spares_readable() THEN
    RETURN false;
  END IF;
  FOR command, spare IN SELECT * FROM (
    SELECT 'ALTER PUBLICATION %1$I SET', unnest(@name@.latest(
      'ARRAY(SELECT publication FROM @name@.reserve() WHERE %L OR @name@.precedes_slot(made))', any_age::text)::text[])
    UNION ALL
    SELECT 'CREATE PUBLICATION %1$I WITH', @name@.spare_name() WHERE any_age) ways ORDER BY 1, random()
  LOOP
    BEGIN
      PERFORM @name@.run(format(command || $sql$ (%2$s); SET LOCAL lock_timeout = '500ms';$sql$,
        spare, @name@.publication_options()) || @name@.empty_function('CREATE', spare));
      PERFORM @name@.add_to(spare, relation);
      RETURN true;
    EXCEPTION WHEN lock_not_available OR duplicate_function OR internal_error THEN
      -- Another transaction has taken this one. The last is "tuple concurrently updated".
      NULL;
    END;
  END LOOP;
  RETURN false;
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger may object.
  RETURN false;
END $$;

-- Writes the rows that ALTER PUBLICATION would, without its lock on the publication, as version 14 does.
-- That lock keeps a publication's tables and schemas from clashing, and this one has no schemas.
-- False unless the administrator is a superuser, and the transaction's snapshot shows the table's present row.
CREATE OR REPLACE FUNCTION @name@.slip_in(relation oid) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  publication CONSTANT oid := @name@.latest($sql$SELECT oid FROM pg_publication WHERE pubname = '@name@'$sql$);
  membership oid;
BEGIN
  -- This has every session, and the decoder, look the table's publications up again.
  UPDATE pg_class SET relreplident = 'f' WHERE oid = relation AND relreplident = 'f';
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  membership := pg_nextoid('pg_publication_rel', 'oid', 'pg_publication_rel_oid_index');
  INSERT INTO pg_publication_rel (oid, prpubid, prrelid) VALUES (membership, publication, relation);
  INSERT INTO pg_depend (classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype)
  SELECT 'pg_publication_rel'::regclass, membership, 0, catalog, id, 0, 'a'
  FROM (VALUES ('pg_publication'::regclass, publication), ('pg_class', relation)) parts (catalog, id);
  RETURN true;
EXCEPTION WHEN insufficient_privilege OR serialization_failure OR lock_not_available THEN
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION @name@.add_to(publication text, relation regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.run(format('ALTER PUBLICATION %I ADD TABLE ONLY %s', publication, relation));
  -- A relay that has not named this spare must begin again.
  PERFORM @name@.emit('S', convert_to(publication, 'UTF8')) WHERE publication <> '@name@';
  PERFORM set_config('@name@.spare', publication, true);
END $$;

SELECT @name@.fill_reserve();
