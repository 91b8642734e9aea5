-- A working copy is known by its original, so it would pass for an ordinary table once that is dropped
-- or renamed. A note therefore keeps the excluded original's name, and counts while the copy keeps its own.
-- It is the comment of an empty function, as that survives a crash and is in no publication.

-- For tables that the command drops or renames. Being STABLE, this still sees them as they were.
CREATE OR REPLACE FUNCTION @name@.note_copies_of(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  excluded CONSTANT oid[] := ARRAY(
    SELECT DISTINCT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, @name@.patterns('exclude')
    WHERE c.oid = ANY (relations) AND n.nspname || '.' || c.relname LIKE as_like);
  reader oid;
  suspect oid;
BEGIN
  IF excluded = '{}' THEN
    RETURN;
  END IF;
  reader := @name@.capture_role();
  FOR suspect IN
    SELECT DISTINCT oid FROM pg_class, unnest(string_to_array(relname, '_')) word
    WHERE relkind IN ('r', 'p') AND NOT relispartition AND word IN (
      SELECT unnest(ARRAY[split_part(relname, '_', 1), oid::text]) FROM pg_class WHERE oid = ANY (excluded))
  LOOP
    CONTINUE WHEN @name@.published(suspect) IS NOT NULL OR @name@.listed(suspect, 'exclude');
    PERFORM @name@.note_copy(suspect, ARRAY[c.relname::text, originals.nspname, originals.relname])
    FROM pg_class c, LATERAL (@originals@ OFFSET 0) originals WHERE c.oid = suspect AND id = ANY (excluded);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION @name@.note_copy(relation oid, names text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.run(format($sql$CREATE OR REPLACE FUNCTION @name@.%1$I() RETURNS void LANGUAGE sql AS '';
    COMMENT ON FUNCTION @name@.%1$I IS %2$L$sql$, 'copy$' || relation, names));
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Tidemark could not note that % is a copy of an excluded table (%); exclude it', names[1], SQLERRM;
END $$;

-- Removes the notes of the copies that have been dropped.
CREATE OR REPLACE FUNCTION @name@.forget_copies() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.run(format('DROP FUNCTION @name@.%I', proname)) FROM pg_proc
  WHERE proname > 'copy$' AND proname < 'copy%' AND pronamespace = '@name@'::regnamespace
    AND NOT EXISTS (SELECT FROM pg_class WHERE proname = ('copy$' || oid)::name);
EXCEPTION WHEN OTHERS THEN
  -- Another's event trigger may object, and a note that stays does no harm.
  NULL;
END $$;
