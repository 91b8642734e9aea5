package dev.tidemark.store.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;

/**
 * A socket's input that outlasts timeouts for as long as the server greets new connections. That
 * tells a long scan from a frozen server.
 */
final class WatchedInput extends InputStream {
  private final Socket socket;
  private int allowedSilences;

  WatchedInput(Socket socket) {
    this.socket = socket;
  }

  /** How many timeouts in a row it may outlast. At first, none. */
  void allowSilences(int count) {
    allowedSilences = count;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    for (int silences = 0; ; silences++) {
      try {
        return socket.getInputStream().read(into, offset, length);
      } catch (SocketTimeoutException e) {
        if (silences >= allowedSilences || !greets()) {
          throw e;
        }
      }
    }
  }

  @Override
  public int available() throws IOException {
    return socket.getInputStream().available();
  }

  private boolean greets() throws IOException {
    try (Socket probe = new Socket()) {
      probe.connect(socket.getRemoteSocketAddress(), socket.getSoTimeout());
      probe.setSoTimeout(socket.getSoTimeout());
      return probe.getInputStream().read() >= 0;
    }
  }
}
