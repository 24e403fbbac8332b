package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.ClusterDescription;
import dev.kore.proto.v1.Invalid;
import dev.kore.proto.v1.NotAttempted;
import dev.kore.proto.v1.Placement;
import dev.kore.proto.v1.StreamInfo;
import dev.kore.proto.v1.Unit;
import dev.kore.proto.v1.UnknownOutcome;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Checks the rules for retries against a node that gives scripted responses, in orders that a real
 * one rarely does.
 */
@Timeout(120)
class CallTest {
  private static final Unit UNIT = Unit.getDefaultInstance();
  private static final CallResponse.Builder INTERRUPTED =
      CallResponse.newBuilder().setUnknown(UnknownOutcome.UNKNOWN_OUTCOME_INTERRUPTED);
  private static final CallResponse.Builder BUSY =
      CallResponse.newBuilder()
          .setNotAttempted(
              NotAttempted.newBuilder().setBusy(NotAttempted.Busy.getDefaultInstance()));
  private static final CallResponse.Builder MALFORMED =
      invalid(Invalid.newBuilder().setMalformed("no"));
  private static final CallResponse.Builder COMMITTED =
      CallResponse.newBuilder()
          .setCommitted(
              dev.kore.proto.v1.Receipt.newBuilder()
                  .addWrites(dev.kore.proto.v1.WriteResult.newBuilder().setVersion(7)));

  private final Batch batch = new Batch().put(Key.of("t", "k"), "v");

  /**
   * The responses to the next calls. The last is repeated, and with none the node does not respond.
   */
  private final Deque<CallResponse.Builder> script = new ArrayDeque<>();

  private final BlockingQueue<dev.kore.proto.v1.Call> calls = new LinkedBlockingQueue<>();
  private ServerSocket listener;
  private KoreClient client;

  private static CallResponse.Builder invalid(Invalid.Builder mistake) {
    return CallResponse.newBuilder().setNotAttempted(NotAttempted.newBuilder().setInvalid(mistake));
  }

  @BeforeEach
  void start() throws IOException {
    listener = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
    Threads.start(
        "test-node",
        () -> {
          try {
            while (true) {
              Socket socket = listener.accept();
              Threads.start("test-connection", () -> serve(socket));
            }
          } catch (IOException closed) {
            // The test has ended.
          }
        });
    client =
        KoreClient.connect(
            new ClientConfig()
                .servers("127.0.0.1:" + listener.getLocalPort())
                .timeout(Duration.ofSeconds(60)));
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    listener.close();
  }

