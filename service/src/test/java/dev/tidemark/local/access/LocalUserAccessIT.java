package dev.tidemark.local.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.config.Config;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Ports;
import dev.tidemark.store.client.StoreClient;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stock clients of several users against the broker of {@code up}, and the store. Only root can
 * change user.
 */
class LocalUserAccessIT {
  private static final String SERVED = "create: done, write: done, read: done, delete: done";

  @TempDir Path directory;
  private final String bootstrap = Ports.freeAddress();

  @Test
  void onlyItsOwnUserAndThoseListedAreServed() throws Exception {
    LocalCluster cluster = new LocalCluster(directory.resolve("run"));
    cluster.startBroker(config("['4001']"));
    try (JavaProcess _ = cluster.broker().orElseThrow()) {
      assertThat(Client.tryAll(bootstrap)).isEqualTo(SERVED);
      assertThat(Files.getPosixFilePermissions(directory.resolve("run/broker/data")))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));

      assumeTrue(SocketOwner.self().equals(Optional.of("0")));
      String classPath = readableClassPath(Client.class);
      assertThat(tryAs(4001, classPath, Client.class)).isEqualTo(SERVED);
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
        admin.createTopics(List.of(new NewTopic("rows", 1, (short) 1))).all().get();
        assertThat(tryAs(4002, classPath, Client.class))
            .isEqualTo(SERVED.replace("done", "refused"));
        assertThat(admin.listTopics().names().get()).containsExactly("rows");
      }
    }
  }

  @Test
  void aStoreWithNoSecretServesOnlyItsOwnUser() throws Exception {
    Path data = directory.resolve("store");
    String[] command = {"store", "--dir", data.toString(), "--listen", bootstrap};
    try (var store = JavaProcess.tidemark(directory.resolve("store.log"), List.of(), command)) {
      store.awaitOutput("ready", Duration.ofMinutes(1));
      assertThat(StoreUser.logIn(bootstrap)).isEqualTo("served");
      assertThat(Files.getPosixFilePermissions(data))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));

      assumeTrue(SocketOwner.self().equals(Optional.of("0")));
      assertThat(tryAs(4002, readableClassPath(StoreUser.class), StoreUser.class))
          .contains("the store serves only its own user");
    }
  }

  @Test
  void anUnknownUserIsNamed() {
    assertThatThrownBy(() -> new LocalCluster(directory).startBroker(config("['nobdy']")))
        .hasMessage("the broker cannot admit nobdy: no such user");
  }

  /** The address is one that is set aside for documentation, and nothing connects to it. */
  @Test
  void theBrokerOpensToTheNetworkOnlyIfTheConfigSaysSo() {
    InetSocketAddress outside = InetSocketAddress.createUnresolved("192.0.2.1", 9092);
    assertThatThrownBy(() -> LocalUserAccess.requireConsent(outside, List.of("4001")))
        .hasMessageContaining("embedded_users = [\"*\"]");
    LocalUserAccess.requireConsent(outside, List.of("*"));
    LocalUserAccess.requireConsent(config("[]").kafka().address(), List.of());
  }

  private Config config(String users) {
    return Config.parse(
        "name = 'p'\nsource.url = 'store://unused'\n[kafka]\nembedded = true\n"
            + "bootstrap = '%s'\nembedded_users = %s".formatted(bootstrap, users));
  }

  /** The build's own jars may lie in a home folder. */
  private String readableClassPath(Class<?> program) throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    List<String> entries = new ArrayList<>(List.of(directory.toString()));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.matches(".*/(kafka-clients|slf4j-api|jackson|lz4-java|tidemark)[^/]*jar")) {
        Path jar = Path.of(entry);
        entries.add(Files.copy(jar, directory.resolve(jar.getFileName())).toString());
      }
    }
    Path client = directory.resolve(program.getName().replace('.', '/') + ".class");
    Files.createDirectories(client.getParent());
    try (var bytes = program.getResourceAsStream(client.getFileName().toString())) {
      Files.copy(bytes, client);
    }
    return String.join(File.pathSeparator, entries);
  }

  private String tryAs(int userId, String classPath, Class<?> program) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(
                "setpriv",
                "--reuid=" + userId,
                java,
                "-XX:-UsePerfData",
                "-cp",
                classPath,
                program.getName(),
                bootstrap)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
  }

  static final class StoreUser {
    private StoreUser() {}

    public static void main(String[] arguments) {
      System.out.println(logIn(arguments[0]));
    }

    static String logIn(String address) {
      try (StoreClient _ = StoreClient.connect("store://" + address, "test")) {
        return "served";
      } catch (RuntimeException e) {
        return String.valueOf(e.getMessage());
      }
    }
  }

  /** Creating and deleting go through the controller, and the others do not. */
  static final class Client {
    private Client() {}

    public static void main(String[] arguments) throws Exception {
      System.out.println(tryAll(arguments[0]));
    }

    static String tryAll(String bootstrap) throws Exception {
      Map<String, Object> kafka = Map.of("bootstrap.servers", bootstrap);
      TopicPartition rows = new TopicPartition("rows", 0);
      try (Admin admin = Admin.create(kafka);
          var out = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer());
          var in = new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
        in.assign(List.of(rows));
        in.seek(rows, 0);
        return String.join(
            ", ",
            attempt(
                "create",
                () -> admin.createTopics(List.of(new NewTopic("rows", 1, (short) 1))).all().get()),
            attempt("write", () -> out.send(new ProducerRecord<>("rows", "a row")).get()),
            attempt("read", () -> in.poll(Duration.ofSeconds(60)).iterator().next()),
            attempt("delete", () -> admin.deleteTopics(List.of("rows")).all().get()));
      }
    }

    private static String attempt(String what, Callable<?> call) throws Exception {
      try {
        call.call();
        return what + ": done";
      } catch (ExecutionException | RuntimeException e) {
        for (Throwable cause = e; cause != null; cause = cause.getCause()) {
          if (cause instanceof AuthorizationException) {
            return what + ": refused";
          }
        }
        throw e;
      }
    }
  }
}
