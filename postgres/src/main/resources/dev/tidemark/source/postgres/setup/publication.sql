-- Whether the log can carry the table's whole rows. On 18, no published table with a virtual
-- generated column can be updated under REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @name@.loggable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'r' AND relpersistence = 'p')
    AND NOT EXISTS (SELECT FROM pg_attribute
                    WHERE attrelid = relation AND attgenerated = 'v' AND NOT attisdropped);
END $$;

-- Whether the log would carry the table's whole rows, and publishing it could break no write.
CREATE OR REPLACE FUNCTION @name@.publishable(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation AND relreplident = 'f')
    AND @name@.loggable(relation);
END $$;

-- True if the table is published whole, false if it has a filter, null if it is not published.
CREATE OR REPLACE FUNCTION @name@.published(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT to_jsonb(r) ->> 'prqual' IS NULL AND to_jsonb(r) ->> 'prattrs' IS NULL
          FROM pg_publication_rel r WHERE r.prrelid = relation
            AND (SELECT pubname FROM pg_publication WHERE oid = r.prpubid) = ANY (@own_publications@)
          LIMIT 1);
END $$;

-- The publications of Tidemark's that have the table, with its single first.
CREATE OR REPLACE FUNCTION @name@.holders(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN @name@.singles_of(relation) || ARRAY(
    SELECT pubname FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
    WHERE prrelid = relation AND pubname = ANY (@own_publications@));
END $$;

CREATE OR REPLACE FUNCTION @name@.unpublish(relation oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder name;
BEGIN
  FOREACH holder IN ARRAY @name@.latest('@name@.holders(%s)', relation::text)::name[] LOOP
    BEGIN
      PERFORM @name@.drop_from(holder, ARRAY[relation::regclass]);
    EXCEPTION WHEN undefined_object THEN
      -- Another's event trigger can give this error too.
      IF holder = ANY (@name@.latest('@name@.holders(%s)', relation::text)::name[]) THEN
        RAISE;
      END IF;
    END;
  END LOOP;
END $$;

-- The caller has locked the tables, and has found them publishable and not published.
CREATE OR REPLACE FUNCTION @name@.add_to_publication(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A copy may have been started just after a table left. It must hear that changes are missing.
  PERFORM @name@.announce(relations, 'DEFINITION');
  PERFORM @name@.run('ALTER PUBLICATION @name@ ADD TABLE ONLY ' || array_to_string(relations::regclass[], ', ONLY '));
  PERFORM @name@.add_single(relation, false) FROM unnest(relations) relation;
END $$;

CREATE OR REPLACE FUNCTION @name@.may_be_read_by_session(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT coalesce(has_any_column_privilege(session_user, relation, 'SELECT'), false) $$;

CREATE OR REPLACE FUNCTION @name@.ready_to_publish(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(relations) id
               WHERE @name@.may_be_read_by_session(id) AND @name@.publishable(id) AND @name@.published(id) IS NULL);
END $$;

-- As an impatient publish() of each table, and returns those that were locked. It first tries one command for
-- all that need nothing else, which costs little more than for one. If that fails, publish() finds the table to blame.
CREATE OR REPLACE FUNCTION @name@.publish_together(relations oid[]) RETURNS SETOF oid
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
DECLARE
  ready oid[];
  qualified text[];
BEGIN
  BEGIN
    ready := @name@.ready_to_publish(relations);
    qualified := ready::regclass[];
    IF cardinality(ready) > 1 THEN
      EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT', array_to_string(qualified, ', ONLY '));
      PERFORM @name@.add_to_publication(ready)
      WHERE ready = ARRAY(SELECT to_regclass(one)::oid FROM unnest(qualified) one) AND ready = @name@.ready_to_publish(ready);
    END IF;
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
  RETURN QUERY SELECT id FROM unnest(relations) id WHERE NOT @name@.publish(id, true, false);
END $$;

-- Puts a table in the publication or takes it out, under a lock that blocks no writer. False if
-- the lock was not to be had. Autovacuum gives way to a patient call after deadlock_timeout, which
-- only a superuser may shorten.
CREATE OR REPLACE FUNCTION @name@.publish(relation oid, wanted boolean, patient boolean)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET lock_timeout = '250ms' AS $$
DECLARE
  qualified text := relation::regclass::text;
BEGIN
  PERFORM set_config('@name@.refusal_' || relation, '', false)
  WHERE current_setting('@name@.refusal_' || relation, true) <> '';
  IF patient THEN
    PERFORM set_config('deadlock_timeout', '50ms', true)
    FROM pg_roles WHERE rolname = current_user AND rolsuper;
    PERFORM set_config('lock_timeout', (least(setting::int, 2000) + 200)::text, true)
    FROM pg_settings WHERE name = 'deadlock_timeout';
  END IF;
  PERFORM @name@.pay_identity(relation, patient) WHERE wanted;
  -- One that has lost its grant stays, so that the log has its rows from the next GRANT on. Its gate keeps them in.
  wanted := wanted AND (@name@.may_be_read_by_session(relation) OR @name@.published(relation) IS TRUE);
  IF @name@.published(relation)
     IS NOT DISTINCT FROM nullif(wanted AND @name@.publishable(relation), false) THEN
    RETURN true;
  END IF;
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE %s',
                 qualified, CASE WHEN patient THEN '' ELSE 'NOWAIT' END);
  IF to_regclass(qualified) IS DISTINCT FROM relation THEN
    RETURN false;
  END IF;
  BEGIN
    IF @name@.published(relation) IS NOT NULL THEN
      PERFORM @name@.unpublish(relation), @name@.note_former_tables(ARRAY[relation]);
    END IF;
    IF wanted AND @name@.publishable(relation) THEN
      PERFORM @name@.add_to_publication(ARRAY[relation]);
    END IF;
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RAISE;
  WHEN OTHERS THEN
    -- Such as that of another's event trigger. The caller fails this table alone with it.
    PERFORM set_config('@name@.refusal_' || relation, SQLERRM, false);
    IF NOT wanted THEN
      RAISE WARNING 'Tidemark could not take % out of its publication (%)', qualified, SQLERRM;
    END IF;
  END;
  RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_table OR invalid_schema_name
            OR syntax_error THEN
  RETURN false;
WHEN insufficient_privilege THEN
  -- The table has an owner for whom this function's owner cannot act. Waiting would not help.
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION @name@.publication_options() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT 'publish = ''insert, update, delete, truncate''' || CASE
    WHEN current_setting('server_version_num')::int >= 180000
    THEN ', publish_generated_columns = stored' ELSE '' END $$;

DO $$
DECLARE
  options CONSTANT text := @name@.publication_options();
  out_of_order CONSTANT boolean := current_setting('@name@.guarded') <> 'yes' AND @name@.guard() IS NULL;
  publication name;
BEGIN
  FOREACH publication IN ARRAY @own_publications@ LOOP
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = publication) THEN
      EXECUTE format('CREATE PUBLICATION %I WITH (%s)', publication, options);
      -- For spares_readable(). A slot that is made later never decodes the log from before now.
      IF publication = '@name@$1'
         AND EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '@name@') THEN
        EXECUTE format('COMMENT ON PUBLICATION %I IS %L', publication, pg_current_xact_id());
      END IF;
    ELSIF out_of_order THEN
      EXECUTE format('ALTER PUBLICATION %I SET (%s)', publication, options);
    END IF;
    -- A warning about wal_level would be the same for each.
    SET LOCAL client_min_messages = error;
  END LOOP;
  SET LOCAL client_min_messages = warning;
END $$;
