-- A stream can leave a table out only by naming no publication that had it at the time. So beside its
-- place in the main publication or a spare, each table has a publication that holds it alone: a single.
-- A relay names singles only to read a transaction again, without the tables whose rows cannot be sent.
--
-- A single is named for its table and for the transaction that made it. It is "late" if the table was
-- published before that. It gets no other table, and is dropped only once no relay can name it again.

-- Where a relay cannot afford to go by many singles, their tables share a publication too: a group. A table joins and
-- leaves it with its single, so reading by the group gives the same rows. See SendableTables.java.

-- Given several names, version 14 can leave a partition's changes out; see spares.sql. So a relay must count them
-- by one name at a time. Such a single's name ends in "alone".
CREATE OR REPLACE FUNCTION @name@.is_read_alone(is_partition boolean) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT is_partition AND current_setting('server_version_num')::int < 150000 $$;

-- That version locks no publication, so all migrations can share its groups.
DO $$
DECLARE
  shared name;
BEGIN
  FOR shared IN SELECT '@singles@group$' || n FROM generate_series(0, 63) n WHERE @name@.is_read_alone(true)
                EXCEPT SELECT pubname FROM pg_publication LOOP
    -- A warning about wal_level would be the same for each.
    SET LOCAL client_min_messages = error;
    EXECUTE format('CREATE PUBLICATION %I WITH (%s)', shared, @name@.publication_options());
  END LOOP;
  SET LOCAL client_min_messages = warning;
END $$;

-- The statement by which a table joins a group as it gets this single; null if it needs none. From version 18 on,
-- a stream may name the singles of a migration that it has yet to reach, but warns of each at each new table.
-- So a migration makes a group for every 64 tables after its first 64. Any user can write the notes.
CREATE OR REPLACE FUNCTION @name@.joining_a_group(relation regclass, single name) RETURNS text
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  made CONSTANT int := coalesce(substring(current_setting('@name@.singles', true) FROM '^[0-9]{1,9}$')::int, 0);
  wanted name := CASE WHEN single LIKE '%alone' THEN '@singles@group$' || relation::oid::bigint % 64 END;
BEGIN
  IF current_setting('server_version_num')::int >= 180000 AND single NOT LIKE '%late' THEN
    PERFORM set_config('@name@.singles', (made + 1)::text, true);
    IF made > 0 AND made % 64 = 0 THEN
      RETURN format('CREATE PUBLICATION %I FOR TABLE ONLY %s WITH (%s)',
                    set_config('@name@.group', single || '$group', true), relation, @name@.publication_options());
    END IF;
    wanted := substring(current_setting('@name@.group', true) FROM '^.*[$]' || pg_current_xact_id() || '[$]group$');
  END IF;
  RETURN (SELECT format('ALTER PUBLICATION %I ADD TABLE ONLY %s', pubname, relation) FROM pg_publication
          WHERE pubname = wanted AND pubname ^@ '@singles@' AND pg_has_role(pubowner, 'USAGE'));
END $$;

-- One is "intact" if it has carried all of its table's changes since it was made. That is so while nothing
-- has touched it, and stays so when the table is dropped. Other users can make publications of any name.
CREATE OR REPLACE FUNCTION @name@.singles()
RETURNS TABLE (publication name, relation oid, made bigint, late boolean, intact boolean, members oid[])
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  WITH ours AS MATERIALIZED (
    SELECT p.oid, p.xmin, pubname, pubinsert AND pubupdate AND pubdelete AND pubtruncate AS whole,
      split_part(pubname, '$', 3)::oid AS relation, split_part(pubname, '$', 4)::bigint AS made
    FROM pg_publication p JOIN pg_roles r ON r.oid = pubowner
    WHERE pubname ^@ '@singles@' AND pubname ~ '^([^$]+[$]){2}[0-9]+[$][0-9]+([$]late)?([$]alone)?$'
      AND (rolsuper OR rolname = current_user))
  SELECT pubname, relation, made, pubname LIKE '%late%',
    whole AND made < pg_snapshot_xmax(pg_current_snapshot())::text::bigint AND (
      c.oid IS NULL AND members IS NULL
      OR members = ARRAY[c.oid] AND joined = ARRAY[ours.xmin] 
        AND (pubname LIKE '%alone' OR NOT @name@.is_read_alone(relispartition))) IS TRUE,
    coalesce(members, '{}')
  FROM ours LEFT JOIN pg_class c ON c.oid = relation
  LEFT JOIN (SELECT prpubid, array_agg(prrelid) AS members, array_agg(xmin) AS joined
             FROM pg_publication_rel GROUP BY prpubid) held ON prpubid = ours.oid $$;

