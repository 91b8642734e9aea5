-- Finds the partitions whose parents a command has changed. ATTACH and DETACH report only the parent.

-- Those that may be partitioned. A partition that is younger than the snapshot counts too.
CREATE OR REPLACE FUNCTION @name@.partitioned(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT id FROM unnest(relations) id WHERE pg_partition_root(id) IS NOT NULL
               AND NOT EXISTS (SELECT FROM pg_class WHERE oid = id AND relkind <> 'p'));
END $$;

-- Each child of these partitioned tables, with the transaction that attached it.
CREATE OR REPLACE FUNCTION @name@.children(parents oid[]) RETURNS bigint[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(SELECT xmin::text::bigint << 32 | inhrelid::bigint FROM pg_inherits WHERE inhparent = ANY (parents));
END $$;

-- The tables that this transaction may have detached, for when its snapshot cannot tell.
CREATE OR REPLACE FUNCTION @name@.maybe_detached(parents oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid FROM pg_class WHERE oid = ANY (ARRAY(
      SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'))
    AND relkind IN ('r', 'p') AND NOT relispartition AND oid <> ALL (parents) AND @name@.mine(xmin));
END $$;

-- The partitions, at any depth, that the command has attached to these tables or detached from them.
-- Its own snapshot shows how things were, unless that is older than the command, or the command has
-- committed once already, as DETACH CONCURRENTLY does, which empties the note of its start.
CREATE OR REPLACE FUNCTION @name@.moved(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off
SET enable_seqscan = off AS $$
DECLARE
  parents CONSTANT oid[] := @name@.partitioned(relations);
  has_committed CONSTANT boolean := current_setting('@name@.first_oid', true) = '';
  tops oid[];
BEGIN
  IF parents = '{}' THEN
    RETURN '{}';
  END IF;
  tops := ARRAY(
    SELECT (child & 4294967295)::oid FROM unnest(
      @name@.children(parents) || @name@.latest('@name@.children(%L)', parents::text)::bigint[]) child
    GROUP BY child HAVING count(*) = 1);
  IF current_setting('transaction_isolation') NOT LIKE 'read %' OR has_committed THEN
    tops := tops || ARRAY(
      SELECT id FROM unnest(@name@.latest('@name@.maybe_detached(%L)', parents::text)::oid[]) id
      WHERE has_committed OR NOT EXISTS (
        SELECT FROM pg_class WHERE oid = id AND NOT relispartition AND @name@.stands(xmax)));
  END IF;
  RETURN @name@.latest('@name@.family(%L)', tops::text)::oid[];
END $$;

-- These partitioned tables, if the command may have renamed them or moved them to another schema, and
-- all below them.
CREATE OR REPLACE FUNCTION @name@.under_new_names(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  parents oid[] := @name@.partitioned(relations);
BEGIN
  IF parents <> '{}' THEN
    parents := (@name@.changes(parents)).renamed;
  END IF;
  RETURN CASE WHEN parents <> '{}' THEN @name@.latest('@name@.family(%L)', parents::text) ELSE '{}' END;
END $$;
