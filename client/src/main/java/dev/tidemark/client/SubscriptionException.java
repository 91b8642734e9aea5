package dev.tidemark.client;

/**
 * The subscription cannot go on, and trying again will not help. No message holds a row's value.
 */
public class SubscriptionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SubscriptionException(String message) {
    super(message);
  }
}
