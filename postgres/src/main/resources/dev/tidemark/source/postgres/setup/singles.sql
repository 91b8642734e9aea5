-- A stream can leave a table out only by naming no publication that had it at the time. So beside its
-- place in the main publication or a spare, each table has a publication that holds it alone: a single.
-- A relay names singles only to read a transaction again, without the tables whose rows cannot be sent.
--
-- A single is named for its table and for the transaction that made it. It is "late" if the table was
-- published before that. It gets no other table, and is dropped only once no relay can name it again.

-- Given several names, version 14 can leave a partition's changes out; see spares.sql.
CREATE OR REPLACE FUNCTION @name@.may_have_single(is_partition boolean) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT NOT is_partition OR current_setting('server_version_num')::int >= 150000 $$;

-- One is "intact" if it has carried all of its table's changes since it was made. That is so while nothing
-- has touched it, and stays so when the table is dropped. Other users can make publications of any name.
CREATE OR REPLACE FUNCTION @name@.singles()
RETURNS TABLE (publication name, relation oid, made bigint, late boolean, intact boolean, members oid[])
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
  WITH ours AS MATERIALIZED (
    SELECT p.oid, p.xmin, pubname, pubinsert AND pubupdate AND pubdelete AND pubtruncate AS whole,
      split_part(pubname, '$', 3)::oid AS relation, split_part(pubname, '$', 4)::bigint AS made
    FROM pg_publication p JOIN pg_roles r ON r.oid = pubowner
    WHERE pubname ^@ '@singles@' AND pubname ~ '^([^$]+[$]){2}[0-9]+[$][0-9]+([$]late)?$'
      AND (rolsuper OR rolname = current_user))
  SELECT pubname, relation, made, pubname LIKE '%late',
    whole AND made < pg_snapshot_xmax(pg_current_snapshot())::text::bigint AND (
      c.oid IS NULL AND members IS NULL
      OR members = ARRAY[c.oid] AND joined = ARRAY[ours.xmin] AND @name@.may_have_single(relispartition)) IS TRUE,
    coalesce(members, '{}')
  FROM ours LEFT JOIN pg_class c ON c.oid = relation
  LEFT JOIN (SELECT prpubid, array_agg(prrelid) AS members, array_agg(xmin) AS joined
             FROM pg_publication_rel GROUP BY prpubid) held ON prpubid = ours.oid $$;

-- The singles that have the table. A restored dump can bring a second.
CREATE OR REPLACE FUNCTION @name@.singles_of(relation oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT holder FROM (SELECT (SELECT pubname FROM pg_publication WHERE oid = prpubid) AS holder
                                   FROM pg_publication_rel WHERE prrelid = relation) holders
               WHERE holder ^@ '@singles@');
END $$;

-- The caller has locked the table. This locks no publication, so it waits for no other transaction.
-- A table is captured all the same if it fails, as when the administrator lacks CREATE on the database.
CREATE OR REPLACE FUNCTION @name@.add_single(relation regclass, late boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '5s' SET client_min_messages = error SET enable_seqscan = off SET jit = off AS $$
DECLARE
  single CONSTANT name :=
    concat('@singles@', relation::oid, '$', pg_current_xact_id(), CASE WHEN late THEN '$late' END);
  statement CONSTANT text :=
    format('CREATE PUBLICATION %I FOR TABLE ONLY %s WITH (%s)', single, relation, @name@.publication_options());
BEGIN
  IF NOT @name@.may_have_single(EXISTS (SELECT FROM pg_partition_ancestors(relation) WHERE relid <> relation))
     OR EXISTS (SELECT FROM pg_publication WHERE pubname = single) THEN
    RETURN;
  ELSIF @name@.in_bulk() THEN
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
    SELECT DISTINCT prrelid, @name@.may_have_single(relispartition) FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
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

-- The caller has waited for the slot to pass the time at which it was empty.
CREATE OR REPLACE FUNCTION @name@.drop_single(single text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
BEGIN
  PERFORM @name@.run(format('DROP PUBLICATION %I', single)) WHERE single ^@ '@singles@';
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;
