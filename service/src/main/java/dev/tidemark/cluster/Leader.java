package dev.tidemark.cluster;

import dev.tidemark.cluster.Signal.Claim;
import dev.tidemark.cluster.Signal.Decree;
import dev.tidemark.cluster.Vitals.Fitness;
import dev.tidemark.cluster.Vitals.Reach;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of a coordinator: it turns the census into decrees. */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final long DECREE_MILLIS = 200;
  private static final int DEPUTIES = 4;

  /** Long enough for the others to notice too, if the source itself is down. */
  private static final long CUT_OFF_MILLIS = 600;

  private final String self;
  private final long term;
  private final Quotas quotas;
  private final Census census;
  private final Consumer<Signal> voice;
  private final Balancer balancer;
  private final Slots slots;
  private final ProbePermit permit = new ProbePermit();
  private final Bulletin bulletin;
  private final Dismissals dismissals;
  private Fitness fittest = Fitness.FIT;
  private long number;
  private long nextDecreeMillis;
  private long notLostMillis;
  private boolean resigned;
  private boolean announcedReady;

  Leader(
      String self,
      long term,
      Quotas quotas,
      Census census,
      @Nullable Decree inherited,
      Consumer<Signal> voice,
      long nowMillis) {
    this.self = self;
    this.term = term;
    this.quotas = quotas;
    this.census = census;
    this.voice = voice;
    Assignment old = inherited == null ? null : inherited.assignment();
    balancer = new Balancer(self, quotas.shards(), old, nowMillis);
    slots = new Slots(quotas.readerSlots(), inherited);
    bulletin = new Bulletin(inherited != null && inherited.prepared());

    dismissals = bulletin.dismissals();
    nextDecreeMillis = nowMillis;
    notLostMillis = nowMillis;
    census.presume(self, 0);
    if (inherited != null) {
      inherit(inherited, nowMillis);
    }
  }

  private void inherit(Decree decree, long nowMillis) {
    Assignment old = decree.assignment();
    number = decree.number();
    fittest = decree.fittest();
    if (decree.heir() == null) {
      census.presume(old.coordinator(), Election.SILENCE_MILLIS);
      dismissals.mayConnect(old.coordinator());
    }
    Roles.holders(old).forEach(node -> census.presume(node, 0));
    decree.draining().keySet().forEach(node -> census.presume(node, 0));
    census.setBusy(Roles.holders(old));
    dismissals.mayConnect(old.relay());
    decree.dismissed().forEach(node -> dismissals.add(node, nowMillis));
    bulletin.setHeadroomBytes(decree.headroomBytes());
  }

  long term() {
    return term;
  }

  Bulletin bulletin() {
    return bulletin;
  }

  /** Whether it has named a successor, and only waits to hear that. */
  boolean resigned() {
    return resigned;
  }

  /** Has the next step decree at once. */
  void hurry() {
    nextDecreeMillis = Long.MIN_VALUE;
  }

  void step(Reach reach, long nowMillis) {
    if (resigned) {
      return;
    }
    for (String node : census.expire()) {
      LOG.info("node {} has fallen silent", node);
      dismissals.died(node, slots.mayHold(node), nowMillis);
      if (node.equals(balancer.relay()) || balancer.mergers().contains(node)) {
        hurry();
      }
    }
    if (reach != Reach.LOST) {
      notLostMillis = nowMillis;
    }
    // A new relay needs the spare connection, as does a new coordinator before it.
    boolean ready = bulletin.prepared() && bulletin.settled();
    if (nowMillis >= nextDecreeMillis || ready != announcedReady) {
      announcedReady = ready;
      nextDecreeMillis = nowMillis + DECREE_MILLIS;
      decree(reach, nowMillis);
    }
  }

  private void decree(Reach reach, long nowMillis) {
    List<Presence> nodes = census.nodes();
    number++;
    Assignment assignment = assign(nodes, reach, nowMillis);
    List<Presence> successors = successors(nodes);
    boolean leaving = nodes.stream().anyMatch(node -> node.id().equals(self) && !node.staying());
    boolean cutOff = nowMillis - notLostMillis >= CUT_OFF_MILLIS;
    String heir =
        successors.stream()
            .filter(node -> leaving || (cutOff && node.reach() == Reach.REACHED))
            .map(Presence::id)
            .findFirst()
            .orElse(null);
    String prober = permit.holder(nodes, reach == Reach.LOST, nowMillis);
    if (prober != null) {
      dismissals.mayConnect(prober);
    }
    voice.accept(
        new Decree(
            term,
            number,
            assignment,
            successors.stream().limit(DEPUTIES).map(Presence::id).toList(),
            heir,
            nodes.size(),
            fittest,
            slots.draining(),
            dismissals.nodes(),
            prober,
            announcedReady,
            bulletin.headroomBytes(),
            bulletin.failover(),
            bulletin.error()));
    if (heir != null) {
      resigned = true;
      voice.accept(new Claim(term + 1, heir, number));
    }
  }

  private Assignment assign(List<Presence> nodes, Reach reach, long nowMillis) {
    boolean sourceIsUp = reach == Reach.REACHED || reach == Reach.UNKNOWN;
    dismissals.review(nodes, self, sourceIsUp, nowMillis);
    bulletin.setReadBytesPerSecond(nodes.stream().mapToLong(Presence::readBytesPerSecond).sum());
    List<Presence> workers = workers(nodes);
    balancer.balance(workers, sourceIsUp, nowMillis);
    int room = Math.max(0, quotas.readerSlots() - bulletin.borrowedSlots());
    slots.plan(workers, room, sourceIsUp, balancer::load);
    slots.grant(nodes, number, dismissals.nodes().isEmpty());
    dismissals.mayConnect(balancer.relay());

    long cap =
        LongStream.of(quotas.readBytesPerSecond(), bulletin.brakeBytesPerSecond())
            .filter(rate -> rate > 0)
            .min()
            .orElse(0);
    Map<String, Integer> readers = slots.granted();
    long capEach = ReadShares.perSlot(cap, nodes, readers);
    Assignment assignment =
        new Assignment(self, balancer.relay(), balancer.mergers(), readers, capEach);
    census.setBusy(Roles.holders(assignment));
    return assignment;
  }

  /** The nodes that may hold work. Until all have been heard, the predecessor's standard holds. */
  private List<Presence> workers(List<Presence> nodes) {
    List<Presence> staying = nodes.stream().filter(Presence::staying).toList();
    if (staying.stream().allMatch(node -> node.beat() != null)) {
      fittest =
          staying.stream().map(Presence::fitness).min(Comparator.naturalOrder()).orElse(fittest);
    }
    return staying.stream().filter(node -> node.fitness().compareTo(fittest) <= 0).toList();
  }

  /** The relay comes last, so that one death rarely takes both roles. */
  private List<Presence> successors(List<Presence> nodes) {
    return nodes.stream()
        .filter(node -> node.available() && !node.id().equals(self))
        .sorted(
            Comparator.<Presence, Boolean>comparing(node -> node.reach() == Reach.LOST)
                .thenComparing(Presence::fitness)
                .thenComparing(node -> node.id().equals(balancer.relay()))
                .thenComparing(node -> balancer.load(node.id()) > 0)
                .thenComparing(Presence::id))
        .toList();
  }
}
