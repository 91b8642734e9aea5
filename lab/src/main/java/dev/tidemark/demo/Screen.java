package dev.tidemark.demo;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/** The demo's story, with a panel of progress below it. Only a terminal has the panel redrawn. */
public final class Screen {
  private static final long PLAIN_FRAME_NANOS = 2_000_000_000;

  private final PrintWriter out;
  private final boolean terminal;
  private final long startNanos = System.nanoTime();
  private long frameNanos = startNanos - PLAIN_FRAME_NANOS;
  private int panelLines;

  public Screen(PrintWriter out, boolean terminal) {
    this.out = out;
    this.terminal = terminal;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void say(String format, Object... arguments) {
    erase();
    out.println(
        String.format(Locale.ROOT, "[%3d s] ", (System.nanoTime() - startNanos) / 1_000_000_000)
            + String.format(Locale.ROOT, format, arguments));
  }

  void show(List<String> panel) {
    if (terminal) {
      erase();
      // Wrapping is off meanwhile, so that each line takes one row.
      out.println("\033[?7l\n" + String.join("\n", panel) + "\033[?7h");
      panelLines = panel.size() + 1;
    } else if (System.nanoTime() - frameNanos >= PLAIN_FRAME_NANOS) {
      frameNanos = System.nanoTime();
      panel.stream()
          .takeWhile(line -> !line.isEmpty())
          .forEach(line -> out.println("        " + line));
    }
  }

  private void erase() {
    if (panelLines > 0) {
      out.print("\033[" + panelLines + "F\033[J");
      panelLines = 0;
    }
  }
}
