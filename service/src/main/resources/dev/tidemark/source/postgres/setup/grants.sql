REVOKE ALL ON ALL FUNCTIONS IN SCHEMA @name@ FROM PUBLIC;
-- Default privileges may have opened the new schema to others.
DO $$
DECLARE
  other text;
BEGIN
  FOR other IN
    SELECT CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_namespace, aclexplode(nspacl) WHERE nspname = '@name@' AND grantee <> nspowner
  LOOP
    EXECUTE format('REVOKE ALL ON SCHEMA @name@ FROM %s', other);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA @name@ TO @role@;
GRANT SELECT ON @name@.tidemark_state TO @role@;
GRANT EXECUTE ON FUNCTION @name@.guard, @name@.accept_guard, @name@.mark, @name@.describe,
  @name@.published, @name@.bytewise, @name@.publish, @name@.log_restart_point TO @role@;
