SELECT @name@.revoke_strays(NULL);
GRANT USAGE ON SCHEMA @name@ TO @role@;
GRANT SELECT ON @name@.tidemark_state TO @role@;
-- pg_dump reads every table and sequence, and the database's owner often makes the backups. The secret is in neither.
GRANT USAGE ON SCHEMA @name@ TO pg_database_owner;
DO $$
BEGIN
  EXECUTE (SELECT format('GRANT SELECT ON %s TO pg_database_owner', string_agg(oid::regclass::text, ', '))
           FROM pg_class WHERE relnamespace = '@name@'::regnamespace AND relkind IN ('r', 'S'));
END $$;
GRANT SELECT, UPDATE ON SEQUENCE @name@.stamp_boot, @name@.stamp_pos TO @role@;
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
