package dev.tidemark.copy.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageTest {
  private static final Token TOKEN = new Token(9, List.of(7L));
  private static final RunAddress RUN = new RunAddress(1, 2, 3);
  private static final ScanLayout LAYOUT = new ScanLayout(2, true, 4);
  private static final ScanState.Opened OPENED = new ScanState.Opened(5, 0, TOKEN, 100);
  private static final StoredScan.Piece PIECE = new StoredScan.Piece(1, RUN, Digest.EMPTY);

  @Test
  void readsWhatAnEarlierReleaseWrote() throws IOException {
    Path saved = Path.of("src/test/resources/formats/task-messages-1.hex");
    List<Message> read =
        Files.readAllLines(saved).stream()
            .map(line -> Message.decode(HexFormat.of().parseHex(line)))
            .toList();
    assertThat(read).isEqualTo(messages());
  }

  @Test
  void readsWhatItWrites() {
    List<Message> messages = messages();
    Task task = ((Message.Order) messages.getFirst()).task();
    StoredScan scan = new StoredScan(5, TOKEN, 100, 7, LAYOUT, List.of(PIECE));
    Mark finished = scan.finished(task.capture().placement(), 4);
    messages.add(new Message.Order(task.withWork(new Work.Piece(scan, 0, null))));
    messages.add(new Message.Order(task.withWork(new Work.Announce(5, finished))));
    assertThat(messages).allMatch(message -> Message.decode(message.encode()).equals(message));
  }

  static List<Message> messages() {
    TableName name = new TableName("public", "t");
    Placement placement = new Placement(name, "topic", false, List.of(3));
    Shape shape = new Shape(name, 1, 1, List.of(), List.of(), List.of());
    Capture capture =
        new Capture(
            shape,
            placement,
            Fixtures.settings(Format.JSON, false, false, false, false),
            List.of());
    Repair repair =
        new Repair(List.of(new Repair.Records(0, 1, 8, false)), new Digest(1, 2, 3), false, null);
    List<Chunk> chunks = List.of(Chunk.of(new Range(List.of("1"), List.of())));
    Work.Scan scan =
        new Work.Scan(LAYOUT, OPENED, List.of("id"), List.of(0), List.of(PIECE), true, repair);
    List<Message> messages = new ArrayList<>();
    for (Work work :
        List.of(
            new Work.Survey(16),
            new Work.Read(chunks, true, 200, repair),
            scan,
            new Work.Fold(
                new Mark.Scanned(placement, 4, 5, TOKEN, 4, List.of(RUN), true, false), 1, chunks),
            new Work.GiveUp(5))) {
      messages.add(new Message.Order(new Task(6, capture, 4, Task.Urgency.BULK, work, 0)));
    }
    ScanState state = new ScanState(LAYOUT, OPENED, "id", 0, false, List.of(PIECE));
    TaskStatus status =
        new TaskStatus(
            6,
            name,
            4,
            TaskStatus.Kind.SCAN,
            TaskStatus.Phase.RUNNING,
            5,
            chunks.getFirst(),
            0,
            1,
            2,
            3,
            4,
            state);
    messages.add(new Message.Report(1, List.of(status)));
    messages.add(new Message.Amend(6, scan));
    messages.add(new Message.Release(List.of(6L)));
    return messages;
  }
}
