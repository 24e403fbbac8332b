package dev.kore.client;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;

/** The sockets of rival attempts, of which at most one is kept. Any thread may close them. */
final class Sockets {
  private final List<Socket> open = new ArrayList<>();
  private boolean isDecided;

  synchronized Socket create() throws IOException {
    if (isDecided) {
      throw new SocketException("Socket closed");
    }
    var socket = new Socket();
    open.add(socket);
    return socket;
  }

  /** Closes all but the winner, which may be null, and refuses to create more. */
  synchronized void keepOnly(Socket winner) {
    isDecided = true;
    for (Socket socket : open) {
      try {
        if (socket != winner) {
          socket.close();
        }
      } catch (IOException ignored) {
        // The socket is of no more use either way.
      }
    }
  }
}
