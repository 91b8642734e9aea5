package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** One table's records are parked from offset 0 on, and another's from 10 to 20. */
class LostBacklogTest {
  private static final NoOutlet OUTLET = new NoOutlet(new Destination("p.early", 0));

  @Test
  void aLostBeginningFailsOnlyTheTableThatHadRecordsThere() {
    assertThat(failed(new Parked(10, 21))).containsExactly("first");
  }

  @Test
  void aLostEndFailsBoth() {
    assertThat(failed(new Parked(0, 15))).containsExactly("first", "second");
  }

  private static Set<String> failed(Parked kafka) {
    Offsets saved = new Offsets(new TreeMap<>(), new TreeMap<>());
    saved.next().put(OUTLET.parked(), new Offsets.Next(1, 21));
    saved.backlogs().put(track("first"), new Backlog(0, 9, 100, "denied"));
    saved.backlogs().put(track("second"), new Backlog(10, 20, 100, "denied"));
    return new Takeover(kafka, new Delivery<>(OUTLET)).run(saved).holes().tables();
  }

  private static Track track(String table) {
    return new Track(new Destination("p." + table, 0), table);
  }

  private record Parked(long parkedStart, long end) implements Takeover.Partitions {
    @Override
    public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
      return Map.of(OUTLET.parked(), new Offsets.Next(1, end));
    }

    @Override
    public void read(Map<Destination, CommitScan> scans) {
      for (CommitScan scan : scans.values()) {
        scan.begin(end - 1);
        scan.marker(end - 1, 1, true);
      }
    }

    @Override
    public Set<Destination> destinations() {
      return Set.of();
    }

    @Override
    public Set<String> tablesIn(Destination destination) {
      return Set.of();
    }

    @Override
    public Map<Destination, Long> starts(Set<Destination> destinations) {
      return Map.of();
    }

    @Override
    public void save(Offsets offsets) {}

    @Override
    public long journalEnd() {
      return 0;
    }
  }
}