-- Whether a stream from the slot can name a publication that transaction "made" created. Before 18,
-- decoding fails at a change from before that. So the slot must need no older catalog.
CREATE OR REPLACE FUNCTION @name@.precedes_slot(made xid8) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- age() is good for 2^31 transactions, and a restored dump brings another cluster's id.
  RETURN NOT EXISTS (
    SELECT FROM pg_replication_slots WHERE slot_name = '@name@' AND age(made::xid) <= age(catalog_xmin)
      AND pg_snapshot_xmax(pg_current_snapshot())::text::bigint - made::text::bigint BETWEEN 0 AND 2147483647);
END $$;

-- The group of each single whose table has been in one for as long as in that, if nothing has touched the group since,
-- or only before all that the slot can decode.
CREATE OR REPLACE FUNCTION @name@.groups_of_singles() RETURNS TABLE (publication name, shared name)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  SELECT s.pubname, g.pubname
  FROM pg_publication g JOIN pg_roles o ON o.oid = g.pubowner JOIN pg_publication_rel r ON r.prpubid = g.oid
  JOIN pg_publication s ON s.xmin = r.xmin AND split_part(s.pubname, '$', 3) = r.prrelid::text
  LEFT JOIN pg_publication founder ON founder.pubname || '$group' = g.pubname,
  greatest(pg_snapshot_xmax(pg_current_snapshot())::text::bigint + @name@.ahead(g.xmin), 2) touched
  WHERE g.pubname ^@ '@singles@' AND g.pubname LIKE '%$group%' AND (rolsuper OR rolname = current_user)
    AND g.pubinsert AND g.pubupdate AND g.pubdelete AND g.pubtruncate AND s.pubname NOT LIKE '%$group%'
    AND coalesce(g.xmin = founder.xmin,
      @name@.precedes_slot(touched::text::xid8) OR touched <= substring(s.pubname FROM '^(?:[^$]+[$]){3}([0-9]{1,18})')::bigint) $$;

-- The singles and groups that have the table. A restored dump can bring a second.
CREATE OR REPLACE FUNCTION @name@.singles_of(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT holder FROM (SELECT (SELECT pubname FROM pg_publication WHERE oid = prpubid) AS holder
                                   FROM pg_publication_rel WHERE prrelid = relation) holders
               WHERE holder ^@ '@singles@');
END $$;

