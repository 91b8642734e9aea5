package dev.tidemark.kafka;

/** Something in Kafka that has lost data, or could, and how to put it right. */
public record Problem(String what, String fix) {
  public String sentence() {
    return what + "; " + fix;
  }
}
