-- PostgreSQL refuses SET UNLOGGED for a published table, so the table leaves the publication before
-- that command. A trigger is told nothing of a command that has yet to run, which leaves its text.
-- If that is misread, the command is refused after all, or another table of the same user that the
-- text names has a gap and a repair.

-- The others have a search path of their own. This one has only the user's rights.
CREATE OR REPLACE FUNCTION @name@.note_path() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_catalog.set_config('@name@.path', pg_catalog.current_schemas(true)::pg_catalog.text, true);
END $$;

-- The names of the tables that these statements make unlogged, as they are written.
CREATE OR REPLACE FUNCTION @name@.unlogged_names(statements text) RETURNS text[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  word CONSTANT text := '(?:(?:"[^"]*")+|[^ ".,;*()]+)';
BEGIN
  RETURN ARRAY(SELECT hit[1] FROM regexp_matches(regexp_replace(statements, '[[:space:]]', ' ', 'g'), format(
    E'\\mALTER +TABLE +(?:IF +EXISTS +)?(?:ONLY +)?(%1$s(?: *[.] *%1$s)*)(?:[^;]*,)?[ *]*\\mSET +UNLOGGED',
    word), 'gi') hit);
END $$;

-- Those in the client's own text, where comments, strings and the bodies of functions do not count.
-- It may hold thousands of commands, so it is read once. A user who forges the note could as well
-- have sent such a text.
CREATE OR REPLACE FUNCTION @name@.clients_names() RETURNS text[] LANGUAGE plpgsql AS $body$
DECLARE
  inert CONSTANT text :=
    E'--[^\n]*|/[*](?:[^*]|[*]+[^*/])*[*]+/|''[^'']*''|[$][a-z_]*[$](?:[^$]|[$][0-9])*[$][a-z_]*[$]';
  sent CONSTANT text := concat(extract(epoch FROM statement_timestamp()), ' ', octet_length(current_query()));
BEGIN
  IF current_setting('@name@.text_read', true) IS DISTINCT FROM sent THEN
    PERFORM set_config('@name@.text_read', sent, true), set_config('@name@.text_names',
      @name@.unlogged_names(regexp_replace(current_query(), inert, ' ', 'gi'))::text, true);
  END IF;
  RETURN current_setting('@name@.text_names');
END $body$;

-- The user's published tables that have these names.
CREATE OR REPLACE FUNCTION @name@.to_be_unlogged(names text[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  path CONSTANT name[] := current_setting('@name@.path');
BEGIN
  RETURN @name@.followed(ARRAY(
    SELECT named.oid FROM unnest(names) written, parse_ident(written) parts, LATERAL (
      SELECT c.oid, relowner
      FROM unnest(CASE cardinality(parts) WHEN 1 THEN path ELSE ARRAY[parts[cardinality(parts) - 1]::name] END)
        WITH ORDINALITY schemas (nspname, place)
      JOIN pg_namespace n USING (nspname)
      JOIN pg_class c ON relnamespace = n.oid AND relname = parts[cardinality(parts)]::name
      ORDER BY place LIMIT 1) named
    WHERE pg_has_role(session_user, relowner, 'MEMBER')));
END $$;

-- The call stack has a statement that a function runs.
CREATE OR REPLACE FUNCTION @name@.make_way() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stack text;
  relation regclass;
BEGIN
  IF @name@.own_command() THEN
    RETURN;
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF TG_TAG = 'ALTER PUBLICATION' THEN
    PERFORM @name@.make_room() WHERE strpos(stack, E'\n') = 0;
    RETURN;
  END IF;
  PERFORM @name@.fire_before(concat(stack, current_query()));
  IF strpos(lower(concat(stack, current_query()) COLLATE "C"), 'unlogged') = 0 THEN
    RETURN;
  END IF;
  BEGIN
    FOREACH relation IN ARRAY @name@.latest('@name@.to_be_unlogged(%L::text[])',
      (@name@.unlogged_names(stack) || @name@.clients_names())::text)::oid[]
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
END $$;
