package dev.tidemark.copy.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.copy.task.Repair.Records;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private static final List<Records> LANES =
      List.of(
          new Records(0, 5, 4, true),
          new Records(1, 1, 10, true),
          new Records(2, 8, 7, true),
          new Records(3, 100, 106, true),
          new Records(4, 1, 0, true));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 17, 40})
  void thePartsHaveEachRecordOnceAndEachLanesEndOnce(int parts) {
    List<Records> all =
        IntStream.range(0, parts)
            .mapToObj(part -> Records.part(LANES, part, parts))
            .flatMap(List::stream)
            .toList();

    assertThat(each(all)).isEqualTo(each(LANES));
    assertThat(all.stream().filter(Records::last).map(one -> one.lane() + ":" + one.lastSeq()))
        .containsExactly("0:4", "1:10", "2:7", "3:106", "4:0");
    assertThat(all).hasSizeLessThan(LANES.size() + parts);
  }

  private static List<String> each(List<Records> records) {
    return records.stream()
        .flatMap(one ->
            LongStream.rangeClosed(one.firstSeq(), one.lastSeq())
                .mapToObj(seq -> one.lane() + ":" + seq))
        .toList();
  }
}
