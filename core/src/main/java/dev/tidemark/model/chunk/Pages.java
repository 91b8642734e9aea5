package dev.tidemark.model.chunk;

/** The pages of a change's old row and of its new row. */
public record Pages(Page before, Page after) {
  public static final Pages UNKNOWN = new Pages(Page.UNKNOWN, Page.UNKNOWN);
}
