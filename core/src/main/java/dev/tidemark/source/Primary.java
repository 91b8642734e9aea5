package dev.tidemark.source;

/**
 * A server that took a source's writes, on one branch of its log.
 *
 * @param identity as {@link Session#identity}
 * @param timeline as {@link Timeline#id}
 * @param server its address alone; empty if that is not known
 */
public record Primary(String identity, int timeline, String server) {
  /** Whether this one has taken the other's place. */
  public boolean replaces(Primary other) {
    return identity.equals(other.identity) && timeline > other.timeline;
  }
}
