package dev.tidemark.kafka;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.AuthorizationException;

/** Finds the groups of consumers that have yet to read records which are about to be deleted. */
final class LaggingConsumers {
  private static final String RIGHTS = "DESCRIBE on the cluster and on all groups";

  private final Admin admin;
  private final Map<TopicPartition, Long> cuts;
  private final List<String> found = new ArrayList<>();

  private LaggingConsumers(Admin admin, Map<TopicPartition, Long> cuts) {
    this.admin = admin;
    this.cuts = cuts;
  }

  /** A line for each group and partition below its cut, and for whatever cannot be seen. */
  static List<String> of(Admin admin, Map<TopicPartition, Long> cuts) {
    return new LaggingConsumers(admin, cuts).find();
  }

  private List<String> find() {
    // Without this right, Kafka silently lists only the groups that the caller may describe.
    var cluster =
        admin.describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true));
    Set<AclOperation> rights = Futures.await("look up rights", cluster.authorizedOperations());
    if (rights == null || !rights.contains(AclOperation.DESCRIBE)) {
      found.add("Kafka may be hiding consumer groups; run purge as a user with " + RIGHTS);
    }
    for (GroupListing group : Futures.await("list consumer groups", admin.listGroups().all())) {
      try {
        inspect(group);
      } catch (PipelineException e) {
        if (!(e.getCause() instanceof AuthorizationException)) {
          throw e;
        }
        found.add(
            "Kafka hides the offsets of the group %s; run purge as a user with %s"
                .formatted(group.groupId(), RIGHTS));
      }
    }
    return found;
  }

  private void inspect(GroupListing group) {
    String name = group.groupId();
    Map<TopicPartition, Long> offsets = new HashMap<>();
    String what = "read the offsets of " + name;
    if (group.type().equals(Optional.of(GroupType.SHARE))) {
      var asked = admin.listShareGroupOffsets(Map.of(name, new ListShareGroupOffsetsSpec()));
      Futures.await(what, asked.partitionsToOffsetInfo(name))
          .forEach(
              (partition, info) -> offsets.put(partition, info == null ? 0 : info.startOffset()));
    } else {
      Futures.await(what, admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata())
          .forEach((partition, reached) ->
              offsets.put(partition, reached == null ? 0 : reached.offset()));
    }
    if (group.protocol().equals("consumer")) {
      // A member that has committed nothing yet may be anywhere in its partitions.
      Futures.await(what, admin.describeConsumerGroups(List.of(name)).all()).values().stream()
          .flatMap(description -> description.members().stream())
          .flatMap(member -> member.assignment().topicPartitions().stream())
          .forEach(partition -> offsets.putIfAbsent(partition, 0L));
    }
    offsets.forEach((partition, offset) -> {
      if (offset < cuts.getOrDefault(partition, 0L)) {
        found.add(
            "the group %s is at offset %d of %s; let it catch up, or delete it"
                .formatted(name, offset, Purge.describe(partition)));
      }
    });
  }
}
