package dev.tidemark.local;

import java.nio.file.Path;
import kafka.Kafka;
import kafka.tools.StorageTool;

/** Formats a broker's storage if it is new, and runs the broker in this JVM until it is stopped. */
public final class BrokerMain {
  /** Brokers that start on their own must agree on it. */
  private static final String CLUSTER_ID = "dGlkZW1hcmstYnJva2VyIQ";

  private BrokerMain() {}

  public static void main(String[] arguments) {
    LogRotation.start();
    run(Path.of(arguments[0]));
  }

  public static void run(Path propertiesFile) {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    System.setProperty("org.slf4j.simpleLogger.log.kafka.server.KafkaRaftServer", "info");
    String file = propertiesFile.toString();
    String[] format = {"format", "--ignore-formatted", "-t", CLUSTER_ID, "-c", file};
    if (StorageTool.execute(format, System.out) != 0) {
      throw new IllegalStateException("cannot format the storage named in " + file);
    }
    Kafka.main(new String[] {file});
  }
}
