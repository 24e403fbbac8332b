package dev.kore.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.DescribeRequest;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/**
 * One socket to a node, with the protocol's openings and frames. Any thread may close it, at any
 * time.
 */
final class Connection {
  static final int MESSAGE_BYTES_MAX = 16 << 20;
  static final byte[] PIPELINE = "\0kore1".getBytes(US_ASCII);
  static final byte[] TAIL = "\1tail1".getBytes(US_ASCII);
  private static final byte[] LOGIN = "\3login1".getBytes(US_ASCII);

  /** Long enough for one lost SYN. */
  private static final int CONNECT_TIMEOUT_MS = 1500;

  /** For each of TLS and the login. A node is slow at both when all its clients connect. */
  private static final int LOGIN_TIMEOUT_MS = 5000;

  /** Several times the length of any token. */
  private static final int TOKEN_BYTES_MAX = 1 << 10;

  private static final int BUFFER_BYTES = 32 << 10;

  /** These give what a new connection needs. A null {@code tls} means no TLS. */
  record Credentials(Supplier<SSLContext> tls, Supplier<String> token) {}

  private final Sockets attempts = new Sockets();
  private volatile Connection helper;
  private Socket tcp;
  private DataInputStream in;
  OutputStream out;

  /** Runs whenever bytes arrive, so that a large frame on a slow link is not taken for silence. */
  Runnable onBytes = () -> {};

  /**
   * Connects and logs in. The destination is empty for a seed, where any node will do. A refused
   * login is a {@link NotAttemptedException}.
   */
  void open(Credentials credentials, String address, byte[] destination) throws IOException {
    open(credentials, address, Dialling.resolve(address), destination);
  }

  /** The same, for a host whose IP addresses are known. */
  void open(Credentials credentials, String address, List<InetAddress> ips, byte[] destination)
      throws IOException {
    connect(ips, Dialling.split(address).getPort());
    logIn(credentials, address, destination);
  }

  /** The same, by a detour that these bytes claim at the node whose address is {@code via}. */
  void openThrough(
      String via, byte[] claim, Credentials credentials, String address, byte[] destination)
      throws IOException {
    connect(Dialling.resolve(via), Dialling.split(via).getPort());
    tcp.getOutputStream().write(claim);
    logIn(credentials, address, destination);
  }

  /** Returns a connection that this one needs in order to open, and that is closed with it. */
  Connection newHelper() {
    helper = new Connection();
    return helper;
  }

  private void connect(List<InetAddress> ips, int port) throws IOException {
    tcp =
        Dialling.firstSuccess(
            ips,
            ip -> {
              Socket attempt = attempts.create();
              attempt.connect(new InetSocketAddress(ip, port), CONNECT_TIMEOUT_MS);
              return attempt;
            });
    attempts.keepOnly(tcp);
    tcp.setTcpNoDelay(true);
  }

  private void logIn(Credentials credentials, String address, byte[] destination)
      throws IOException {
    tcp.setSoTimeout(LOGIN_TIMEOUT_MS);
    Socket socket =
        credentials.tls == null ? tcp : secure(credentials.tls.get(), Dialling.split(address));
    out = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES);
    InputStream watched =
        new FilterInputStream(socket.getInputStream()) {
          @Override
          public int read(byte[] buffer, int at, int length) throws IOException {
            int count = super.read(buffer, at, length);
            if (count > 0) {
              onBytes.run();
            }
            return count;
          }

          /** Spares the buffer a system call. */
          @Override
          public int available() {
            return 0;
          }
        };
    in = new DataInputStream(new BufferedInputStream(watched, BUFFER_BYTES));
    out.write(destination);
    if (credentials.tls != null) {
      send(login(credentials.token.get()));
      var response = CallResponse.parseFrom(read());
      if (response.hasNotAttempted()) {
        throw NotAttemptedException.from(response.getNotAttempted());
      }
    }
    setReadTimeout(0);
  }

  private Socket secure(SSLContext context, InetSocketAddress node) throws IOException {
    var factory = context.getSocketFactory();
    var socket = (SSLSocket) factory.createSocket(tcp, node.getHostString(), node.getPort(), true);
    var parameters = socket.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  void setReadTimeout(int ms) throws IOException {
    tcp.setSoTimeout(ms);
  }

  void send(byte[]... parts) throws IOException {
    for (byte[] part : parts) {
      out.write(part);
    }
    out.flush();
  }

  /** Returns the next frame's message. */
  byte[] read() throws IOException {
    int size = in.readInt();
    if (size < 0 || size > MESSAGE_BYTES_MAX) {
      throw new IOException(
          "the peer sent a message over 16 MiB, so it may not be a Kore node, or may need TLS");
    }
    var message = new byte[size];
    in.readFully(message);
    return message;
  }

  /**
   * Sends no closing alert for TLS, whose write could wait for a frozen node. No frame can be
   * truncated unnoticed.
   */
  void close() {
    attempts.keepOnly(null);
    if (helper != null) {
      helper.close();
    }
  }

  static byte[] destination(long cluster, int node) {
    return ByteBuffer.allocate(13).put((byte) 2).putLong(cluster).putInt(node).array();
  }

  static byte[] login(String token) {
    byte[] bytes = token.getBytes(UTF_8);
    int size = Math.min(bytes.length, TOKEN_BYTES_MAX);
    return ByteBuffer.allocate(LOGIN.length + 2 + size)
        .put(LOGIN)
        .putShort((short) size)
        .put(bytes, 0, size)
        .array();
  }

  static byte[] frame(MessageLite message) {
    int size = message.getSerializedSize();
    byte[] frame = ByteBuffer.allocate(4 + size).putInt(size).array();
    try {
      message.writeTo(CodedOutputStream.newInstance(frame, 4, size));
    } catch (IOException e) {
      throw new AssertionError("a message has the size that it says", e);
    }
    return frame;
  }

  static byte[] describe(long knownVersion) {
    return frame(
        dev.kore.proto.v1.Call.newBuilder()
            .setDescribe(DescribeRequest.newBuilder().setKnownVersion(knownVersion))
            .build());
  }
}
