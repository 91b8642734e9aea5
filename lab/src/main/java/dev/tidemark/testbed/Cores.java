package dev.tidemark.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some of this machine's cores, to which {@code taskset} can hold a process. */
public record Cores(List<Integer> numbers) {
  /** A thread that ends just as its turn comes makes {@code taskset} give up. */
  private static final int ATTEMPTS = 5;

  /** Those that this process may use. */
  public static Cores allowed() {
    String answer = taskset(ProcessHandle.current(), "--pid").strip();
    BigInteger mask = new BigInteger(answer.substring(answer.lastIndexOf(' ') + 1), 16);
    return new Cores(IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList());
  }

  /** Throws unless that leaves some. */
  public Cores first(int count) {
    if (count >= numbers.size()) {
      throw new ConfigException("--source-cores must be below " + numbers.size());
    }
    return new Cores(numbers.subList(0, count));
  }

  public Cores without(Cores others) {
    return new Cores(numbers.stream().filter(one -> !others.numbers.contains(one)).toList());
  }

  /** Its later threads and children inherit that. */
  public void confine(ProcessHandle process) {
    taskset(process, "--all-tasks", "--cpu-list", "--pid", list());
  }

  /** A command that runs the given one on these cores. */
  public List<String> running(List<String> command) {
    List<String> confined = new ArrayList<>(List.of("taskset", "--cpu-list", list()));
    confined.addAll(command);
    return confined;
  }

  private String list() {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static String taskset(ProcessHandle process, String... options) {
    List<String> command = new ArrayList<>(List.of(options));
    command.addFirst("taskset");
    command.add(String.valueOf(process.pid()));
    try {
      String output = "";
      for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
        Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
        output = new String(child.getInputStream().readAllBytes(), UTF_8);
        if (child.onExit().join().exitValue() == 0 || !process.isAlive()) {
          return output;
        }
      }
      throw new IllegalStateException(output.strip());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }
}
