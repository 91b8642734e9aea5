package dev.tidemark.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.Main;
import dev.tidemark.testing.PostgresBinaries;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class TrialIT {
  @TempDir Path work;

  @Test
  void timesTheNodesOfAGivenLauncherBesideWritersAndChecksTheirOutput() throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "trial --tables 12 --rows 30000 --shape prose --skew 0.5 --hard-cases 0 --rate 500 --control-seconds 2 --nodes 1"
                    .split(" ")));
    arguments.add("--repair");
    arguments.add("--launcher=" + launcher());
    arguments.add("--postgres-bin=" + PostgresBinaries.directory());
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int code =
        Main.run(new PrintWriter(out), new PrintWriter(err), arguments.toArray(String[]::new));

    assertThat(code).as(err + "\n" + out).isZero();
    JsonNode result = new JsonMapper().readTree(out.toString());
    assertThat(result.at("/verdict/exact").asBoolean()).isTrue();
    assertThat(result.at("/verdict/tables").asInt()).isEqualTo(12);
    JsonNode figures = result.get("figures");
    assertThat(figures.get("rows").asLong())
        .isBetween(30_000L, result.at("/verdict/rows").asLong());
    assertThat(figures.get("bytes_per_row").asLong()).isGreaterThan(200);
    assertThat(figures.at("/cpu_seconds_per_million_rows/nodes").asDouble()).isPositive();
    assertThat(figures.at("/writers/during/seconds").asDouble())
        .isPositive()
        .isLessThanOrEqualTo(figures.get("seconds").asDouble() + 0.02);
    assertThat(figures.get("repair_seconds").asDouble()).isPositive();
    for (String period : List.of("before", "during", "after")) {
      assertThat(figures.at("/writers/" + period + "/latency/samples").asLong()).isPositive();
    }
  }

  private Path launcher() throws IOException {
    Path script =
        Files.writeString(
            work.resolve("tidemark"),
            "#!/bin/sh\nexec '%s/bin/java' -Xmx256m --enable-native-access=ALL-UNNAMED -cp '%s' %s \"$@\"\n"
                .formatted(
                    System.getProperty("java.home"),
                    System.getProperty("java.class.path"),
                    Main.class.getName()));
    return Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
  }
}
