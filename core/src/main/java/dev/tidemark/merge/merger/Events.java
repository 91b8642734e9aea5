package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * Which changes under a lane's name are events. A lane drops a change only while it does not
 * {@linkplain #following follow} its table, and then it cannot follow one again, or end, without
 * announcing a gap that reaches back to where it stopped, unless the log shows that there was none.
 *
 * <pre>
 * missing ── a start: a gap ──► joining ── barrier: the gap is extended ──► steady
 *  ▲   ▲                           │                                        │  ▲
 *  │   └────────── a break ────────┴────────────────────────────────────────┤  │
 *  └── a claim to the name ── vacant ◄──────── a drop or a rename ──────────┘  │
 *                               └──────────────── a birth ─────────────────────┘
 * </pre>
 *
 * <p>A source decides whether to log a change when it is made, not when it commits. So a
 * transaction that was open while the table was not logged can commit after the start and still
 * lack changes. While joining, the changes that do arrive are events, but the gap stays open.
 *
 * <p>{@code to} is the position up to which every change is an event, or is in an announced gap.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
sealed interface Events {
  /** The lane has heard of no table under its name. */
  record Unseen() implements Events {}

  /**
   * Some table may have had changes under the name that are no events.
   *
   * @param claimant the only relation that can have had the name since; zero if that is unknown
   * @param renamedAt where the log showed it taking the name; zero if it did not
   */
  record Missing(long to, long claimant, long renamedAt) implements Events {
    Missing(long to) {
      this(to, 0, 0);
    }
  }

  /** No table is known to have had the name since, so nothing is missed. */
  record Vacant(long to, Departure departure) implements Events {}

  record Joining(long to) implements Events {}

  record Steady() implements Events {}

  /** How a name came to be vacant. */
  enum Departure {
    RENAMED,
    DROPPED,
    RETIRED,
    /** The name has other lanes now, which account for whatever table has it. */
    MOVED,
    /** The name still has other lanes, from which its table is about to move here. */
    AWAITED
  }

  /** What can happen to it. */
  sealed interface Fact {}

  /** Changes above this position may be lacking. */
  record Break(long above) implements Fact {}

  /** This relation has the name. With {@code renamed}, it takes it in this very transaction. */
  record Claim(long relation, boolean renamed) implements Fact {}

  /**
   * This relation takes the name here, and cannot be followed yet. With {@code awaitsGrant}, the
   * log will tell at the grant whether it has had any change.
   */
  record Block(long relation, boolean awaitsGrant) implements Fact {}

  /** This relation takes the name here, and each of its changes from here on is in the log. */
  record Birth(long relation, boolean late, boolean renamed) implements Fact {}

  /** With {@code onTime}, no earlier change is owed to consumers. */
  record Start(boolean onTime) implements Fact {}

  /** The facts that carry nothing. All but the barrier are of the table that it last followed. */
  enum Simple implements Fact {
    /** Every transaction that was open at the start has ended. */
    BARRIER,
    RENAME,
    DROP,
    RETIRE,
    MOVE,
    AWAIT
  }

  /** With {@code gap}, the stretch from the earlier state's {@code to} up to here is announced. */
  record Outcome(Events next, boolean gap) {}

  default Outcome after(Fact fact, long pos) {
    long to = eventsTo(pos);
    Events next =
        switch (fact) {
          case Break(long above) ->
              new Missing(this instanceof Steady ? above : Math.min(to, above));
          case Claim(long relation, boolean renamed) ->
              switch (this) {
                case Vacant vacant when vacant.departure() == Departure.MOVED -> this;
                case Unseen _, Vacant _ -> new Missing(to, relation, renamed ? pos : 0);
                case Missing missing when missing.claimant() != relation -> new Missing(to);
                case Missing _, Joining _, Steady _ -> this;
              };
          case Block(long relation, _) ->
              isFreeFor(relation, pos)
                  ? new Missing(pos - 1, relation, 0)
                  : new Missing(to, isClaimedBy(relation) ? relation : 0, 0);
          case Birth _ -> new Steady();
          case Start(boolean onTime) ->
              onTime ? new Steady() : following() ? this : new Joining(to);
          case Simple.BARRIER -> this instanceof Joining ? new Steady() : this;
          case Simple.RENAME -> leaving(Departure.RENAMED, to);
          case Simple.DROP -> leaving(Departure.DROPPED, to);
          case Simple.RETIRE -> new Vacant(to, Departure.RETIRED);
          case Simple.MOVE -> new Vacant(to, Departure.MOVED);
          case Simple.AWAIT -> this instanceof Unseen ? new Vacant(to, Departure.AWAITED) : this;
        };
    boolean gap =
        switch (fact) {
          case Birth(long relation, boolean late, boolean renamed) ->
              late || !(isFreeFor(relation, pos) || (isClaimedBy(relation) && !renamed));
          case Start(boolean onTime) -> !onTime && !following();
          case Simple.BARRIER -> this instanceof Joining;
          case Simple.RETIRE, Simple.MOVE -> !(this instanceof Vacant) && to < pos - 1;
          default -> false;
        };
    return new Outcome(next, gap);
  }

  default boolean following() {
    return this instanceof Joining || this instanceof Steady;
  }

  default boolean left(Departure how) {
    return this instanceof Vacant vacant && vacant.departure() == how;
  }

  /** Its {@code to}, during the transaction at {@code pos}. */
  default long eventsTo(long pos) {
    return switch (this) {
      case Unseen _ -> 0;
      case Missing missing -> missing.to();
      case Vacant vacant -> vacant.to();
      case Joining(long to) -> to;
      case Steady _ -> pos - 1;
    };
  }

  private Events leaving(Departure how, long to) {
    return this instanceof Steady ? new Vacant(to, how) : following() ? new Missing(to) : this;
  }

  /** Whether no change has been missed by the time that this relation takes the name. */
  private boolean isFreeFor(long relation, long pos) {
    return this instanceof Missing missing
        ? missing.claimant() == relation && missing.renamedAt() == pos
        : !(this instanceof Joining);
  }

  private boolean isClaimedBy(long relation) {
    return this instanceof Missing missing && missing.claimant() == relation;
  }
}
