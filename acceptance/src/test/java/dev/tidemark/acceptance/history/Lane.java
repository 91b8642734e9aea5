package dev.tidemark.acceptance.history;

public record Lane(Table table, int number) {
  @Override
  public String toString() {
    return table + "/" + number;
  }
}
