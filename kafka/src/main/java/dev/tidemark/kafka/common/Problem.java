package dev.tidemark.kafka.common;

/** Something in Kafka that has lost data, or could, and how to put it right. A note is no fault. */
public record Problem(String what, String fix, boolean note) {
  public Problem(String what, String fix) {
    this(what, fix, false);
  }

  public String sentence() {
    return what + "; " + fix;
  }
}
