package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.kore.proto.v1.Assignment;
import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.ClusterDescription;
import dev.kore.proto.v1.CommittedOffsets;
import dev.kore.proto.v1.GroupResponse;
import dev.kore.proto.v1.Member;
import dev.kore.proto.v1.Placement;
import dev.kore.proto.v1.StreamInfo;
import dev.kore.proto.v1.Unit;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks where a new group starts, against a node whose end offsets are what the test says. */
@Timeout(120)
class GroupStartTest {
  /** The next answers to a request for the end offset. After them it is 5. */
  private final Queue<Long> ends = new ConcurrentLinkedQueue<>();

  private final List<Long> committed = new CopyOnWriteArrayList<>();

  @Test
  void aStartIsNotResolvedAgainWhenItIsTooLate() throws IOException, InterruptedException {
    try (var listener = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"))) {
      String address = "127.0.0.1:" + listener.getLocalPort();
      Threads.start("test-node", () -> accept(listener, address));
      var config = new ClientConfig().servers(address).timeout(Duration.ofSeconds(60));
      try (var client = KoreClient.connect(config)) {
        // The end is 0 at the join, and five events come just after that.
        ends.add(0L);
        try (var consumer = client.join(new GroupConfig("g", "s").start(Start.END))) {
          assertEquals(List.of(0L), committed);
          // This node never has a committed offset, so a rewind makes the member start again.
          consumer.seek(0, Start.atOffset(3));
          consumer.rewind();
          consumer.seek(0, Start.atOffset(3));
          assertEquals(List.of(0L, 0L), committed);
        }
      }
    }
  }

  private void accept(ServerSocket listener, String address) {
    var placement = Placement.newBuilder().addReplicas(1);
    var map =
        dev.kore.proto.v1.ClusterMap.newBuilder()
            .setVersion(1)
            .setControl(placement)
            .addPartitions(placement)
            .addStreams(StreamInfo.newBuilder().setName("s").setId(1).setPartitions(1))
            .addMembers(Member.newBuilder().setNode(1).setAddress(address));
    var description = ClusterDescription.newBuilder().setNode(1).setMap(map).build();
    try {
      while (true) {
        Socket socket = listener.accept();
        Threads.start("test-connection", () -> serve(socket, description));
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private void serve(Socket socket, ClusterDescription description) {
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      in.skipNBytes(
          in.read() == 2 ? 12 + Connection.PIPELINE.length : Connection.PIPELINE.length - 1);
      while (true) {
        var call = dev.kore.proto.v1.Call.parseFrom(in.readNBytes(in.readInt()));
        var response = CallResponse.newBuilder().setCorrelationId(call.getCorrelationId());
        var group = GroupResponse.newBuilder();
        if (call.hasDescribe()) {
          send(socket, response.setDescription(description));
        } else if (call.hasAlterCluster()) {
          send(socket, response.setMapVersion(1));
        } else if (call.hasEndOffset()) {
          send(socket, response.setEndOffset(Objects.requireNonNullElse(ends.poll(), 5L)));
        } else if (call.hasBatch()) {
          committed.add(call.getBatch().getOffsetCommits(0).getPartitions(0).getOffset());
          send(socket, response.setCommitted(dev.kore.proto.v1.Receipt.getDefaultInstance()));
        } else if (call.getGroup().hasFetchOffsets()) {
          send(socket, response.setGroup(group.setOffsets(CommittedOffsets.getDefaultInstance())));
        } else if (call.getGroup().hasLeave()) {
          send(socket, response.setGroup(group.setDone(Unit.getDefaultInstance())));
        } else if (call.getGroup().getHeartbeat().getKnownGeneration() == 0) {
          var assignment = Assignment.newBuilder().setGeneration(1).putPartitions(0, 1);
          send(socket, response.setGroup(group.setAssigned(assignment)));
        }
      }
    } catch (IOException closed) {
      // The client has gone.
    }
  }

  private static synchronized void send(Socket socket, CallResponse.Builder response) {
    try {
      socket.getOutputStream().write(Connection.frame(response.build()));
    } catch (IOException closed) {
      // The client has gone.
    }
  }
}
