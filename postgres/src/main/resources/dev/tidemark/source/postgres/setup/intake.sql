-- Has a table that arrives logged from its command on, if Tidemark's role may read it. No other
-- transaction may have written to it unlogged and commit later. Mostly the command's own lock sees to
-- that. Where it has none, unlocked.sql does.

-- Whether this transaction has taken in a hundred new tables. To end a subtransaction, PostgreSQL goes
-- through all of its files, locks and relations, so the triggers then catch no more errors. Only other
-- encodings have names that cannot be logged. A user who forges the note can only fail their own command.
CREATE OR REPLACE FUNCTION @name@.in_bulk() RETURNS boolean LANGUAGE sql AS $$
  SELECT length(concat(current_setting('@name@.made', true))) >= 200 AND getdatabaseencoding() = 'UTF8' $$;

-- Whether the patterns select it, and it is a table of the user's.
CREATE OR REPLACE FUNCTION @name@.wanted(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.selection_is_aside() AND @name@.selection() IS NULL THEN
    RAISE 'it lacks the patterns of source.include until a node connects';
  END IF;
  RETURN EXISTS (SELECT @user_tables@ AND c.oid = relation AND c.relkind = 'r')
    AND @name@.has_secret() AND (@name@.selected(relation)
      -- Only the commit decides whether a published one is part of an excluded table.
      OR @name@.published(relation) IS NOT NULL
        AND @name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude'));
END $$;

-- A vacuum can leave a table that had rows with no page, but then it has counted them.
CREATE OR REPLACE FUNCTION @name@.never_written(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT relfilenode = oid AND reltuples < 0 AND pg_relation_size(oid) = 0
          FROM pg_class WHERE oid = relation);
END $$;

-- Whether this transaction has made or renamed it, and so has its exclusive lock.
CREATE OR REPLACE FUNCTION @name@.named_here(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT @name@.mine(t.xmin) FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = relation);
END $$;

-- Whether nobody else can be at work on its rows.
CREATE OR REPLACE FUNCTION @name@.unused(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN @name@.named_here(relation) THEN true ELSE pg_relation_size(relation) = 0 END $$;

-- What the set-up script would run for it. Null if nothing is to be done.
-- Only a partition is given a grant, as the operator has decided that for its table.
-- One that is freed or late, and has the full identity, may have had its grant revoked, unless it was "held".
CREATE OR REPLACE FUNCTION @name@.preparation(relation regclass, reason text, locked boolean) RETURNS text
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF @name@.published(relation) IS NOT NULL
     OR NOT (@name@.capturable(relation) AND @name@.shows_every_row(relation)) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT concat(
      CASE WHEN locked THEN format('LOCK TABLE ONLY %s IN %s MODE NOWAIT;', relation,
        CASE relreplident WHEN 'f' THEN 'SHARE ROW EXCLUSIVE' ELSE 'ACCESS EXCLUSIVE' END) END,
      CASE WHEN relispartition AND (reason NOT IN ('freed', 'late') OR relreplident <> 'f')
           THEN @name@.grants_for(relation) END,
      CASE WHEN relreplident = 'f' THEN NULL
           WHEN locked THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', relation)
           ELSE format('SELECT @name@.give_identity(%s)', oid) END)
    FROM pg_class WHERE oid = relation);
END $$;

-- Has the table logged if it can be, and returns the cause with which to announce it. Null if there is
-- nothing to tell. "reason" is "new", "renamed", "attached", "granted", "freed" from a table above it,
-- or "late" for a second try at the commit.
CREATE OR REPLACE FUNCTION @name@.take_in(relation regclass, reason text, locked boolean) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  id CONSTANT text := relation::oid;
  held CONSTANT boolean :=
    CASE WHEN reason <> 'new' AND pg_partition_root(relation) IS NOT NULL THEN @name@.claim_grant(relation) END;
  preparation CONSTANT text :=
    format('@name@.preparation(%s, %L, %L)', id, CASE WHEN held THEN 'held' ELSE reason END, locked);
  steps text;
BEGIN
  -- These two keep their names, so a node knows of them already, and takes over where this gives up.
  IF reason = 'granted' AND NOT (relation = ANY (@name@.notes('named')) OR @name@.latest('@name@.unused(%s)', id)::boolean)
     OR reason = 'attached' AND @name@.latest('@name@.grants_for(%s)', id) IS NULL THEN
    RETURN NULL;
  END IF;
  steps := @name@.latest(preparation);
  IF steps IS NOT NULL AND NOT locked THEN
    PERFORM @name@.require_lock(relation, 'SHARE UPDATE EXCLUSIVE');
    steps := @name@.latest(preparation);
  END IF;
  IF steps IS NOT NULL THEN
    PERFORM @name@.run(steps) WHERE steps <> '';
    -- Asked again, as the lock may be new.
    IF @name@.latest('@name@.may_read(@name@.capture_role(), %1$s) AND @name@.publishable(%1$s)
                      AND @name@.published(%1$s) IS NULL', id)::boolean THEN
      PERFORM CASE WHEN @name@.publish_new(relation, reason = 'late') THEN @name@.add_single(relation, false)
                   ELSE @name@.postpone(relation, reason) END;
    END IF;
    PERFORM @name@.postpone(relation, reason) WHERE @name@.take_notes('unopened') <> '{}';
    PERFORM @name@.note('made', '{1}') WHERE reason = 'new' AND NOT @name@.in_bulk();
  ELSIF reason IN ('granted', 'attached', 'late') THEN
    RETURN NULL;
  END IF;
  RETURN CASE WHEN reason = 'renamed' THEN 'RENAMED'
              WHEN @name@.latest('@name@.never_written(%s)', id)::boolean THEN 'CREATED'
              ELSE 'ATTACHED' END;
END $$;

-- For a table that has met another's lock. The commit tries again, and after that a node.
CREATE OR REPLACE FUNCTION @name@.postpone(relation oid, reason text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF reason = 'late' THEN
    PERFORM @name@.owe_identity(relation);
  ELSE
    PERFORM @name@.at_commit('last retry', ARRAY[relation], @name@.with_identity(ARRAY[relation], 'f'));
  END IF;
END $$;

-- Those that were "prepared" and have lost the full identity since are meant to stay out.
CREATE OR REPLACE FUNCTION @name@.retry(relations oid[], prepared oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.latest('@name@.settle_note(%s)', id::text) FROM unnest(relations) id
  WHERE @name@.latest('@name@.may_be_swapped_out(%s)', id::text)::boolean;
  PERFORM @name@.adopt_all(relations, 'late') WHERE prepared <@ @name@.with_identity(prepared, 'f');
END $$;

-- As take_in(), for any table. One that cannot be logged is announced all the same.
CREATE OR REPLACE FUNCTION @name@.adopt(relation regclass, reason text, locked boolean) RETURNS text
LANGUAGE plpgsql SET lock_timeout = '50ms' AS $$
BEGIN
  IF NOT @name@.latest('@name@.wanted(%s)', relation::oid::text)::boolean THEN
    PERFORM @name@.hold_grant(relation) WHERE reason IN ('new', 'renamed', 'attached');
    RETURN NULL;
  ELSIF reason = 'new' AND @name@.in_bulk() THEN
    -- To give up here fails the migration, so it must outlast a slow extension of a catalog's file.
    SET LOCAL lock_timeout = '5s';
    RETURN @name@.take_in(relation, reason, locked);
  END IF;
  BEGIN
    IF reason <> 'renamed' OR NOT @name@.latest('@name@.may_be_swapped_out(%s)', relation::oid::text)::boolean THEN
      RETURN @name@.take_in(relation, reason, locked);
    END IF;
    PERFORM @name@.postpone(relation, reason);
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    PERFORM @name@.postpone(relation, reason);
  WHEN OTHERS THEN
    IF reason <> 'granted' THEN
      RAISE WARNING 'Tidemark could not capture % (%); run tidemark check', relation, SQLERRM;
    END IF;
  END;
  -- Its cause will not say that it may have had rows while it was not selected.
  PERFORM @name@.emit_ids('F', ARRAY[relation]) WHERE reason = 'renamed';
  RETURN CASE WHEN reason NOT IN ('granted', 'late') THEN 'ATTACHED' END;
END $$;

-- True if any was announced.
CREATE OR REPLACE FUNCTION @name@.adopt_all(relations oid[], reason text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  unlocked CONSTANT oid[] := CASE WHEN reason IN ('new', 'attached') THEN '{}'
                                  ELSE @name@.latest('@name@.unlocked(%L)', relations::text) END;
  plain CONSTANT oid[] := CASE WHEN unlocked <> '{}' THEN @name@.latest('@name@.identities(%L)', unlocked::text) END;
  causes CONSTANT text[] :=
    ARRAY(SELECT @name@.adopt(relation, reason, relation <> ALL (unlocked)) FROM unnest(relations) relation);
BEGIN
  PERFORM @name@.lock_at_commit(unlocked, plain, reason) WHERE unlocked <> '{}';
  PERFORM @name@.latest('@name@.announce(%L, %L)', array_agg(relation)::text, cause)
  FROM unnest(relations, causes) adopted (relation, cause) WHERE cause IS NOT NULL GROUP BY cause;
  RETURN FOUND;
END $$;
