package dev.tidemark.kafka.protocol.connection;

import java.lang.reflect.Field;

/** Reaches the parts of Kafka's clients for which they have no setting. */
final class ClientFields {
  private ClientFields() {}

  /** Follows the fields of these names. */
  static Object get(Object start, String... path) {
    Object owner = start;
    try {
      for (String name : path) {
        owner = field(owner, name).get(owner);
      }
      return owner;
    } catch (ReflectiveOperationException e) {
      throw hidden(String.join(".", path), e);
    }
  }

  static void set(Object owner, String name, Object value) {
    try {
      field(owner, name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw hidden(name, e);
    }
  }

  static LinkageError hidden(String name, ReflectiveOperationException cause) {
    return new LinkageError("this version of Kafka's client hides its " + name, cause);
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
