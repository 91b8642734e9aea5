package dev.tidemark.output;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.encoding.Codecs;
import dev.tidemark.output.encoding.OutputSplitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs one lane's output through its format, and keeps the records. */
public final class Recorder implements RecordSink {
  /** {@code headers} has seq and pos too. */
  public record Written(String key, Slice value, Map<String, Long> headers) {}

  public final List<Written> records = new ArrayList<>();

  /** Each as its record's index, its name and its value. */
  public final List<String> textHeaders = new ArrayList<>();

  public final OutputSplitter splitter;
  private final Capture capture;
  private final ByteWriter key = new ByteWriter(0);
  private final ByteWriter value = new ByteWriter(0);
  private Map<String, Long> headers = new TreeMap<>();

  public Recorder(Capture capture) {
    this.capture = capture;
    splitter = new OutputSplitter(capture, (_, piece) -> piece.accept(this));
  }

  public List<String> values() {
    return records.stream().map(record -> record.value().text()).toList();
  }

  public List<OutputRow> decode() {
    return decode(capture);
  }

  public List<OutputRow> decode(Capture as) {
    List<OutputRow> rows = new ArrayList<>();
    records.stream()
        .map(Written::value)
        .filter(bytes -> bytes.length() > 0)
        .forEach(Codecs.of(as).decoder(rows::add));
    return rows;
  }

  @Override
  public ByteWriter key() {
    return key;
  }

  @Override
  public ByteWriter value() {
    return value;
  }

  @Override
  public void header(Slice name, long number) {
    headers.put(name.text(), number);
  }

  @Override
  public void header(Slice name, Slice text) {
    textHeaders.add(records.size() + " " + name.text() + " " + text.text());
  }

  @Override
  public void finish(long seq, long pos) {
    headers.putAll(Map.of("seq", seq, "pos", pos));
    records.add(new Written(key.slice().text(), Slice.of(value.toArray()), headers));
    key.setLength(0);
    value.setLength(0);
    headers = new TreeMap<>();
  }
}
