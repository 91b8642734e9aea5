-- Finds the working copies that a trigger on their original fills, for copies.sql.

-- The tables that a new trigger may be about to fill. The server records nothing of what a function will
-- write to, so each counts whose name the trigger has anywhere, and to which the trigger's maker may write.
CREATE OR REPLACE FUNCTION @name@.targets_of_trigger(made oid) RETURNS oid[] LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  original pg_class;
  maker oid := to_regrole(quote_ident(coalesce(nullif(current_setting('role'), 'none'), session_user)));
  source text COLLATE "C";
BEGIN
  SELECT c.* INTO original FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid WHERE t.oid = made;
  SELECT @name@.words(concat_ws(' ', prosrc, proconfig, substring(pg_get_triggerdef(made) FROM '[(](''.*)')))
  INTO source FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid WHERE t.oid = made;
  -- A session that could not have made the trigger has called a function that runs as another.
  maker := CASE WHEN has_table_privilege(maker, original.oid, 'TRIGGER') THEN maker ELSE original.relowner END;
  -- Namesakes in other schemas count only if the trigger gives no sign of which one it means.
  RETURN ARRAY(
    SELECT id FROM (
      SELECT id, near = bool_or(near) OVER (PARTITION BY relname) AS meant FROM (
        SELECT c.oid, relname, relnamespace = original.relnamespace OR strpos(source, @name@.words(nspname)) > 0
        @user_tables@ AND c.relkind IN ('r', 'p') AND NOT c.relispartition AND strpos(source, @name@.words(relname)) > 0)
        named (id, relname, near)) ranked
    WHERE meant AND id <> original.oid AND @name@.overlap(id, original.oid) > 0.5
      AND has_any_column_privilege(maker, id, 'INSERT')
      AND has_schema_privilege(maker, (SELECT relnamespace FROM pg_class WHERE oid = id), 'USAGE'));
END $$;

-- A tool that lists the copy's columns itself shows the tie only by the trigger that keeps the copy up to date.
-- It makes that before it fills the copy. A table that has been written to is in use, and stays.
CREATE OR REPLACE FUNCTION @name@.note_trigger(made oid) RETURNS void
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  original CONSTANT oid := (SELECT tgrelid FROM pg_trigger WHERE oid = made);
  copy oid;
  leaves oid[];
BEGIN
  IF @name@.as_original(original) IS NULL THEN
    RETURN;
  END IF;
  FOREACH copy IN ARRAY @name@.targets_of_trigger(made) LOOP
    leaves := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (@name@.family(ARRAY[copy])) AND relkind = 'r');
    CONTINUE WHEN EXISTS (SELECT FROM unnest(leaves) id WHERE NOT @name@.never_written(id));
    CONTINUE WHEN NOT @name@.tie_copy(copy, original);
    PERFORM @name@.unpublish_all(ARRAY(SELECT id FROM unnest(@name@.followed(leaves)) id WHERE NOT @name@.named_in_include(id)));
  END LOOP;
END $$;
