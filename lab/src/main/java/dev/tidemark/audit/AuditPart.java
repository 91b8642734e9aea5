package dev.tidemark.audit;

/** One of the processes that share an {@link Audit}. They count from zero. */
public record AuditPart(int index, int count) {
  public AuditPart {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("there is no part " + index + " among " + count);
    }
  }

  boolean owns(int number) {
    return Math.floorMod(number, count) == index;
  }
}
