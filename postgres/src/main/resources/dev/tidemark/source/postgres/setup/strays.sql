-- Default privileges apply to all that Tidemark makes. So whatever makes an object calls this in the same
-- call of run(), and the script does for all, with null. StrayGrants.java says which grants are needed.
--
-- A former role keeps its rights while it has the slot. It can read the marks in the log in any case.
CREATE OR REPLACE FUNCTION @name@.revoke_strays(made oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_custom_plan SET jit = off AS $$
DECLARE
  spared CONSTANT oid := CASE WHEN made IS NULL THEN @slot_holder@ END;
  step text;
BEGIN
  FOREACH step IN ARRAY ARRAY(
    SELECT CASE place
      -- PostgreSQL remembers the grants with which a member joined its extension, and dumps would name that role for ever.
      WHEN 'extension' THEN string_agg(DISTINCT format(
        'ALTER EXTENSION pg_walinspect DROP ROUTINE %1$s; REVOKE ALL ON ROUTINE %1$s FROM %2$s CASCADE;'
        'ALTER EXTENSION pg_walinspect ADD ROUTINE %1$s;', object, holder), '')
      WHEN 'large object' THEN format(
        'REVOKE ALL ON LARGE OBJECT %1$s FROM %2$s CASCADE; GRANT SELECT ON LARGE OBJECT %1$s TO PUBLIC',
        string_agg(DISTINCT object, ', '), holder)
      ELSE format('REVOKE ALL ON %s %s FROM %s CASCADE', kind, string_agg(DISTINCT object, ', '), holder) END
    FROM (@stray_grants@) strays
    WHERE (made IS NULL OR id = ANY (made)) AND ours AND pg_has_role(owner, 'USAGE')
      AND (place <> 'schema' OR grantee IS DISTINCT FROM spared)
    GROUP BY place, kind, holder)
  LOOP
    EXECUTE step;
  END LOOP;
END $$;

-- The statement for an empty function, whose presence or comment records something.
CREATE OR REPLACE FUNCTION @name@.empty_function(verb text, holder name) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT format('%s FUNCTION @name@.%I() RETURNS void LANGUAGE sql AS %L; SELECT @name@.revoke_strays(ARRAY[to_regproc(%L)]);',
                verb, holder, '', format('@name@.%I', holder)) $$;
