package dev.tidemark.client;

/** Kafka no longer holds records that this consumer needs. */
public final class MissingRecordsException extends SubscriptionException {
  private static final long serialVersionUID = 1;

  private final String table;

  MissingRecordsException(String table, String message) {
    super(message);
    this.table = table;
  }

  /** As {@code schema.table}. */
  public String table() {
    return table;
  }
}
