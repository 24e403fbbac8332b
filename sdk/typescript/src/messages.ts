/** The protocol's messages, which `npm run build` generates from `proto/`. */

export { Batch, Condition, Key, KeyCondition, OffsetCommit, RequestId } from "./generated/kore/v1/batch.js";
export { Call, CallResponse, TermReport, UnconfirmedRead } from "./generated/kore/v1/call.js";
export {
  AlterClusterRequest,
  ClusterDescription,
  ClusterMap,
  LeaderUpdates,
  NodeState,
  StreamInfo,
} from "./generated/kore/v1/cluster.js";
export { EventRetry, GroupRequest, GroupResponse } from "./generated/kore/v1/group.js";
export { CallOptions } from "./generated/kore/v1/options.js";
export { AbortReason, NotAttempted, Row, UnknownOutcome } from "./generated/kore/v1/outcome.js";
export { Predicate, Query, Scan, Scan_Detail, Scan_Span, ScanPage, Sum, Totals } from "./generated/kore/v1/scan.js";
export { type DeepPartial, Page, PartitionStop, Push, ReadPosition, TailRequest } from "./generated/kore/v1/stream.js";
