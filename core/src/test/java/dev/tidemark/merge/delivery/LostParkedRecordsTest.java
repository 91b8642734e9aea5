package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** One table has parked the offsets 0 and 1, and another then 3 and 4. */
class LostParkedRecordsTest {
  private static final NoOutlet OUTLET = new NoOutlet(new Destination("p.early", 0));
  private static final Offsets.Next END = new Offsets.Next(1, 6);

  private final Delivery<String> delivery = new Delivery<>(OUTLET);

  @Test
  void aTableThatWasParkedAfterTheLossKeepsItsRecords() {
    assertThat(takeOver(3)).isEqualTo(new Holes(Set.of("p.first"), Set.of("first"), false));
    assertThat(delivery.parkedTables()).containsExactly("second");
  }

  @Test
  void oneLostRecordOfItsOwnFailsItToo() {
    assertThat(takeOver(4).tables()).containsExactly("first", "second");
    assertThat(delivery.parkedTables()).isEmpty();
  }

  private Holes takeOver(long parkedStart) {
    Offsets saved = new Offsets(new TreeMap<>(Map.of(OUTLET.parked(), END)), new TreeMap<>());
    saved.backlogs().put(track("first"), new Backlog(0, 2, 20, "denied"));
    saved.backlogs().put(track("second"), new Backlog(3, 5, 20, "denied"));
    return new Takeover(new Kafka(parkedStart), delivery).run(saved).holes();
  }

  private static Track track(String table) {
    return new Track(new Destination("p." + table, 0), table);
  }

  private record Kafka(long parkedStart) implements Takeover.Partitions {
    @Override
    public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
      return Map.of(OUTLET.parked(), END);
    }

    @Override
    public void read(Map<Destination, CommitScan> scans) {
      scans.values().forEach(scan -> scan.marker(scan.from(), 1, true));
    }

    @Override
    public Map<Destination, Long> starts(Set<Destination> destinations) {
      return Map.of();
    }

    @Override
    public void save(Offsets offsets) {}

    @Override
    public Set<Destination> destinations() {
      return Set.of();
    }

    @Override
    public Set<String> tablesIn(Destination destination) {
      return Set.of();
    }

    @Override
    public long journalEnd() {
      return 0;
    }
  }
}
