package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stauts                              | did you mean status?
          status --config a --jsno            | did you mean --json?
          status                              | --config
          status --config absent.toml         | absent.toml: no such file
          up --config a --dir d --nodes many  | --nodes
          up --config a --dir d --nodes 0     | --nodes must be from 1
          resnapshot --config a --all t       | either the tables' names or --all
          pause --config a --timeout -1       | --timeout must not be negative
          load --url mysql://db               | --url: the URL must begin with
          broker --dir d --bootstrap nowhere  | --bootstrap must be host:port
          """)
  void badUsageIsOneLineAndExitsTwo(String line, String message) {
    CommandResult result = CommandResult.of(List.of(line.split(" ")));
    assertThat(result.code()).isEqualTo(2);
    assertThat(result.err()).startsWith("tidemark: ").contains(message).hasLineCount(1);
    assertThat(result.out()).isEmpty();
  }

  @Test
  void completionKnowsTheCommandsAndTheirOptions() {
    assertThat(CommandResult.of(List.of("completion")).succeeded().out())
        .contains("_picocli_tidemark_resnapshot", "--wait-live");
  }
}
