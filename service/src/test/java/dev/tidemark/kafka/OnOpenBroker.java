package dev.tidemark.kafka;

import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class's tests one broker that allows everything, until they deny something. */
public abstract class OnOpenBroker {
  protected static Broker broker;
  static Admin admin;

  @BeforeAll
  static void startBroker(@TempDir Path directory) {
    broker =
        Brokers.start(
            directory,
            Ports.freeAddress(),
            Map.of(
                "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                "allow.everyone.if.no.acl.found", "true",
                // So that a test can leave a record that no marker will reach.
                "transaction.partition.verification.enable", "false"));
    admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrap()));
    rule("*", AclOperation.ALL, AclPermissionType.ALLOW);
  }

  @AfterAll
  static void stopBroker() {
    admin.close();
    broker.close();
  }

  protected static AclBinding deny(String topic, AclOperation operation) {
    return rule(topic, operation, AclPermissionType.DENY);
  }

  protected static void revoke(AclBinding rule) {
    Futures.await("revoke", admin.deleteAcls(List.of(rule.toFilter())).all());
    Observe.await(() -> !holds(rule));
  }

  private static AclBinding rule(String topic, AclOperation operation, AclPermissionType type) {
    var rule =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", operation, type));
    Futures.await("add a rule", admin.createAcls(List.of(rule)).all());
    Observe.await(() -> holds(rule));
    return rule;
  }

  private static boolean holds(AclBinding rule) {
    return !Futures.await("look", admin.describeAcls(rule.toFilter()).values()).isEmpty();
  }
}
