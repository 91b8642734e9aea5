-- PostgreSQL refuses SET UNLOGGED for a published table, so the table leaves the publication before
-- that command. A trigger is told nothing of a command that has yet to run, which leaves its text.
-- If that is misread, the command is refused after all, or another table of the same user that the
-- text names has a gap and a repair.

-- The others have a search path of their own. This one has only the user's rights.
CREATE OR REPLACE FUNCTION @name@.note_path() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_catalog.set_config('@name@.path', pg_catalog.current_schemas(true)::pg_catalog.text, true);
END $$;

-- The user's tables that these statements make unlogged.
CREATE OR REPLACE FUNCTION @name@.to_be_unlogged(statements text) RETURNS oid[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  word CONSTANT text := '(?:(?:"[^"]*")+|[^ ".,;*()]+)';
  path CONSTANT name[] := current_setting('@name@.path');
BEGIN
  RETURN @name@.followed(ARRAY(
    SELECT named.oid FROM regexp_matches(statements, format(
      E'\\mALTER +TABLE +(?:IF +EXISTS +)?(?:ONLY +)?(%1$s(?: *[.] *%1$s)*)(?:[^;]*,)?[ *]*\\mSET +UNLOGGED',
      word), 'gi') hit, parse_ident(hit[1]) parts, LATERAL (
      SELECT c.oid, relowner
      FROM unnest(CASE cardinality(parts) WHEN 1 THEN path ELSE ARRAY[parts[cardinality(parts) - 1]::name] END)
        WITH ORDINALITY schemas (nspname, place)
      JOIN pg_namespace n USING (nspname)
      JOIN pg_class c ON relnamespace = n.oid AND relname = parts[cardinality(parts)]::name
      ORDER BY place LIMIT 1) named
    WHERE pg_has_role(session_user, relowner, 'MEMBER')));
END $$;

-- The call stack has a statement that a function runs. In the client's own text, comments, strings
-- and the bodies of functions do not count.
CREATE OR REPLACE FUNCTION @name@.make_way() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  inert CONSTANT text :=
    E'--[^\n]*|/[*](?:[^*]|[*]+[^*/])*[*]+/|''[^'']*''|[$][a-z_]*[$](?:[^$]|[$][0-9])*[$][a-z_]*[$]';
  stack text;
  relation regclass;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF strpos(lower(concat(stack, current_query()) COLLATE "C"), 'unlogged') = 0 THEN
    RETURN;
  END IF;
  BEGIN
    FOREACH relation IN ARRAY @name@.latest('@name@.to_be_unlogged(%L)', regexp_replace(
      concat(stack, ';', regexp_replace(current_query(), inert, ' ', 'gi')), '[[:space:]]', ' ', 'g'))::oid[]
    LOOP
      -- The command would wait for this table too, so the wait has no limit of Tidemark's.
      EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', relation);
      PERFORM @name@.latest('@name@.unpublish_all(%L)', ARRAY[relation::oid]::text);
    END LOOP;
  EXCEPTION WHEN object_in_use OR lock_not_available OR transaction_rollback THEN
    RAISE;
  WHEN OTHERS THEN
    RAISE WARNING 'Tidemark could not tell which table is to be unlogged (%)', SQLERRM;
  END;
END $body$;
