package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;

/** Runs the simulator on a copy of the code with some edits. */
record Planted(Path folder) {
  private static final Path SOURCES = Path.of("src/main/java/dev/tidemark");
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final int SEEDS = 3000;

  /** Each edit is a file, the text to find, and what to put in its place. */
  boolean breaksAPromise(List<String> edits) throws IOException, ReflectiveOperationException {
    return breaksAPromise(Simulation.class, edits);
  }

  boolean breaksAPromise(Class<?> simulation, List<String> edits)
      throws IOException, ReflectiveOperationException {
    return breaksAPromise(simulation, edits, "");
  }

  /** Only a failure with these words counts. */
  boolean breaksAPromise(Class<?> simulation, List<String> edits, String words)
      throws IOException, ReflectiveOperationException {
    try (URLClassLoader planted = plant(edits)) {
      Method run =
          planted.loadClass(simulation.getName()).getDeclaredMethod("run", long.class, Path.class);
      run.setAccessible(true);
      AtomicLong next = new AtomicLong();
      AtomicBoolean caught = new AtomicBoolean();
      IntStream.range(0, Runtime.getRuntime().availableProcessors())
          .parallel()
          .forEach(_ -> {
            while (!caught.get() && next.get() < SEEDS) {
              caught.compareAndSet(false, fails(run, next.getAndIncrement(), words));
            }
          });
      return caught.get();
    }
  }

  private boolean fails(Method run, long seed, String words) {
    try {
      run.invoke(null, seed, folder);
      return false;
    } catch (InvocationTargetException e) {
      // Only the oracle's verdict counts, not a crash of the planted code.
      return e.getCause().getCause() instanceof AssertionError
          && e.getCause().getMessage().contains(words);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot run the simulation", e);
    }
  }

  private URLClassLoader plant(List<String> edits) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", folder.toString()));
    for (int index = 0; index < edits.size(); index += 3) {
      Path original = SOURCES.resolve(edits.get(index) + ".java");
      String source = Files.readString(original);
      assertThat(source).containsOnlyOnce(edits.get(index + 1));
      String edited = source.replace(edits.get(index + 1), edits.get(index + 2));
      arguments.add(Files.writeString(folder.resolve(original.getFileName()), edited).toString());
    }
    String[] command = arguments.toArray(String[]::new);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, command)).isZero();
    List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }
}