-- The caller has locked the table. This locks no other's publication, so it waits for no other transaction.
-- A table is captured all the same if it fails, as when the administrator lacks CREATE on the database.
CREATE OR REPLACE FUNCTION @name@.add_single(relation regclass, late boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '5s' SET client_min_messages = error SET enable_seqscan = off SET jit = off AS $$
DECLARE
  single CONSTANT name := concat('@singles@', relation::oid, '$', pg_current_xact_id(), CASE WHEN late THEN '$late' END,
    CASE WHEN @name@.is_read_alone(EXISTS (SELECT FROM pg_partition_ancestors(relation) WHERE relid <> relation))
         THEN '$alone' END);
  statement text :=
    format('CREATE PUBLICATION %I FOR TABLE ONLY %s WITH (%s)', single, relation, @name@.publication_options());
BEGIN
  IF EXISTS (SELECT FROM pg_publication WHERE pubname = single) THEN
    RETURN;
  END IF;
  statement := concat_ws('; ', statement, @name@.joining_a_group(relation, single));
  IF @name@.in_bulk() THEN
    -- No error is caught there, so it goes by how the transaction's last attempt went.
    PERFORM @name@.run(statement) WHERE current_setting('@name@.single', true) = 'made';
    RETURN;
  END IF;
  BEGIN
    PERFORM @name@.run(statement), set_config('@name@.single', 'made', true);
  EXCEPTION WHEN OTHERS THEN
    PERFORM set_config('@name@.single', '', true);
  END;
END $$;

-- For tables that someone has taken out of the main publication or a spare by hand.
CREATE OR REPLACE FUNCTION @name@.leave_singles(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  PERFORM @name@.drop_from(single, ARRAY[relation::regclass])
  FROM unnest(ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (relations))) relation,
    unnest(@name@.singles_of(relation)) single
  WHERE @name@.published(relation) IS NULL;
END $$;

-- Has the singles of these tables publish generated columns; see upgrade.sql.
CREATE OR REPLACE FUNCTION @name@.mend_singles(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
DECLARE
  generated CONSTANT oid[] := @name@.family(ARRAY(
    SELECT DISTINCT attrelid FROM pg_attribute WHERE attrelid = ANY (relations) AND attgenerated = 's'));
BEGIN
  PERFORM @name@.run(format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', single))
  FROM unnest(ARRAY(
    SELECT (SELECT pubname FROM pg_publication p
            WHERE oid = prpubid AND pubname ^@ '@singles@' AND to_jsonb(p) ->> 'pubgencols' <> 's')
    FROM pg_publication_rel WHERE prrelid = ANY (generated))) single
  WHERE single IS NOT NULL;
END $$;

-- The tables that are published and have no intact single, as after an upgrade or a restore, and those
-- that are in a single which is not intact or should not have them.
CREATE OR REPLACE FUNCTION @name@.tables_to_refit() RETURNS SETOF oid
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  SELECT id FROM (
    SELECT DISTINCT prrelid, true FROM pg_publication_rel
    WHERE prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])) published (id, wanted)
  FULL JOIN (SELECT id, bool_and(intact) FROM @name@.singles(), unnest(members) id GROUP BY id) held (id, intact) USING (id)
  WHERE CASE WHEN wanted THEN NOT coalesce(intact, NOT has_database_privilege(current_database(), 'CREATE'))
             ELSE intact IS NOT NULL END $$;

-- Takes the table out of its singles, and gives it a new one if it is published. The lock blocks no writer.
-- If that is not to be had, or the administrator may not alter the table, a node tries again later.
CREATE OR REPLACE FUNCTION @name@.refit_single(relation oid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
BEGIN
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT', relation::regclass);
  PERFORM @name@.drop_from(single, ARRAY[relation::regclass]) FROM unnest(@name@.singles_of(relation)) single;
  PERFORM @name@.add_single(relation, true) WHERE @name@.published(relation) IS NOT NULL;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

-- The singles and the migrations' groups that have no table.
CREATE OR REPLACE FUNCTION @name@.empty_singles() RETURNS SETOF name
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  SELECT publication FROM @name@.singles() WHERE members = '{}'
  UNION ALL
  SELECT pubname FROM pg_publication p WHERE pubname ^@ '@singles@' AND pubname LIKE '%$group'
    AND pg_has_role(pubowner, 'USAGE') AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid) $$;

-- The caller has waited for the slot to pass the time at which it was empty.
CREATE OR REPLACE FUNCTION @name@.drop_single(single text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
BEGIN
  PERFORM @name@.run(format('DROP PUBLICATION %I', single)) WHERE single ^@ '@singles@';
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;