  private void serve(Socket socket) {
    var placement = Placement.newBuilder().addReplicas(1);
    var map =
        dev.kore.proto.v1.ClusterMap.newBuilder()
            .setVersion(1)
            .setControl(placement)
            .addPartitions(placement)
            .addStreams(StreamInfo.newBuilder().setName("s").setId(1).setPartitions(1))
            .addMembers(
                dev.kore.proto.v1.Member.newBuilder()
                    .setNode(1)
                    .setAddress("127.0.0.1:" + listener.getLocalPort()));
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      in.skipNBytes(
          in.read() == 2 ? 12 + Connection.PIPELINE.length : Connection.PIPELINE.length - 1);
      while (true) {
        var call = dev.kore.proto.v1.Call.parseFrom(in.readNBytes(in.readInt()));
        var response =
            call.hasDescribe()
                ? CallResponse.newBuilder()
                    .setDescription(ClusterDescription.newBuilder().setNode(1).setMap(map))
                : next(call);
        if (response != null) {
          socket
              .getOutputStream()
              .write(
                  Connection.frame(
                      response.clone().setCorrelationId(call.getCorrelationId()).build()));
        }
      }
    } catch (IOException closed) {
      // The client has gone.
    }
  }

  private synchronized CallResponse.Builder next(dev.kore.proto.v1.Call call) {
    calls.add(call);
    return script.size() > 1 ? script.poll() : script.peek();
  }

  private synchronized void respondWith(CallResponse.Builder... responses) {
    script.addAll(List.of(responses));
  }

  @Test
  void everyCopyIsTheSameBatch() {
    respondWith(INTERRUPTED, BUSY, CallResponse.newBuilder(), COMMITTED);
    Receipt receipt = client.commit(batch);
    assertTrue(calls.size() >= 4);
    var expected = batch.withId(receipt.id().orElseThrow()).message();
    calls.forEach(call -> assertEquals(expected, call.getBatch()));
  }

  @Test
  void aCallerThatRepeatsARefusedCallAtOnceIsPaced() {
    var forLong = NotAttempted.Busy.newBuilder().setRetryAfterMs(3_600_000);
    var refusal = NotAttempted.newBuilder().setBusy(forLong);
    respondWith(CallResponse.newBuilder().setNotAttempted(refusal));
    long began = Time.now();
    for (int i = 0; i < 15; i++) {
      assertThrows(NotAttemptedException.class, () -> client.commit(batch));
    }
    assertEquals(15, calls.size());
    assertTrue(Time.now() - began >= 900 * Time.MS);
  }

  @Test
  void aCallThatIsRefusedForLackOfRoomUsesNoTurnWhenItIsRepeated() {
    var refusal = NotAttempted.newBuilder().setNearLimit(NotAttempted.NearLimit.newBuilder());
    respondWith(CallResponse.newBuilder().setNotAttempted(refusal));
    assertEquals(
        50, Stream.generate(client.router.budget::spend).takeWhile(isPaid -> isPaid).count());
    for (int i = 0; i < 8; i++) {
      assertThrows(NotAttemptedException.class, () -> client.commit(batch));
    }
    assertTrue(Stream.generate(client.router.repeats::takeTurn).limit(4).allMatch(it -> it));
  }

  @Test
  void aRefusalAfterALostCopyIsUnknown() {
    respondWith(INTERRUPTED, MALFORMED);
    var unknown = assertThrows(UnknownOutcomeException.class, () -> client.commit(batch));
    assertEquals(calls.peek().getBatch().getId(), unknown.id().orElseThrow().message);
  }

  @Test
  void anIdIsNotRenewedAfterALostCopy() {
    respondWith(INTERRUPTED, invalid(Invalid.newBuilder().setIdFromFuture(UNIT)), COMMITTED);
    assertThrows(UnknownOutcomeException.class, () -> client.commit(batch));
  }

  @Test
  void aSuccessOfAnotherKindIsUnknown() {
    respondWith(CallResponse.newBuilder().setEndOffset(1));
    assertThrows(UnknownOutcomeException.class, () -> client.commit(batch));
  }

  @Test
  void aFailedLookupIsNeverNotAttempted() {
    respondWith(MALFORMED);
    assertThrows(UnknownOutcomeException.class, () -> client.inspect(client.generateId(batch)));
  }

  @Test
  void anEmptyBudgetStopsRetriesButNotThoseAfterAnElection() {
    // This connects first, because a call that has waited for a leader is exempt.
    respondWith(COMMITTED, BUSY, INTERRUPTED, BUSY, COMMITTED);
    client.commit(batch);
    assertEquals(
        50, Stream.generate(client.router.budget::spend).takeWhile(isPaid -> isPaid).count());
    assertEquals(
        Reason.BUSY,
        assertThrows(NotAttemptedException.class, () -> client.commit(batch)).reason());
    client.commit(batch);
    assertEquals(5, calls.size());
  }

  @Test
  void closingEndsACallInFlightAsUnknown() throws InterruptedException {
    var future = client.commitAsync(batch);
    calls.take();
    client.close();
    assertInstanceOf(
        UnknownOutcomeException.class,
        assertThrows(CompletionException.class, future::join).getCause());
    assertEquals(
        Reason.CLOSED,
        assertThrows(NotAttemptedException.class, () -> client.commit(batch)).reason());
  }

  @Test
  void anInterruptIsUnknownAndNamesTheId() {
    Thread.currentThread().interrupt();
    assertTrue(
        assertThrows(UnknownOutcomeException.class, () -> client.commit(batch)).id().isPresent());
    assertTrue(Thread.interrupted());
  }

  @Test
  void partitionsAreNotCountedByAMapThatMayBeStale() {
    var forLong = NotAttempted.Busy.newBuilder().setRetryAfterMs(600_000);
    var busy =
        CallResponse.newBuilder().setNotAttempted(NotAttempted.newBuilder().setBusy(forLong));
    respondWith(busy, busy);
    assertTrue(assertThrows(KoreException.class, () -> client.partitions("s")).isRetryable());
    var start = Start.atOffset(1);
    assertTrue(assertThrows(KoreException.class, () -> client.tail("s", start)).isRetryable());
  }

  @Test
  void aTailCallsNoPartitionUnknownByAMapThatMayBeStale() {
    var forLong = NotAttempted.Busy.newBuilder().setRetryAfterMs(600_000);
    respondWith(
        CallResponse.newBuilder().setNotAttempted(NotAttempted.newBuilder().setBusy(forLong)));
    var from = Map.of(1, Start.OLDEST);
    assertTrue(assertThrows(KoreException.class, () -> client.tail("s", from)).isRetryable());
  }

  @Test
  void aRefusalForClocksInDoubtHasTheNodesAdvice() {
    var inDoubt = NotAttempted.Unavailable.newBuilder().setClocksInDoubt("run accept-clocks");
    var refusal =
        NotAttemptedException.from(NotAttempted.newBuilder().setUnavailable(inDoubt).build());
    assertTrue(refusal.isRetryable() && refusal.getMessage().contains("run accept-clocks"));
  }

  @Test
  void aTokenNeedsTls() {
    assertThrows(
        IllegalArgumentException.class,
        () -> KoreClient.connect(new ClientConfig().token("secret")));
  }
}
