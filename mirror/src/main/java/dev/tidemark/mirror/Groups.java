package dev.tidemark.mirror;

import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the names that must change together: a root with its partitions, between which rows move, a
 * parent with its children, and the two names of a renamed table.
 */
final class Groups {
  private record Identity(String id) {}

  private final Map<Object, Object> links = new HashMap<>();

  private Groups() {}

  static Collection<List<Member>> of(Collection<Member> members) {
    Groups groups = new Groups();
    members.forEach(groups::link);
    Map<Object, List<Member>> found = new LinkedHashMap<>();
    for (Member member : members) {
      found.computeIfAbsent(groups.head(member.table().name), _ -> new ArrayList<>()).add(member);
    }
    return found.values();
  }

  private void link(Member member) {
    String name = member.table().name;
    Holdings holdings = member.table().holdings;
    Optional.ofNullable(member.root()).ifPresent(root -> join(name, root.toString()));
    Optional.ofNullable(member.parent()).ifPresent(root -> join(name, root.toString()));
    member.ancestors().forEach(ancestor -> join(name, ancestor.toString()));
    holdings.ancestors().forEach(ancestor -> join(name, ancestor.toString()));
    if (holdings.haveEndedLanes()) {
      Optional.ofNullable(holdings.lastRoot()).ifPresent(root -> join(name, root.toString()));
    }
    Optional.ofNullable(holdings.storage())
        .filter(storage -> storage.layout().isOfATable())
        .ifPresent(storage -> join(name, new Identity(storage.layout().identity())));
    Optional.ofNullable(member.position())
        .filter(_ -> !member.isGone())
        .flatMap(position -> position.schema().map(Schema::identity))
        .ifPresent(identity -> join(name, new Identity(identity)));
  }

  private void join(Object one, Object other) {
    Object head = head(one);
    Object otherHead = head(other);
    if (!head.equals(otherHead)) {
      links.put(head, otherHead);
    }
  }

  private Object head(Object start) {
    Object head = start;
    for (Object next = links.get(head); next != null; next = links.get(head)) {
      head = next;
    }
    for (Object step = start; !step.equals(head); ) {
      step = requireNonNull(links.put(step, head));
    }
    return head;
  }
}
