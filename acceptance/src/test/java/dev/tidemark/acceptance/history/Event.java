package dev.tidemark.acceptance.history;

/**
 * A record of any format, with the fields of json.
 *
 * @param key the id in its Kafka key, or null
 * @param brokerMillis when the broker appended it, by the broker's clock
 */
public record Event(
    Lane lane,
    long seq,
    int part,
    long pos,
    String op,
    long count,
    Row before,
    Row after,
    Long txid,
    String origin,
    boolean last,
    boolean exact,
    String key,
    long brokerMillis,
    long arrivalMillis) {

  public static final String TOMBSTONE = "tombstone";

  public Event at(long otherPos) {
    return new Event(
        lane,
        seq,
        part,
        otherPos,
        op,
        count,
        before,
        after,
        txid,
        origin,
        last,
        exact,
        key,
        brokerMillis,
        arrivalMillis);
  }

  public boolean is(String operation) {
    return op.equals(operation);
  }

  public boolean isBusiness() {
    return origin == null && (is("insert") || is("update") || is("delete"));
  }
}
