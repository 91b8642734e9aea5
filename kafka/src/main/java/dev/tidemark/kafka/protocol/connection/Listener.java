package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.config.Addresses;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;

/** What is at an address, judged by its answer to a request that needs neither TLS nor a login. */
enum Listener {
  PLAINTEXT("does not use TLS; set security.protocol to PLAINTEXT or SASL_PLAINTEXT"),
  TLS("wants TLS; set security.protocol to SSL or SASL_SSL in [kafka.properties]"),
  NOT_KAFKA("is not a Kafka broker; check the port"),
  UNKNOWN_HOST("has a name that does not resolve"),
  REFUSED("refuses connections; check the port, and that the broker runs"),
  SILENT("is silent; check the address, firewalls and security.protocol");

  private static final int PATIENCE_MILLIS = 1000;
  private static final int CORRELATION_ID = 0x7469_6465;

  /** The first two bytes of a TLS alert. Kafka's clients take them for a length of 352 MB. */
  private static final int TLS_ALERT = 0x1503;

  private final String description;

  Listener(String description) {
    this.description = description;
  }

  static Listener at(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHostString(), address.getPort()), PATIENCE_MILLIS);
      socket.setSoTimeout(PATIENCE_MILLIS);
      socket.getOutputStream().write(versionsRequest());
      DataInputStream answer = new DataInputStream(socket.getInputStream());
      int length = answer.readInt();
      if (length >>> Short.SIZE == TLS_ALERT) {
        return TLS;
      }
      return length >>> 20 == 0 && answer.readInt() == CORRELATION_ID ? PLAINTEXT : NOT_KAFKA;
    } catch (UnknownHostException e) {
      return UNKNOWN_HOST;
    } catch (ConnectException e) {
      return REFUSED;
    } catch (IOException e) {
      return SILENT;
    }
  }

  /** Whether it answered, so that trying again would find the same. */
  boolean hasAnswered() {
    return this == PLAINTEXT || this == TLS || this == NOT_KAFKA;
  }

  String describe(InetSocketAddress address) {
    return Addresses.format(address) + " " + description;
  }

  /** Version 0 of {@code ApiVersions}, with no client id. */
  private static byte[] versionsRequest() {
    ByteBuffer request = ByteBuffer.allocate(14);
    request.putInt(request.capacity() - Integer.BYTES);
    request.putShort(ApiKeys.API_VERSIONS.id).putShort((short) 0);
    return request.putInt(CORRELATION_ID).putShort((short) -1).array();
  }
}
