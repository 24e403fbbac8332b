package dev.kore.client;

import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.GroupRequest;
import dev.kore.proto.v1.GroupResponse;
import dev.kore.proto.v1.ScanPage;
import dev.kore.proto.v1.StreamPartitionRef;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** A call that is safe to repeat: a read, or a request to a group's coordinator. */
final class Query<T> extends Call<T> {
  private final ToIntFunction<ClusterMap> route;
  private final Function<CallOptions, dev.kore.proto.v1.Call.Builder> request;

  /** Returns null for a response of another kind. */
  private final Function<CallResponse, T> decode;

  private Query(
      Router router,
      ToIntFunction<ClusterMap> route,
      Function<CallOptions, dev.kore.proto.v1.Call.Builder> request,
      Function<CallResponse, T> decode) {
    super(router);
    this.route = route;
    this.request = request;
    this.decode = decode;
  }

  static Query<Optional<Row>> get(Router router, Key key) {
    return new Query<>(
        router,
        map -> map.groupOf(key.message),
        options -> dev.kore.proto.v1.Call.newBuilder().setOptions(options).setGet(key.message),
        response -> response.hasRead() ? Row.from(response.getRead()) : null);
  }

  static Query<Long> endOffset(Router router, String stream, int partition) {
    var of = StreamPartitionRef.newBuilder().setStream(stream).setPartition(partition).build();
    return new Query<>(
        router,
        map -> map.groupOf(map.stream(stream), partition),
        options -> dev.kore.proto.v1.Call.newBuilder().setOptions(options).setEndOffset(of),
        response -> response.hasEndOffset() ? response.getEndOffset() : null);
  }

  static Query<ScanPage> scan(Router router, dev.kore.proto.v1.Scan scan) {
    return new Query<>(
        router,
        map -> scan.getPartition(),
        options -> dev.kore.proto.v1.Call.newBuilder().setOptions(options).setScan(scan),
        response -> response.hasScan() ? response.getScan() : null);
  }

  static Query<GroupResponse> group(
      Router router, GroupRequest.Builder request, GroupResponse.ResponseCase expected) {
    return new Query<>(
        router,
        map -> map.groupOf(request.getGroupBytes()),
        options -> dev.kore.proto.v1.Call.newBuilder().setGroup(request.setOptions(options)),
        response -> response.getGroup().getResponseCase() == expected ? response.getGroup() : null);
  }

  @Override
  int route(ClusterMap map) {
    return route.applyAsInt(map);
  }

  @Override
  dev.kore.proto.v1.Call.Builder request(CallOptions options) {
    return request.apply(options);
  }

  @Override
  T decode(CallResponse response) {
    T value = decode.apply(response);
    if (value == null) {
      throw unexpected();
    }
    return value;
  }

  @Override
  boolean namesPartitions() {
    return request(CallOptions.getDefaultInstance()).hasEndOffset();
  }

  @Override
  boolean isGet() {
    return request(CallOptions.getDefaultInstance()).hasGet();
  }

  @Override
  long digest() {
    var call = request(CallOptions.getDefaultInstance());
    return call.hasGet() ? call.getGet().hashCode() : RepeatPacer.NO_DIGEST;
  }

  @Override
  boolean isRepeatable() {
    return true;
  }
}
