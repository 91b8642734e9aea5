package dev.tidemark.testing;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.load.Tidewater;
import dev.tidemark.local.JavaProcess;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Lets the thousands of JVMs of a full run map their classes from one file, which halves what it
 * costs to start each. The property {@code class.archive} names a folder that is new in each build.
 */
public final class ClassArchive implements LauncherSessionListener {
  private static final String CLASS_PATH = "java.class.path";
  private static final String OPTIONS = System.getProperty(JavaProcess.CHILD_OPTIONS, "");

  @Override
  public void launcherSessionOpened(LauncherSession session) {
    String folder = System.getProperty("class.archive", "");
    if (folder.isEmpty()) {
      return;
    }
    // The JVM archives only jars, and those must begin the class path.
    Map<Boolean, String> byIsJar =
        Stream.of(System.getProperty(CLASS_PATH).split(File.pathSeparator, -1))
            .filter(entry -> !entry.isEmpty())
            .collect(
                Collectors.partitioningBy(
                    entry -> entry.endsWith(".jar"), Collectors.joining(File.pathSeparator)));
    System.setProperty(CLASS_PATH, byIsJar.get(true) + File.pathSeparator + byIsJar.get(false));

    Path archive = Path.of(folder, "classes.jsa");
    try (var turn = FileChannel.open(Path.of(folder + ".lock"), CREATE, WRITE);
        var _ = turn.lock()) {
      if (!Files.exists(archive)) {
        Programs.run(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Xshare:dump",
            "-XX:SharedClassListFile=" + listClasses(Files.createDirectories(Path.of(folder))),
            "-XX:SharedArchiveFile=" + archive,
            "-cp",
            byIsJar.get(true));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    giveChildren("-XX:SharedArchiveFile=" + archive);
  }

  /** Runs a small pipeline, and returns a file with the classes that its processes loaded. */
  private static Path listClasses(Path folder) throws IOException {
    giveChildren("-XX:DumpLoadedClassList=" + folder.resolve("%p.list"));
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES).nodes(1).tables(Tidewater.tables(10, 1_000)).build()) {
      rig.startLoad(100);
      rig.startNodes();
      rig.assertExact();
    }
    Set<String> classes = new LinkedHashSet<>();
    for (Path list : Programs.filesBelow(folder).toList()) {
      List<String> lines = Files.readAllLines(list);
      // A kill may have cut the last line short, and the ids differ between processes.
      lines
          .subList(0, lines.size() - 1)
          .forEach(line -> classes.add(line.replaceFirst(" id: .*", "")));
    }
    return Files.write(folder.resolve("classes.list"), classes);
  }

  private static void giveChildren(String option) {
    System.setProperty(JavaProcess.CHILD_OPTIONS, (OPTIONS + "\n" + option).strip());
  }
}
