package dev.tidemark.source.postgres.connection;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Sockets that can be left to fill between reads. The server sends each change, and each 8 kB of a
 * COPY, on its own. If this side is always waiting, each send must wake it, which costs both sides.
 * The pause sits below TLS, which would hand over one message at a time.
 *
 * <p>Public only so that the driver can load it.
 */
public final class BatchingSockets extends SocketFactory {
  private static final int SIP_BYTES = 64 << 10;

  private static final int KEEPALIVE_SECONDS = 3;

  /** Gives up after a minute, as the server does. */
  private static final int KEEPALIVE_PROBES = 19;

  private LongSupplier pauseMicros = () -> 0;

  /** The driver makes a factory for each connection. */
  void pauseBy(LongSupplier micros) {
    pauseMicros = micros;
  }

  @Override
  public Socket createSocket() throws IOException {
    Socket socket = pausingSocket();
    // Some calls may wait for hours, and the system's default would let a dead link do so too.
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEPALIVE_PROBES);
    return socket;
  }

  private Socket pausingSocket() {
    return new Socket() {
      private @Nullable InputStream input;

      @Override
      public synchronized InputStream getInputStream() throws IOException {
        if (input == null) {
          input = new BufferedInputStream(new Pausing(super.getInputStream()), Wire.BUFFER_BYTES);
        }
        return input;
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw unused();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("the driver connects its sockets itself");
  }

  private final class Pausing extends FilterInputStream {
    private int lastBytes = SIP_BYTES;

    Pausing(InputStream socket) {
      super(socket);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (lastBytes < SIP_BYTES) {
        LockSupport.parkNanos(pauseMicros.getAsLong() * 1000);
      }
      lastBytes = in.read(target, offset, length);
      return lastBytes;
    }

    /** Keeps the buffer above from reading again at once. */
    @Override
    public int available() {
      return 0;
    }
  }
}
