-- A dump has each table's place in Tidemark's publications. If it is restored beside the triggers, they
-- have published the table by then, and PostgreSQL refuses to add it to the same publication again.
-- So it leaves just before a client's statement which is nothing but that command, as pg_dump writes it.
-- The command puts it back or fails, so no change goes unlogged.
CREATE OR REPLACE FUNCTION @name@.make_room() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  word CONSTANT text := '(?:(?:"[^"]*")+|[^[:space:]".,;*()]+)';
  names CONSTANT text[] := regexp_match(current_query(), format(
    E'^(?:[[:space:]]|--[^\n\r]*\n)*ALTER PUBLICATION (%1$s) ADD TABLE ONLY (%1$s[.]%1$s);?[[:space:]]*$', word));
  publication name;
  relation oid;
BEGIN
  IF names IS NOT NULL AND pg_has_role(session_user, current_user, 'MEMBER') THEN
    publication := (parse_ident(names[1]))[1];
    relation := to_regclass(names[2]);
    IF publication = ANY (@name@.latest('@name@.holders(%L)', relation::text)::name[]) THEN
      PERFORM @name@.note('returning', ARRAY[relation]);
      PERFORM @name@.drop_from(publication, ARRAY[relation::regclass]);
      PERFORM @name@.take_notes('returning');
    ELSIF publication ^@ '@singles@' AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = publication) THEN
      -- It went with the table, and the restore of one schema makes no publication. A node drops it again.
      PERFORM @name@.run(format('CREATE PUBLICATION %I WITH (publish = %L)', publication, ''));
    END IF;
  END IF;
END $$;

-- The table that is leaving only for that moment. Anyone can write the note, so only the administrator's counts.
CREATE OR REPLACE FUNCTION @name@.returning_tables() RETURNS oid[] LANGUAGE sql AS $$
  SELECT CASE WHEN pg_has_role(session_user, current_user, 'MEMBER') THEN @name@.notes('returning') ELSE '{}' END $$;
