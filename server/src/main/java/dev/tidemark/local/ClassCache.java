package dev.tidemark.local;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time cache of a node's classes. A crowd of nodes maps the one file, instead of
 * each loading its own copy. The name follows the jars, so a new build gets a new cache.
 */
final class ClassCache {
  private final Path directory;
  private final Path file;
  private final boolean onlyJars;

  ClassCache(Path directory) {
    List<File> classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(File::new)
            .toList();
    int build =
        Objects.hash(
            Runtime.version().toString(),
            classPath.stream().map(jar -> jar + "@" + jar.lastModified()).toList());
    this.directory = directory;
    this.file = directory.resolve("classes-" + Integer.toHexString(build) + ".aot");
    this.onlyJars = classPath.stream().noneMatch(File::isDirectory);
  }

  /** The JVM caches classes from jars only. */
  boolean needsTraining() {
    return onlyJars && !Files.exists(file);
  }

  /** Drops older caches. A JVM with the returned option writes the new one as it exits. */
  String beginTraining() throws IOException {
    try (var older = Files.newDirectoryStream(directory, "classes-*.aot")) {
      for (Path cache : older) {
        Files.delete(cache);
      }
    }
    return "-XX:AOTCacheOutput=" + file;
  }

  List<String> options() {
    return Files.exists(file) ? List.of("-XX:AOTCache=" + file) : List.of();
  }
}
