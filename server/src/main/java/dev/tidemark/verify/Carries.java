package dev.tidemark.verify;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Carry;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the catalog each table's {@link Carry}, with which its digest can be compared after a
 * migration. Only its whole topic proves one. Once records have expired, the source's word is
 * taken.
 */
record Carries(Verifier.Access access) {

  /** Empty unless one is on record for the lanes as they stand. */
  Optional<Carry> of(TableAudit audit) {
    return Optional.ofNullable(catalog().tables().get(audit.placement().table()))
        .flatMap(record -> Optional.ofNullable(record.carry()))
        .filter(carry -> carry.lanes().equals(audit.basis()));
  }

  void store(TableAudit audit, Carry carry) {
    catalog()
        .update(
            List.of(audit.placement().table()),
            (_, record) -> record == null ? null : record.withCarry(carry));
  }

  /** Whether nothing but an unknown carry need stand between the checksum and the source. */
  static boolean mayTrust(TableAudit audit, long barrier) {
    return audit.hasCarry()
        && audit.flaws().isEmpty()
        && audit.sawAllBelow(barrier)
        && audit.balance().sum().rows() == 0;
  }

  /** Takes the difference for the carry, and returns what the operator must know. */
  String trust(TableAudit audit) {
    Placement table = audit.placement();
    long pos = access.progress().pos(table.shards().getFirst());
    store(audit, new Carry(audit.basis(), Digest.EMPTY.minus(audit.balance().sum()), pos));
    return "only its number of rows was compared, as its columns have changed and old records have expired; for the values, verify has taken the source's word at position %d, and will compare from there on"
        .formatted(pos);
  }

  static Optional<String> note(@Nullable Carry carry) {
    return Optional.ofNullable(carry)
        .filter(known -> known.trustedPos() != 0)
        .map(known ->
            "it is exact since position %d, where verify took the source's word for its values"
                .formatted(known.trustedPos()));
  }

  private Catalog catalog() {
    return access.control().pipeline().catalog();
  }
}
