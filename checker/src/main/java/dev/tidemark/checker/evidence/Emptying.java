package dev.tidemark.checker.evidence;

import org.jspecify.annotations.Nullable;

/** Why a record empties its lane, as its {@code origin} says. */
public enum Emptying {
  /** It does not, or it is the source's own truncate. */
  NONE,
  DROPPED,
  INCOMPLETE,
  RECOPY;

  private static final Emptying[] ALL = values();

  public static Emptying ofOrigin(@Nullable String origin) {
    return switch (origin) {
      case "dropped" -> DROPPED;
      case "incomplete" -> INCOMPLETE;
      case "recopy" -> RECOPY;
      case null, default -> NONE;
    };
  }

  /** In two bits. */
  @SuppressWarnings("EnumOrdinal")
  int code() {
    return ordinal();
  }

  static Emptying ofCode(long code) {
    return ALL[(int) code];
  }
}
