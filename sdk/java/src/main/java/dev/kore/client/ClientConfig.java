package dev.kore.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * The settings of a {@link KoreClient}. Each method changes one and returns this object. A client
 * takes a copy.
 */
public final class ClientConfig {
  List<String> servers = List.of("127.0.0.1:7420");
  Supplier<SSLContext> tls;
  Supplier<String> token = () -> "";
  Duration timeout = Duration.ofSeconds(5);
  Executor executor;

  /** Starts from the defaults, which find {@code kore dev}. */
  public ClientConfig() {}

  /**
   * Reads the same variables as the {@code kore} command: {@code KORE_SERVERS}, {@code KORE_CA},
   * and {@code KORE_TOKEN} or {@code KORE_TOKEN_FILE}. Any of them may be unset.
   */
  public static ClientConfig fromEnvironment() {
    var config = new ClientConfig();
    variable("KORE_SERVERS").ifPresent(it -> config.servers(it.split(",")));
    variable("KORE_CA").ifPresent(it -> config.trust(Path.of(it)));
    variable("KORE_TOKEN")
        .ifPresentOrElse(
            config::token,
            () -> variable("KORE_TOKEN_FILE").ifPresent(it -> config.tokenFile(Path.of(it))));
    return config;
  }

  /**
   * Sets the {@code host:port} addresses of some of the cluster's nodes. The client learns of the
   * others.
   */
  public ClientConfig servers(String... addresses) {
    if (addresses.length == 0) {
      throw new IllegalArgumentException("a client needs a server");
    }
    servers = Arrays.stream(addresses).map(String::strip).toList();
    return this;
  }

  /** Uses TLS, which a secured cluster needs. The client checks each node's host name itself. */
  public ClientConfig tls(SSLContext context) {
    tls = context == null ? null : () -> context;
    return this;
  }

  /**
   * Uses TLS, and trusts only the certificate authorities in a PEM file, such as the cluster's
   * {@code ca.crt}. Each new connection reads it again, so it can change while the client runs.
   */
  public ClientConfig trust(Path pem) {
    tls = new FollowedFile<>(pem, content -> trusting(pem, content));
    return this;
  }

  private static SSLContext trusting(Path pem, byte[] content) {
    try (var in = new ByteArrayInputStream(content)) {
      var roots = KeyStore.getInstance("PKCS12");
      roots.load(null, null);
      for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        roots.setCertificateEntry("ca" + roots.size(), certificate);
      }
      if (roots.size() == 0) {
        throw new IllegalArgumentException(pem + " has no certificate");
      }
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(roots);
      var context = SSLContext.getInstance("TLSv1.3");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(pem + " has no usable certificate", e);
    }
  }

  /** Sets the token to log in with. It needs TLS. */
  public ClientConfig token(String token) {
    String stripped = token.strip();
    this.token = () -> stripped;
    return this;
  }

  /**
   * Logs in with the token in a file. Each new connection reads it again, and ignores a token of
   * another user than the first. It needs TLS.
   */
  public ClientConfig tokenFile(Path file) {
    token = new FollowedFile<>(file, new TokenReader(file));
    return this;
  }

  /** Bounds each call, with its retries. The default is 5 seconds. */
  public ClientConfig timeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("the timeout must be positive");
    }
    this.timeout = timeout;
    return this;
  }

  /**
   * Sets where the futures of asynchronous calls are completed, and so where their callbacks run.
   * The default is a pool of the client's own. {@code Runnable::run} saves a thread switch, but
   * runs them on a connection's thread, so they must then never block.
   */
  public ClientConfig executor(Executor executor) {
    this.executor = executor;
    return this;
  }

  private static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(it -> !it.isEmpty());
  }
}
