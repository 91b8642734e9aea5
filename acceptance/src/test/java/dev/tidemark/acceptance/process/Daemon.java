package dev.tidemark.acceptance.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A tidemark command that runs until it is signalled, and can be started again. */
public final class Daemon implements AutoCloseable {
  /** Many JVMs share the cores, and none lives long enough to repay the optimizing compiler. */
  public static final String SMALL = "-Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1";

  private final ProcessBuilder builder;
  private final Path log;
  private final Thread cleanUp = new Thread(this::kill);
  private volatile Process process;

  public Daemon(Installation installation, String name, String... arguments) throws IOException {
    this(SMALL, installation, name, arguments);
  }

  public Daemon(String javaOptions, Installation installation, String name, String... arguments)
      throws IOException {
    log = installation.folder().resolve(name + ".log");
    builder =
        installation
            .command(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("TIDEMARK_JAVA_OPTS", javaOptions);
    start();
    Runtime.getRuntime().addShutdownHook(cleanUp);
  }

  public static void whileDead(List<Daemon> daemons, Deed deed) throws Exception {
    daemons.forEach(Daemon::kill);
    deed.run();
    for (Daemon daemon : daemons) {
      daemon.start();
    }
  }

  public static void whileFrozen(List<Daemon> daemons, Deed deed) throws Exception {
    for (Daemon daemon : daemons) {
      daemon.freeze();
    }
    deed.run();
    for (Daemon daemon : daemons) {
      daemon.thaw();
    }
  }

  public void start() throws IOException {
    process = builder.start();
  }

  public long pid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  public void terminate() throws Exception {
    process.destroy();
    process.onExit().get(1, TimeUnit.MINUTES);
  }

  public void freeze() throws Exception {
    signal("STOP");
  }

  public void thaw() throws Exception {
    signal("CONT");
  }

  private void signal(String name) throws Exception {
    assertThat(isAlive()).as("%s runs", log).isTrue();
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid()).start().waitFor())
        .isZero();
  }

  public String log() throws IOException {
    return new String(Files.readAllBytes(log), UTF_8);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    kill();
  }
}
