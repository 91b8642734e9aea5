package dev.tidemark.merge.delivery;

import dev.tidemark.model.progress.ShardProgress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Function;

/** For an owner that ends before it has written anything. */
record NoOutlet(Destination early) implements Outlet<String> {
  @Override
  public Map<Destination, Appended> append(Map<Destination, List<Item<String>>> records) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Written park(List<Item<String>> records) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<Item<String>> read(long from, long end) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> Future<T> aside(Function<PartitionReader, T> look) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void trim(long offset) {}

  @Override
  public Optional<ShardProgress> lastReport() {
    return Optional.empty();
  }

  @Override
  public Destination parked() {
    return new Destination("p._parked", 0);
  }

  @Override
  public long nowMillis() {
    return 0;
  }
}
