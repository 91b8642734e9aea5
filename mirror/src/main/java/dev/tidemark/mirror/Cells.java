package dev.tidemark.mirror;

/** The source's text for the values that the client hands out. */
public final class Cells {
  private Cells() {}

  public static String text(Object value) {
    return value instanceof Boolean flag ? (flag ? "t" : "f") : value.toString();
  }
}
