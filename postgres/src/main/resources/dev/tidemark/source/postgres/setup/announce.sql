-- Always empty. Being unlogged, it is in no publication.
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch () WITH (vacuum_truncate = false);

-- The id of the running subtransaction. No function gives it, and pg_locks costs as much as the
-- transaction has locks, but a new row bears it. Nobody else sees that row, so nobody waits for it.
CREATE OR REPLACE FUNCTION @name@.subtransaction() RETURNS bigint
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  place tid;
  id xid;
BEGIN
  INSERT INTO @name@.tidemark_scratch DEFAULT VALUES RETURNING ctid, xmin INTO place, id;
  DELETE FROM @name@.tidemark_scratch WHERE ctid = place;
  RETURN id::text::bigint;
END $$;

-- Sorts tables into groups that describe() would tell apart only by their ids and names. Describing
-- takes twenty times as long as this, and thousands of partitions make only a few groups.
-- A trait is one catalog row, such as a column, with the tables that have it. Whatever describe()
-- reads about a table must be part of one.
CREATE OR REPLACE FUNCTION @name@.alike(relations oid[]) RETURNS SETOF oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_sort = off AS $$
BEGIN
  IF cardinality(relations) <= 1 THEN
    RETURN QUERY SELECT relations WHERE relations <> '{}';
    RETURN;
  END IF;
  RETURN QUERY WITH existing (tables) AS (
    SELECT array_agg(oid) FROM pg_class WHERE oid = ANY (relations)
    GROUP BY relnamespace, relkind, relpersistence, relreplident),
  present AS MATERIALIZED (SELECT ARRAY(SELECT unnest(tables) FROM existing) AS ids),
  columns (tables, place, generated) AS (
    SELECT array_agg(attrelid), attnum, attgenerated <> '' FROM pg_attribute
    WHERE attrelid = ANY ((SELECT ids FROM present)::oid[]) AND attnum > 0 AND NOT attisdropped
    GROUP BY attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated,
      atthasmissing, age(xmin) <= 0),
  traits (tables) AS (
    SELECT tables FROM existing
    UNION ALL
    SELECT tables FROM columns
    UNION ALL
    SELECT expression.* FROM columns, LATERAL (
      SELECT array_agg(adrelid) FROM pg_attrdef WHERE adrelid = ANY (tables) AND adnum = place
      GROUP BY adbin::text) expression
    WHERE generated
    UNION ALL
    SELECT array_agg(indrelid) FROM (
      SELECT DISTINCT indrelid, indisprimary, indimmediate, indnkeyatts, indkey::int2[],
        indclass, indoption::int2[], indcollation FROM pg_index
      WHERE indrelid = ANY ((SELECT ids FROM present)::oid[]) AND indisvalid AND indpred IS NULL) i
    GROUP BY indisprimary, indimmediate, indnkeyatts, indkey, indclass, indoption, indcollation
    UNION ALL
    SELECT array_agg(conrelid) FROM pg_constraint
    WHERE conrelid = ANY ((SELECT ids FROM present)::oid[]) AND contype = 'n' AND NOT convalidated
    GROUP BY conkey
    UNION ALL
    -- A filter makes the row longer. Version 14 has no such columns to name.
    SELECT array_agg(prrelid) FROM pg_publication_rel r
    WHERE prrelid = ANY ((SELECT ids FROM present)::oid[])
      AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[])
    GROUP BY pg_column_size(r))
  SELECT array_agg(relation) FROM (
    SELECT relation, array_agg(trait) AS traits, row_number() OVER () AS place FROM (
      SELECT unnest(relations), 0
      UNION ALL
      SELECT unnest(tables), row_number() OVER () FROM traits
      WHERE cardinality(tables) < cardinality(relations)) having_it (relation, trait)
    GROUP BY relation) signatures
  -- A message has a limit on its size.
  GROUP BY traits, place / 20000;
END $$;

-- Logs the new definition of a group of alike tables. pgoutput streams a message under its top
-- transaction's id, so the message names its own subtransaction, which may yet be rolled back.
CREATE OR REPLACE FUNCTION @name@.announce_alike(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
BEGIN
  PERFORM @name@.emit('D', convert_to(json_build_object(
    'subtransaction', @name@.subtransaction(), 'cause', cause,
    'definition', CASE WHEN cause <> 'UNKNOWN' THEN @name@.describe(relations[1]) END,
    'relations', relations::bigint[],
    'parents', CASE WHEN cause IN ('CREATED', 'ATTACHED') THEN ARRAY(
      SELECT json_build_object('schema', nspname, 'table', relname)
      FROM pg_partition_ancestors(relations[1]) WITH ORDINALITY above
      JOIN pg_class c ON c.oid = relid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE ordinality > 1 ORDER BY ordinality) END,
    'names', (SELECT json_object_agg(oid, relname) FROM pg_class
              WHERE cause <> 'UNKNOWN' AND oid = ANY (relations)))::text, 'UTF8'));
  -- Decoding orders a message by where its record ends, and a row by where its record begins. So
  -- the next row would tie with this message, and across subtransactions it could be sent first.
  PERFORM pg_logical_emit_message(true, '@name@', ''::text);
END $$;

CREATE OR REPLACE FUNCTION @name@.announce(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.announce_alike(tables, cause) FROM @name@.alike(relations) tables
  WHERE cardinality(relations) > 0;
END $$;
