package dev.tidemark.node;

import com.github.luben.zstd.util.Native;
import dev.tidemark.config.Addresses;
import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.kafka.FixedSettings;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** What a node checks before it joins, so that a mistake gets one clear line. */
final class Preflight {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;

  private Preflight() {}

  /**
   * Opens a socket but no session, as a thousand nodes that start together must keep to the
   * cluster's limit. A wrong password shows when the first coordinator connects.
   */
  static void checkSource(Source source, BooleanSupplier reachedBefore) {
    String servers = source.address().replaceFirst("^\\w+://", "").replaceFirst("/.*", "");
    IOException failure = null;
    for (InetSocketAddress address : Addresses.parseAll("source.url", servers)) {
      try (Socket socket = new Socket()) {
        socket.connect(
            new InetSocketAddress(address.getHostString(), address.getPort()),
            CONNECT_TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null && !reachedBefore.getAsBoolean()) {
      String why = failure instanceof UnknownHostException ? "unknown host" : failure.getMessage();
      throw new SourceException(
          "cannot reach the source at %s (%s); start it, or correct source.url"
              .formatted(servers, why),
          failure);
    }
  }

  /**
   * Whether the pipeline has read from this very address. A failure there is then an outage and no
   * mistake, and the node has work meanwhile: the journal is still to be merged.
   */
  static boolean hasReached(Pipeline pipeline, Source source) {
    try {
      return pipeline
          .binding()
          .filter(bound -> bound.address().equals(source.address()))
          .isPresent();
    } catch (PipelineException e) {
      return false;
    }
  }

  static void checkFixedSettings(Config config, Pipeline pipeline) {
    for (Problem conflict : FixedSettings.conflicts(config, pipeline)) {
      if (!conflict.tolerated()) {
        throw new ConfigException(conflict.sentence());
      }
    }
    pipeline.accept(config);
  }

  /** The library is unpacked at its first use, which must not be in the middle of a copy. */
  static void checkCompression() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new ConfigException(
          "cannot load the Zstandard library from the temporary folder; add -DZstdTempFolder=FOLDER"
              + " to TIDEMARK_JAVA_OPTS, for a writable folder that is not mounted noexec");
    }
  }

  static void checkSpillDirectory(Path directory) {
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new ConfigException("cannot create the spill directory " + directory + " (" + e + ")");
    }
  }
}
