package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.mirror.Target;
import dev.tidemark.source.JdbcAccess;
import java.util.Optional;

/**
 * The database that an option names as a mirror's.
 *
 * @param sourceSchema as in {@link dev.tidemark.mirror.MirrorOptions}
 */
record MirrorTarget(Target target, String sourceSchema) {
  /** Others can read a command line, so the password may come from the environment. */
  static MirrorTarget of(String option, String url, Config config) {
    JdbcAccess access = Sources.jdbc(option, url, config.name());
    Optional.ofNullable(System.getenv("PGPASSWORD"))
        .ifPresent(password -> access.login().putIfAbsent("password", password));
    return new MirrorTarget(
        new Target(access.address(), access.url(), access.login()), access.pipelineSchema());
  }
}
