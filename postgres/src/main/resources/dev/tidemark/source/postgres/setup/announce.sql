-- Sorts tables into groups that describe() would tell apart only by their ids and names. Describing
-- takes twenty times as long as this, and thousands of partitions make only a few groups.
-- A trait is one catalog row, such as a column, with the tables that have it. Whatever describe()
-- reads about a table must be part of one.
CREATE OR REPLACE FUNCTION @name@.alike(relations oid[]) RETURNS SETOF oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_sort = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  IF cardinality(relations) <= 1 THEN
    RETURN QUERY SELECT relations WHERE relations <> '{}';
    RETURN;
  END IF;
  RETURN QUERY WITH existing (tables) AS (
    SELECT array_agg(oid) FROM pg_class WHERE oid = ANY (relations)
    GROUP BY relnamespace, relkind, relpersistence, relreplident,
      CASE WHEN NOT has_schema_privilege(reader, relnamespace, 'USAGE')
           THEN @name@.shut_out(reader, oid, relnamespace) END),
  present AS MATERIALIZED (SELECT ARRAY(SELECT unnest(tables) FROM existing) AS ids),
  columns (tables, place, generated) AS (
    SELECT array_agg(attrelid), attnum, attgenerated <> '' FROM pg_attribute
    WHERE attrelid = ANY ((SELECT ids FROM present)::oid[]) AND attnum > 0 AND NOT attisdropped
    GROUP BY attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated,
      atthasmissing, CASE WHEN atthasmissing AND @name@.mine(xmin) THEN @name@.initial(attrelid, attnum) END,
      @name@.mine(xmin), has_column_privilege(reader, attrelid, attnum, 'SELECT')),
  traits (tables) AS (
    SELECT tables FROM existing
    UNION ALL
    SELECT tables FROM columns
    UNION ALL
    SELECT array_agg(inhrelid) FROM pg_inherits
    WHERE inhrelid = ANY ((SELECT ids FROM present)::oid[]) GROUP BY inhparent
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

-- The high half of the hash that rights() would give the role now. A trigger that goes by the role's rights
-- logs it, as a membership can come and go between two looks of a relay.
CREATE OR REPLACE FUNCTION @name@.memberships() RETURNS int LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN hashtext(concat(@name@.roles_of(reader, NULL), pg_has_role(reader, 'pg_database_owner', 'USAGE'),
    (SELECT rolsuper FROM pg_roles WHERE oid = reader))) WHERE reader IS NOT NULL;
END $$;

-- Those of these tables whose grants another transaction, which is open or prepared, may be changing.
CREATE OR REPLACE FUNCTION @name@.contested(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (relations) AND EXISTS (
      SELECT FROM (SELECT c.xmax UNION ALL SELECT n.xmax UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = c.oid)
        versions (replacer)
      WHERE CASE WHEN replacer <> '0' THEN @name@.running(replacer) END));
END $$;

-- What is logged about a group of alike tables. Null if there is no secret, as then no relay will
-- read this part of the log.
CREATE OR REPLACE FUNCTION @name@.announcement(relations oid[], cause text, older int) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  IF NOT @name@.has_secret() THEN
    RETURN NULL;
  END IF;
  RETURN json_build_object(
    'cause', cause,
    'memberships', @name@.memberships(),
    'definition', CASE WHEN cause <> 'UNKNOWN' THEN @name@.describe_since(relations[1], older) END,
    'unselectable', ARRAY(
      SELECT attnum FROM pg_attribute WHERE attrelid = relations[1] AND attnum > 0 AND NOT attisdropped
        AND NOT has_column_privilege((SELECT @name@.capture_role()), attrelid, attnum, 'SELECT')),
    'relations', relations::bigint[],
    'born', ARRAY(SELECT id::bigint FROM unnest(relations) id
                  WHERE CASE WHEN cause IN ('CREATED', 'ATTACHED', 'RENAMED') THEN @name@.created_here(id) END),
    'contested', CASE WHEN cause = 'GRANTS' THEN @name@.contested(relations)::bigint[] END,
    'attachments', CASE WHEN cause <> 'UNKNOWN' AND cardinality(relations) > 1 THEN @name@.attachments(relations) END,
    'bytes', (SELECT json_object_agg(oid, greatest(100 * pg_stat_get_live_tuples(oid), 8192 * (relpages::bigint
                + coalesce((SELECT t.relpages FROM pg_class t WHERE t.oid = c.reltoastrelid), 0))))
              FROM pg_class c WHERE cause IN ('ATTACHED', 'RENAMED') AND oid = ANY (relations)),
    'names', (SELECT json_object_agg(oid, relname) FROM pg_class
              WHERE cause <> 'UNKNOWN' AND oid = ANY (relations)));
END $$;

-- JSON with the replacement character for whatever UTF-8 lacks, so that only its table is refused.
CREATE OR REPLACE FUNCTION @name@.in_utf8(message text) RETURNS bytea LANGUAGE plpgsql STABLE AS $$
DECLARE
  run text[];
  converted bytea := '';
BEGIN
  IF getdatabaseencoding() = 'UTF8' OR message !~ '[^[:ascii:]]' THEN
    RETURN convert_to(message, 'UTF8');
  END IF;
  FOR run IN SELECT regexp_matches(message, '[[:ascii:]]+|[^[:ascii:]]+', 'g') LOOP
    BEGIN
      converted := converted || convert_to(run[1], 'UTF8');
    EXCEPTION WHEN data_exception THEN
      converted := converted || decode('efbfbd', 'hex');
    END;
  END LOOP;
  RETURN converted;
END $$;

-- Logs the new definition of a group of alike tables, which had "older" columns before the command.
CREATE OR REPLACE FUNCTION @name@.announce_group(relations oid[], cause text, older int DEFAULT 32767)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  message CONSTANT text :=
    @name@.latest('@name@.announcement(%L, %L, %s)', relations::text, cause, older::text);
BEGIN
  IF message IS NOT NULL THEN
    PERFORM @name@.emit('D', @name@.in_utf8(message));
    -- Decoding orders a message by where its record ends, and a row by where its record begins. So
    -- the next row would tie with this message, and across subtransactions it could be sent first.
    PERFORM pg_logical_emit_message(true, '@name@', ''::text);
  END IF;
  IF cause <> 'GRANTS' AND (cause NOT IN ('CREATED', 'ATTACHED', 'RENAMED') OR message::json #>> '{definition, published}' = 'true')
     AND message::jsonb -> 'definition' @> ANY (
       ARRAY['{"attributes": [{"ungranted": true}]}', '{"closed": true, "published": true}']::jsonb[]) THEN
    PERFORM @name@.note_grants(relations);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.announce(relations oid[], cause text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM @name@.announce_group(tables, cause) FROM @name@.alike(relations) tables
  WHERE cardinality(relations) > 0;
END $$;

-- Those of these relations that are in one of Tidemark's publications.
CREATE OR REPLACE FUNCTION @name@.followed(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT prrelid FROM pg_publication_rel WHERE prrelid = ANY (relations)
               AND prpubid::bigint = ANY ((SELECT @name@.publications())::bigint[]) GROUP BY prrelid);
END $$;
