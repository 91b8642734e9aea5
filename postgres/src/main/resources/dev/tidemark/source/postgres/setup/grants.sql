REVOKE ALL ON ALL ROUTINES IN SCHEMA @name@ FROM PUBLIC;
-- Default privileges may have opened the new schema to others. A former role keeps its rights while
-- it has the slot, as its nodes are still at work. It can read the marks in the log in any case.
DO $$
DECLARE
  other text;
BEGIN
  FOR other IN
    SELECT CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_namespace, aclexplode(nspacl || (
      SELECT relacl FROM pg_class WHERE oid = '@name@.tidemark_state'::regclass))
    WHERE nspname = '@name@' AND grantee <> nspowner AND NOT EXISTS (
      SELECT FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
      WHERE slot_name = '@name@' AND usesysid = grantee)
  LOOP
    EXECUTE format('REVOKE ALL ON @name@.tidemark_state FROM %s', other);
    EXECUTE format('REVOKE ALL ON SCHEMA @name@ FROM %s', other);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA @name@ TO @role@;
GRANT SELECT ON @name@.tidemark_state TO @role@;
GRANT EXECUTE ON FUNCTION @name@.version, @name@.guard, @name@.has_secret, @name@.accepted_guard,
  @name@.accept_guard, @name@.mark, @name@.probe, @name@.log_restart_point, @name@.describe, @name@.bytewise,
  @name@.describe_since, @name@.describe_all, @name@.initial, @name@.parts, @name@.unsettled, @name@.mine, @name@.running, @name@.ahead,
  @name@.note_slot, @name@.pad_log, @name@.relayed, @name@.relayed_here, @name@.catalog_reach, @name@.seq_base, @name@.request, @name@.edit_gates,
  @name@.attachments, @name@.rights, @name@.note_rights, @name@.receipts, @name@.prepare_receipts,
  @name@.keyless_until, @name@.known_floor, @name@.touch_catalog, @name@.set_floor, @name@.adopt_slot, @name@.has_saved_snapshot,
  @name@.capture_role, @name@.note_capture_role, @name@.odd_money, @name@.shut_out,
  @name@.published, @name@.publish, @name@.publish_together, @name@.clash, @name@.publish_generated_columns, @name@.fill_reserve,
  @name@.precedes_slot, @name@.singles, @name@.groups_of_singles, @name@.empty_singles, @name@.tables_to_refit, @name@.refit_single, @name@.drop_single,
  @name@.clearance, @name@.confirm_clearance, @name@.keep_code_out, @name@.plan_key, @name@.event_triggers,
  @name@.record_inspector, @name@.changed_blocks, @name@.tells_pages,
  @name@.lock_tables, @name@.contested, @name@.log_edits, @name@.created_here, @name@.guarded_parts,
  @name@.may_have_lost_right, @name@.decoded_until, @name@.message_copies, @name@.trim_copies,
  @name@.roles_of, @name@.has_kept_rights, @name@.protect_writes, @name@.select_tables, @name@.spares_readable TO @role@;
