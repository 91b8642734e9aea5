package dev.tidemark.source.postgres.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitPlacesTest {
  private final CommitPlaces places = new CommitPlaces(0x200, 0x400);

  @Test
  void onlyTheCommitsInTheStretchAreFound() {
    hear(commit(7), place(7, "0/100"));
    hear(commit(8), place(5, "0/200"), place(8, "0/200"));
    hear("forced transaction 4294967295 to do timetravel", place(5, "0/3F8"));
    hear(commit(9), place(9, "0/400"));

    assertThat(places.found().orElseThrow()).isEqualTo(Map.of(0x200L, 8, 0x3F8L, -1));
  }

  @Test
  void noticesInOtherWordsGiveNoAnswer() {
    hear("committed 8 with catalog changes", place(8, "0/200"), "committed 9", place(9, "0/400"));

    assertThat(places.found()).isEmpty();
  }

  @Test
  void aCommitWithNoPlaceSpoilsTheAnswer() {
    hear(commit(7), place(7, "0/100"), commit(8), commit(9), place(9, "0/400"));

    assertThat(places.found()).isEmpty();
  }

  private void hear(String... notices) {
    Stream.of(notices).forEach(places::hasEnough);
  }

  private static String commit(int xid) {
    return "found top level transaction %d, with catalog changes".formatted(xid);
  }

  private static String place(int xid, String pos) {
    return "adding a new snapshot and invalidations to %d at %s".formatted(xid, pos);
  }
}
