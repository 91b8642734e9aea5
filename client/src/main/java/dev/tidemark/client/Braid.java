package dev.tidemark.client;

import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * Merges the lanes of one table by their records' numbers, one position at a time. A partition that
 * several lanes share is in order only within each of them, so it goes by each lane's own next
 * record, wherever that lies.
 */
final class Braid {
  /** A lane's records in its table's topic, or in early. */
  record Strand(Feed feed, Cursor lane) {
    long delivered() {
      return lane.delivered(feed.early);
    }
  }

  private record Next(Strand strand, LaneRecord laneRecord, long number)
      implements Comparable<Next> {
    /** An early change comes before the half of it that is in the table's topic. */
    @Override
    public int compareTo(Next other) {
      return number != other.number
          ? Long.compare(number, other.number)
          : Boolean.compare(other.strand.feed.early, strand.feed.early);
    }
  }

  private final Feeds feeds;
  private final long targetPos;
  private final Predicate<Feed> beginsSearch;
  private final SourcePosition place;
  private final PriorityQueue<Next> heads = new PriorityQueue<>();
  private boolean waits;

  /**
   * @param beginsSearch is asked of a feed that lacks records, and says whether it is fetched again
   * @param strands those whose feeds have their heads at this place
   */
  Braid(
      Feeds feeds,
      long targetPos,
      Predicate<Feed> beginsSearch,
      SourcePosition place,
      List<Strand> strands) {
    this.feeds = feeds;
    this.targetPos = targetPos;
    this.beginsSearch = beginsSearch;
    this.place = place;
    strands.forEach(this::offer);
  }

  /** Whether it takes a fetch to know which record is next. */
  boolean waits() {
    return waits;
  }

  boolean hasNext() {
    return !waits && !heads.isEmpty();
  }

  /**
   * Delivers the next record, or its rows before another lane's. Returns its size, if that ends it.
   */
  long next(List<Change> changes) {
    Next head = heads.remove();
    long through = heads.isEmpty() ? Long.MAX_VALUE : heads.element().number - 1;
    // The rows of a chunk have one number, and may come in any order.
    long toSeq =
        head.laneRecord.seqThrough(Math.max(through, head.number), head.strand.delivered());
    head.strand.feed.take(head.laneRecord, toSeq, changes);
    offer(head.strand);
    return toSeq == head.laneRecord.lastSeq() ? head.laneRecord.bytes() : 0;
  }

  private void offer(Strand strand) {
    Feed feed = strand.feed;
    Cursor lane = strand.lane;
    if (!lane.owes(feed.early)) {
      return;
    }
    LaneRecord first = feed.head();
    if (first == null || feed.lateLaneToFind().isPresent()) {
      waits = true;
      return;
    }
    if (!first.place().equals(place)) {
      return;
    }

    LaneRecord next = feed.nextOf(lane);
    if (next == null) {
      if (!feed.hasAllAt(place, lane)) {
        waits = true;
        if (feeds.isFull(feed)) {
          feeds.scout(feed, lane, place);
        }
      }
    } else if (next.place().equals(place) && feed.isDue(next, targetPos)) {
      waits |= lane.lacksRecordsBefore(next) && beginsSearch.test(feed);
      heads.add(new Next(strand, next, next.numberAfter(strand.delivered())));
    }
  }
}
