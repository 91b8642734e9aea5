package dev.tidemark.output.encoding;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Conversion;
import dev.tidemark.model.row.FormerValue;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.output.SchemasReader;
import dev.tidemark.output.debezium.FormerTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The shapes in which a lane's records were written, and what later alterations have made of their
 * rows. It goes by the schemas topic, as a reading may begin anywhere and debezium has no alter.
 */
public final class FormerShapes {
  /** The records between two alterations. {@code capture} decodes them. */
  public record Stretch(long lastSeq, Capture capture, UnaryOperator<Slice> toPresent) {}

  /** Takes the values of the lane's records in order. */
  public interface Decoder {
    void accept(long seq, Slice value);
  }

  private record Step(long seq, Shape from, Alteration alteration, Shape to) {
    /** In debezium, a value that its new type cannot write remembers its old one. */
    Conversion conversion(Format format) {
      List<Conversion.Source> sources =
          new ArrayList<>(alteration.conversion(from.names(), to.names()).sources());
      retyped(format)
          .forEach((was, now) -> {
            if (!now.canWrite(was)) {
              int place = to.columns().indexOf(now);
              sources.set(place, sources.get(place).writtenAs(FormerTypes.nameOf(was)));
            }
          });
      for (String name : alteration.rename().keySet()) {
        if (!from.names().contains(name)) {
          sources.set(
              to.names().indexOf(name), new Conversion.Source(-1, FormerValue.UNKNOWN.cell()));
        }
      }
      return new Conversion(sources);
    }

    boolean changesImages(Format format) {
      return alteration.changesImages() || !retyped(format).isEmpty();
    }

    private Map<Column, Column> retyped(Format format) {
      return format.hasAlter() ? Map.of() : alteration.retyped(from, to);
    }
  }

  private final NavigableMap<Long, Stretch> byLastSeq = new TreeMap<>();
  private final boolean changesImages;

  private FormerShapes(Capture present, List<Step> steps) {
    byLastSeq.put(Long.MAX_VALUE, new Stretch(Long.MAX_VALUE, present, image -> image));
    Format format = present.settings().format();
    Conversion rest = null;
    for (Step step : steps.reversed()) {
      Conversion own = step.conversion(format);
      rest = rest == null ? own : rest.after(own);
      Capture capture = new Capture(step.from, present.placement(), present.settings(), List.of());
      // Where no debezium record lies between two alterations, the earlier replaces the later here.
      byLastSeq.put(step.seq - 1, new Stretch(step.seq - 1, capture, rest));
    }
    changesImages = steps.stream().anyMatch(step -> step.changesImages(format));
  }

  /** For a lane whose rows have not been altered. */
  public static FormerShapes none(Capture present) {
    return new FormerShapes(present, List.of());
  }

  /**
   * Empty unless the topic tells of just so many alterations since the lane's first seq. It may
   * have lost some, or the table may have been altered again.
   */
  public static Optional<FormerShapes> read(
      SchemasReader schemas, Lane lane, long firstSeq, int alterations) {
    Steps found = new Steps(lane, firstSeq);
    if (alterations > 0) {
      schemas.readSchemas(lane.capture().placement(), lane.index(), found);
    }
    return found.steps.size() == alterations
        ? Optional.of(new FormerShapes(lane.capture(), found.steps))
        : Optional.empty();
  }

  public Capture present() {
    return at(Long.MAX_VALUE).capture();
  }

  public Stretch at(long seq) {
    return requireNonNull(byLastSeq.ceilingEntry(seq)).getValue();
  }

  /** If not, columns have at most been renamed. */
  public boolean changesImages() {
    return changesImages;
  }

  /** The sink gets each row with the present columns. {@code decoders} makes one for each shape. */
  public Decoder decoder(
      BiFunction<Capture, Consumer<OutputRow>, Consumer<Slice>> decoders,
      Consumer<OutputRow> sink) {
    if (byLastSeq.size() == 1) {
      Consumer<Slice> only = decoders.apply(present(), sink);
      return (_, value) -> only.accept(value);
    }
    Map<Long, Consumer<Slice>> made = new HashMap<>();
    return (seq, value) -> {
      Stretch stretch = at(seq);
      made.computeIfAbsent(
              stretch.lastSeq,
              _ -> decoders.apply(stretch.capture, row -> sink.accept(row.map(stretch.toPresent))))
          .accept(value);
    };
  }

  /** With each format's usual decoder. */
  public Decoder decoder(Consumer<OutputRow> sink) {
    return decoder((capture, rows) -> Codecs.of(capture).decoder(rows), sink);
  }

  private static final class Steps implements Consumer<Slice> {
    private final SchemaJson.Subject subject;
    private final long firstSeq;
    private final List<Step> steps = new ArrayList<>();
    private @Nullable Shape latest;

    Steps(Lane lane, long firstSeq) {
      Capture capture = lane.capture();
      subject =
          new SchemaJson.Subject(
              capture.name(), capture.placement().version(), lane.index(), false);
      this.firstSeq = firstSeq;
    }

    @Override
    public void accept(Slice value) {
      Shape shape =
          SchemaJson.subject(value).equals(subject) ? SchemaJson.shape(value).orElse(null) : null;
      if (shape == null) {
        return;
      }
      long seq = SchemaJson.place(value).seq();
      Alteration alteration = SchemaJson.alteration(value).orElse(null);
      if (alteration != null && latest != null && seq > firstSeq) {
        steps.add(new Step(seq, latest, alteration, shape));
      }
      latest = shape;
    }
  }
}
