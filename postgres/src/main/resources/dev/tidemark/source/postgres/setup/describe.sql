-- Whether a collation is known to order text by its bytes.
CREATE OR REPLACE FUNCTION @name@.bytewise(collation_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT provider = 'b' OR provider = 'c' AND locale IN ('C', 'POSIX') FROM (
    SELECT collprovider::text, collcollate::text FROM pg_collation
    WHERE oid = collation_id AND collprovider <> 'd'
    UNION ALL
    -- Version 14 has no such column, and the name then means the outer one.
    SELECT ours.* FROM (SELECT 'c'::"char") older (datlocprovider), LATERAL (
      SELECT datlocprovider::text, datcollate::text FROM pg_database
      WHERE datname = current_database() AND collation_id = 100) ours) found (provider, locale));
END $$;

-- The clause has the session's own setting put back afterwards.
CREATE OR REPLACE FUNCTION @name@.odd_money() RETURNS boolean
LANGUAGE sql STABLE SET lc_monetary = 'C' AS $$ SELECT @odd_money@ $$;

-- Whether the role may not use the table's schema. A table that this transaction has moved there does
-- not count, as the changes that it had under its former name are owed.
CREATE OR REPLACE FUNCTION @name@.shut_out(reader oid, relation oid, namespace oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF has_schema_privilege(reader, namespace, 'USAGE') IS NOT FALSE THEN
    RETURN false;
  END IF;
  RETURN @name@.created_here(relation) OR NOT EXISTS (
    SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = relation
      AND refclassid = 'pg_namespace'::regclass AND @name@.mine(xmin));
END $$;

-- By id, how those of these tables that are partitions hang under their roots. A partition's row in
-- pg_inherits is written anew whenever it is attached. PartitionTrees works out the same for the list.
CREATE OR REPLACE FUNCTION @name@.attachments(relations oid[]) RETURNS json
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN (
    WITH RECURSIVE line (leaf, top, stamp, catch_all) AS (
      SELECT id, id, '', false FROM unnest(relations) id
      UNION ALL
      SELECT leaf, inhparent, concat(inhparent, ':', i.xmin, ' ', stamp), catch_all OR partdefid = top
      FROM line JOIN pg_inherits i ON inhrelid = top AND NOT inhdetachpending
      JOIN pg_partitioned_table ON partrelid = inhparent)
    SELECT coalesce(json_object_agg(leaf, json_build_object(
      'root', top::bigint, 'stamp', stamp, 'catchAll', catch_all,
      'keyed', EXISTS (SELECT FROM pg_index WHERE indrelid = top AND indisprimary AND indisvalid))), '{}')
    FROM (SELECT DISTINCT ON (leaf) * FROM line WHERE top <> leaf ORDER BY leaf, length(stamp) DESC) whole);
END $$;

-- The value that a column has in the rows that are older than it, as Tidemark's own sessions print it.
-- Null if it is long, names other objects, may be no UTF-8, or would be printed by an extension's code.
CREATE OR REPLACE FUNCTION @name@.initial(relation oid, place smallint) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET TimeZone = 'UTC' SET IntervalStyle = postgres
SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C'
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off AS $$
DECLARE
  printed CONSTANT text := (
    SELECT CASE WHEN NOT EXISTS (
        SELECT FROM pg_type WHERE oid = ANY (@name@.parts(a.atttypid)) AND typtype = 'b'
          AND typoutput <> 'array_out'::regproc AND (oid >= 16384 OR typname ~ '^(reg[a-z]+|aclitem|char)$'))
      THEN array_to_string(attmissingval, '') END
    FROM pg_attribute a WHERE attrelid = relation AND attnum = place);
BEGIN
  RETURN CASE WHEN octet_length(printed) <= 4096 THEN printed END;
END $$;

-- The one description of a table, for capture, for reads and for the event triggers. It takes no
-- lock on the table. A column is "recent" if this transaction has written it, and it is not among the
-- first "older" that the table ever had. To start the query takes twice as long as to describe a table.
CREATE OR REPLACE FUNCTION @name@.describe_all(relations oid[], older int) RETURNS TABLE (described oid, definition json)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off AS $$
DECLARE
  reader CONSTANT oid := @name@.capture_role();
BEGIN
  RETURN QUERY (SELECT c.oid, json_build_object(
    'relation', c.oid::bigint, 'schema', n.nspname, 'table', c.relname,
    'logged', c.relpersistence = 'p', 'fullIdentity', c.relreplident = 'f',
    'published', coalesce(@name@.published(c.oid), false),
    'logsGenerated', current_setting('server_version_num')::int >= 180000,
    'encoding', getdatabaseencoding(), 'oddMoney', @name@.odd_money(),
    'closed', has_schema_privilege(reader, n.oid, 'USAGE') IS FALSE,
    'parents', CASE WHEN NOT c.relispartition THEN '{}' ELSE ARRAY(
      SELECT json_build_object('schema', s.nspname, 'table', p.relname)
      FROM pg_partition_ancestors(c.oid) WITH ORDINALITY above
      JOIN pg_class p ON p.oid = relid JOIN pg_namespace s ON s.oid = p.relnamespace
      WHERE ordinality > 1 ORDER BY ordinality) END,
    'ancestors', CASE WHEN c.relispartition THEN '{}' ELSE ARRAY(
      WITH RECURSIVE line (member) AS (
        SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid
        UNION SELECT inhparent FROM line JOIN pg_inherits ON inhrelid = member)
      SELECT member::bigint FROM line ORDER BY 1) END,
    'attachments', CASE WHEN c.relispartition THEN @name@.attachments(ARRAY[c.oid]) ELSE '{}' END,
    'attributes', (
      SELECT coalesce(json_agg(json_build_object(
        'name', a.attname, 'type', format_type(b.oid, CASE WHEN t.typtype <> 'd' THEN a.atttypmod ELSE (
          WITH RECURSIVE chain (modifier, under) AS (
            SELECT t.typtypmod, t.typbasetype
            UNION ALL
            SELECT u.typtypmod, u.typbasetype FROM chain JOIN pg_type u ON u.oid = chain.under)
          SELECT max(modifier) FROM chain) END),
        'typeId', a.atttypid::bigint, 'modifier', a.atttypmod,
        'base', format_type(b.oid, NULL), 'domain', t.typtype = 'd',
        'labels', CASE WHEN b.typtype = 'e' THEN to_json(ARRAY(
          SELECT enumlabel FROM pg_enum WHERE enumtypid = b.oid ORDER BY enumsortorder)) END,
        'nullable', NOT a.attnotnull OR EXISTS (
          SELECT FROM pg_constraint WHERE conrelid = a.attrelid AND contype = 'n'
            AND NOT convalidated AND a.attnum = ANY (conkey)),
        'bytewise', a.attcollation = 0 OR @name@.bytewise(a.attcollation),
        'delimiter', CASE WHEN b.typcategory = 'A' THEN nullif(b.typdelim::text, ',') END,
        'inputs', CASE WHEN a.attgenerated = '' THEN '{}' ELSE ARRAY(
          SELECT i.attname::text FROM pg_attrdef e
          JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = e.oid
            AND d.refclassid = 'pg_class'::regclass AND d.refobjid = e.adrelid AND d.deptype = 'n'
          JOIN pg_attribute i ON i.attrelid = e.adrelid AND i.attnum = d.refobjsubid
          WHERE e.adrelid = a.attrelid AND e.adnum = a.attnum) END,
        'generated', a.attgenerated::text, 'filled', a.atthasmissing,
        'number', a.attnum, 'ungranted', NOT has_column_privilege(reader, a.attrelid, a.attnum, 'SELECT')
          OR (SELECT @name@.shut_out(reader, c.oid, n.oid)),
        'recent', a.attnum > older AND @name@.mine(a.xmin),
        'written', older < 32767 AND @name@.mine(a.xmin),
        'initial', CASE WHEN a.attnum > older AND a.atthasmissing AND @name@.mine(a.xmin)
          THEN @name@.initial(a.attrelid, a.attnum) END,
        'parts', CASE WHEN b.typtype <> 'b' OR b.typelem <> 0 THEN ARRAY(
          SELECT format_type(part, NULL) FROM unnest(@name@.parts(b.oid)) part WHERE part < 16384) END,
        'fields', CASE WHEN b.oid >= 16384 THEN ARRAY(
          SELECT f.attname FROM pg_type p JOIN pg_attribute f ON f.attrelid = p.typrelid
          WHERE p.oid = ANY (@name@.parts(b.oid)) AND f.attnum > 0 AND NOT f.attisdropped) END,
        'unsettled', b.oid >= 16384 AND @name@.unsettled(b.oid)
      ) ORDER BY a.attnum), '[]')
      FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
      JOIN pg_type b ON b.oid = CASE WHEN t.typtype <> 'd' THEN t.oid ELSE (
        WITH RECURSIVE chain (oid, under) AS (
          SELECT t.oid, t.typbasetype
          UNION ALL
          SELECT u.oid, u.typbasetype FROM chain JOIN pg_type u ON u.oid = chain.under)
        SELECT oid FROM chain WHERE under = 0) END
      WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped),
    'indexes', (
      SELECT coalesce(json_agg(json_build_object(
        'primary', i.indisprimary, 'deferrable', NOT i.indimmediate, 'parts', (
        SELECT json_agg(json_build_object(
          'name', coalesce(a.attname, ''),
          'ordered', m.amname = 'btree' AND o.opcdefault
            AND i.indoption[k] IN (0, 3) AND i.indoption[k] = i.indoption[0]
            AND i.indcollation[k] = CASE WHEN a.attcollation = 0 OR @name@.bytewise(a.attcollation)
                                         THEN a.attcollation ELSE '"C"'::regcollation::oid END
        ) ORDER BY k)
        FROM generate_series(0, i.indnkeyatts - 1) k
        JOIN pg_opclass o ON o.oid = i.indclass[k] JOIN pg_am m ON m.oid = o.opcmethod
        LEFT JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[k])
      ) ORDER BY i.indisprimary DESC, i.indexrelid), '[]')
      FROM pg_index i WHERE i.indrelid = c.oid AND i.indisvalid AND i.indpred IS NULL))
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.oid = ANY (relations) AND c.relkind = 'r');
END $$;

CREATE OR REPLACE FUNCTION @name@.describe_since(relation oid, older int) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT definition FROM @name@.describe_all(ARRAY[relation], older));
END $$;

CREATE OR REPLACE FUNCTION @name@.describe(relation oid) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN @name@.describe_since(relation, 32767);
END $$;
