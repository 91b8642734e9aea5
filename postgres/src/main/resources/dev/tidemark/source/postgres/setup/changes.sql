-- Finds what a command has made of its tables. Its own snapshot shows how they were, but was taken
-- before it had their locks. So that lacks whatever others have committed since, even whole tables.

-- For the xmax of a row in that snapshot: false if a transaction that has ended may have replaced it.
CREATE OR REPLACE FUNCTION @name@.stands(replacer xid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT replacer = '0' OR @name@.running(replacer) $$;

-- What makes each of these tables another, if it changes. An old snapshot can show two rows for one,
-- and then that of this transaction counts.
CREATE OR REPLACE FUNCTION @name@.standing(relations oid[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN (SELECT jsonb_object_agg(oid, jsonb_build_object(
      'sure', sure, 'name', relnamespace || '.' || relname, 'logged', relpersistence = 'p',
      'hidden', CASE WHEN relrowsecurity THEN NOT @name@.shows_every_row(oid) ELSE false END,
      'retyped', EXISTS (SELECT FROM pg_type t WHERE t.oid = reltype AND @name@.mine(t.xmin))) ORDER BY sure)
    FROM pg_class c, LATERAL (SELECT @name@.stands(c.xmax)) seen (sure)
    WHERE oid = ANY (relations) AND relkind IN ('r', 'p'));
END $$;

-- Those that the command may have renamed, made logged, or put under row-level security. The "unseen"
-- are those whose past the snapshot cannot vouch for. They are judged by what such a command leaves
-- behind: a rename rewrites the table's type, and SET LOGGED gives it a new file. An arrival too many
-- does no harm, as a lane that follows the table passes over it.
CREATE OR REPLACE FUNCTION @name@.changes(
  relations oid[], OUT renamed oid[], OUT logged oid[], OUT hidden oid[], OUT unseen oid[])
LANGUAGE plpgsql STABLE AS $$
BEGIN
  SELECT array_agg(id::oid) FILTER (WHERE CASE WHEN sure THEN was -> 'name' <> now -> 'name'
                                               ELSE (now -> 'retyped')::boolean END),
    array_agg(id::oid) FILTER (WHERE CASE
      WHEN sure THEN was -> 'logged' < now -> 'logged'
      WHEN (now -> 'logged')::boolean THEN @name@.latest(
        '@name@.unpublished(@name@.rewritten(%L, @name@.first_oid()), NULL)', ARRAY[id]::text) <> '{}' END),
    array_agg(id::oid) FILTER (WHERE (now -> 'hidden')::boolean AND NOT (sure AND (was -> 'hidden')::boolean)),
    array_agg(id::oid) FILTER (WHERE NOT sure)
  INTO renamed, logged, hidden, unseen
  FROM jsonb_each(@name@.latest('@name@.standing(%L)', relations::text)::jsonb) after (id, now)
  LEFT JOIN jsonb_each(@name@.standing(relations)) before (id, was) USING (id),
  LATERAL (SELECT (was -> 'sure')::boolean IS TRUE) seen (sure);
END $$;

-- Whether the command's snapshot shows for sure that it was a partition with no excluded table above it.
CREATE OR REPLACE FUNCTION @name@.was_free(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
  RETURN (
    WITH RECURSIVE line (id) AS (
      SELECT relation
      UNION
      SELECT inhparent FROM line JOIN pg_inherits ON inhrelid = id)
    SELECT bool_and(@name@.stands(c.xmax) AND @name@.stands(n.xmax) AND NOT @name@.listed(id, 'exclude'))
      AND count(DISTINCT id) > 1
    FROM line JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace);
END $$;
