-- The patterns of source.include and source.exclude, for the trigger of arrivals.sql, which must
-- work while no node runs. They are kept in a comment, as that survives a crash and is in no publication.
CREATE OR REPLACE FUNCTION @name@.select_tables(include text[], exclude text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  selection CONSTANT text := json_build_object('include', include, 'exclude', exclude);
BEGIN
  IF to_regclass('@name@.tidemark_scratch_held') IS NOT NULL THEN
    DELETE FROM @name@.tidemark_scratch_held WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id);
  END IF;
  IF obj_description('@name@.listed'::regproc, 'pg_proc') = selection THEN
    -- Only now, as others see a sequence before they see the comment that was written with it.
    IF @name@.selection_is_aside() THEN
      PERFORM setval('@name@.selection_aside', 0);
      DELETE FROM @name@.tidemark_scratch_selection;
    END IF;
    PERFORM @name@.review_copies();
    RETURN;
  END IF;
  BEGIN
    PERFORM @name@.run(format('COMMENT ON FUNCTION @name@.listed IS %L', selection));
  EXCEPTION WHEN OTHERS THEN
    PERFORM setval('@name@.selection_aside', 1);
  END;
  INSERT INTO @name@.tidemark_scratch_selection SELECT true, selection WHERE @name@.selection_is_aside()
  ON CONFLICT (single) DO UPDATE SET patterns = excluded.patterns;
  PERFORM @name@.review_copies();
END $$;

-- Another's event trigger may refuse the comment. The patterns are then kept aside, and the sequence
-- says so. A crash empties the table, so nothing is selected until a node connects.
CREATE SEQUENCE IF NOT EXISTS @name@.selection_aside MINVALUE 0;
CREATE UNLOGGED TABLE IF NOT EXISTS @name@.tidemark_scratch_selection (
  single boolean PRIMARY KEY, patterns text) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION @name@.selection_is_aside() RETURNS boolean LANGUAGE sql AS $$
  SELECT coalesce(pg_sequence_last_value(to_regclass('@name@.selection_aside')) = 1, false) $$;

CREATE OR REPLACE FUNCTION @name@.selection() RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @name@.selection_is_aside() THEN
    RETURN (SELECT patterns FROM @name@.tidemark_scratch_selection);
  END IF;
  RETURN obj_description('@name@.listed'::regproc, 'pg_proc');
END $$;

CREATE OR REPLACE FUNCTION @name@.patterns(list text) RETURNS TABLE (pattern text, as_like text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT one, replace(regexp_replace(one, E'[%_\\\\]', E'\\\\\\&', 'g'), '*', '%')
  FROM json_array_elements_text(@name@.selection() -> list) one;
END $$;

-- The table's own name if the list has it, or else the longest pattern that it matches.
CREATE OR REPLACE FUNCTION @name@.closest(relation oid, list text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT pattern FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, @name@.patterns(list)
    WHERE c.oid = relation AND n.nspname || '.' || c.relname LIKE as_like
    ORDER BY strpos(pattern, '*') > 0, length(pattern) DESC, pattern COLLATE "C" LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION @name@.listed(relation oid, list text) RETURNS boolean
LANGUAGE sql STABLE AS $$ SELECT @name@.closest(relation, list) IS NOT NULL $$;

-- Whether it is included, yet is a part of an excluded table, and is included no more closely than that.
CREATE OR REPLACE FUNCTION @name@.held_back(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_partition_ancestors(relation) WHERE relid <> relation AND @name@.listed(relid, 'exclude')
      AND @name@.closest(relid, 'include') = @name@.closest(relation, 'include'));
END $$;

-- Whether source.include has its very name, or that of a table above it.
CREATE OR REPLACE FUNCTION @name@.named_in_include(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM (SELECT relation UNION SELECT relid::oid FROM pg_partition_ancestors(relation)) line (id)
                 WHERE strpos(@name@.closest(id, 'include'), '*') = 0) $$;

-- Whether it is a working copy that is to be held back. copies.sql has the rule.
CREATE OR REPLACE FUNCTION @name@.is_copy(relation oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @name@.held_for(relation) IS NULL THEN
    RETURN false;
  END IF;
  RETURN @name@.published(relation) IS NULL AND NOT @name@.named_in_include(relation);
END $$;

-- Whether the patterns select a table. Nodes trust what is published, so this must hold back what they would.
CREATE OR REPLACE FUNCTION @name@.selected(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @name@.listed(relation, 'include') AND NOT @name@.listed(relation, 'exclude')
    AND NOT @name@.held_back(relation) AND NOT @name@.is_copy(relation);
END $$;
