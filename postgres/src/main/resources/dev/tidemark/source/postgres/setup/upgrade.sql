-- pg_upgrade to 18 restores Tidemark's publications without their generated columns, and PostgreSQL
-- then refuses updates of the tables that have one. No node need be running, and event triggers are
-- restored after all other DDL. But the statistics of indexes are restored later still, and a
-- restored value is checked against its domain. So this domain's check mends the publications before
-- the new server has had a client. ANALYZE runs it too, as does the restore of a plain dump.
CREATE OR REPLACE FUNCTION @name@.mend_after_upgrade() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  step text;
BEGIN
  FOR step IN
    SELECT unnest('{publish_generated_columns, protect_writes}'::text[]) FROM pg_publication p
    WHERE pubname = '@name@' AND to_jsonb(p) ->> 'pubgencols' <> 's'
  LOOP
    BEGIN
      EXECUTE format('SELECT @name@.%I()', step);
    EXCEPTION WHEN OTHERS THEN
      -- The upgrade must go through. A node does the same when it connects.
      RAISE WARNING 'Tidemark could not run %() (%)', step, SQLERRM;
    END;
  END LOOP;
  RETURN true;
END $$;

-- An index has statistics only for an expression, and they keep a value only if several rows have it.
DO $$
BEGIN
  IF to_regtype('@name@.mended') IS NULL THEN
    CREATE DOMAIN @name@.mended AS int CHECK (@name@.mend_after_upgrade());
  END IF;
  IF to_regclass('@name@.tidemark_upgrade') IS NULL THEN
    CREATE MATERIALIZED VIEW @name@.tidemark_upgrade AS SELECT unnest('{1, 1}'::int[]) AS one;
    CREATE INDEX ON @name@.tidemark_upgrade ((one::@name@.mended));
  END IF;
END $$;
ANALYZE @name@.tidemark_upgrade;
