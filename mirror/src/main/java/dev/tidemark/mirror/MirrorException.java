package dev.tidemark.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Something that the target refused, or that the mirror refuses to do there. */
public final class MirrorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A lost connection, a shutdown, a crowded server, and one that has become a standby. */
  private static final List<String> CONNECTION_STATES =
      List.of("08", "57P", "53300", "25006", "25P03");

  /** A deadlock, and a wait for a lock that took too long. */
  private static final List<String> LOCK_STATES = List.of("40", "55P03");

  /** A lack of disk, memory or locks, a cancelled statement, and a fault of the system. */
  private static final List<String> RESOURCE_STATES = List.of("53", "57", "58");

  private final String state;

  MirrorException(String message) {
    this(message, "");
  }

  private MirrorException(String message, String state) {
    super(message);
    this.state = state;
  }

  /** It has the state of a failure to serialize, and is likewise mended by starting again. */
  static MirrorException overtaken() {
    return new MirrorException(
        "its last commit is not this mirror's, so it is read again", "40001");
  }

  /** It has no cause, as the driver's own message may quote a row. */
  MirrorException(SQLException cause) {
    super(messageOf(cause));
    state = Objects.requireNonNullElse(cause.getSQLState(), "");
  }

  boolean endsTheConnection() {
    return CONNECTION_STATES.stream().anyMatch(state::startsWith);
  }

  boolean isOverALock() {
    return LOCK_STATES.stream().anyMatch(state::startsWith);
  }

  /** Whether the same statement may succeed later, with nothing changed in the tables. */
  boolean mayPass() {
    return isOverALock() || RESOURCE_STATES.stream().anyMatch(state::startsWith);
  }

  /** Whether a view or the like depends on what was to be dropped. */
  boolean isOverADependent() {
    return state.equals("2BP01");
  }

  private static String messageOf(SQLException failure) {
    ServerErrorMessage server =
        failure instanceof PSQLException known ? known.getServerErrorMessage() : null;
    if (server == null) {
      return String.valueOf(failure.getMessage());
    }
    String state = String.valueOf(server.getSQLState());
    if (state.startsWith("22")) {
      return "the target refuses a value, with SQLSTATE " + state + "; its log has the reason";
    }
    boolean namesDependents = state.equals("2BP01") || state.equals("0A000");
    String more = namesDependents ? server.getDetail() : server.getHint();
    return server.getMessage() + (more == null ? "" : " (" + more + ")");
  }
}
