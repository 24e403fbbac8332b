/**
 * Gets in one round trip.
 *
 * The client asks followers for their terms as it asks the leader for the row, and counts the quorum itself, by the
 * rule of `UnconfirmedRead` in `call.proto`. Only `isConfirmed` and the questions' timing concern safety: they are
 * sent after the get began, for it alone.
 */

import { encodeCall } from "./codec.js";
import type * as pb from "./messages.js";
import type { Attempt, Pipeline } from "./pipeline.js";
import type { Node, Router } from "./router.js";
import { monotonic, Notifier } from "./waiting.js";

/** After the leader responds, the followers get twice as long as it took, within these bounds. */
const GRACE_MIN = 2;
const GRACE_MAX = 100;
/** A follower that has failed to confirm a get is not asked for this long. It doubles with each further failure. */
const EXCLUSION_MIN = 125;
const DOUBLINGS_MAX = 8;
/** With more calls in flight to the leader, this thread is likely to be scarcer than a round trip. */
const IN_FLIGHT_MAX = 16;

/** The questions that went with one copy of a get. */
export class Confirmation {
  readonly #reports: pb.TermReport[] = [];
  readonly #answered = new Notifier();
  #unanswered: number;

  private constructor(
    private readonly asked: Pipeline[],
    group: number,
    private readonly sent: number,
    deadline: number,
  ) {
    this.#unanswered = asked.length;
    const body = encodeCall({ termOfPartition: group });
    const resolve: Attempt["resolve"] = (result) => {
      if (typeof result !== "string" && result.term) this.#reports.push(result.term);
      if (--this.#unanswered === 0) this.#answered.notify();
    };
    const ends = Math.min(deadline, sent + 60_000);
    for (const pipeline of asked) pipeline.send({ body, due: sent, ends, deadline, ticket: 0, resolve }, sent);
  }

  /** Asks as many followers as a quorum needs. If it lacks some, it connects for the next get. */
  static begin(router: Router, leader: Node, group: number, now: number, deadline: number): Confirmation | undefined {
    if (!leader.pipeline?.hasSpareCapacity || leader.pipeline.inFlight.size > IN_FLIGHT_MAX) return undefined;
    const replicas = router.map.replicas(group);
    const needed = replicas.length >> 1;
    const followers = replicas
      .flatMap((id) => router.nodes.get(id) ?? [])
      .filter((it) => it !== leader && it.suspectedAt === undefined);
    const ready = followers
      .flatMap((it) => it.pipeline ?? [])
      .filter((it) => it.hasSpareCapacity && now >= it.excludedUntil && !it.isFull);
    if (ready.length < needed) for (const node of followers) router.connect(node);
    if (ready.length < needed || !needed) return undefined;
    while (ready.length > needed) ready.splice(Math.floor(Math.random() * ready.length), 1);
    return new Confirmation(ready, group, now, deadline);
  }

  /** Waits for the followers, and returns whether the leader's row may be used. */
  async confirms(read: pb.UnconfirmedRead): Promise<boolean> {
    const grace = Math.min(Math.max(2 * (monotonic() - this.sent), GRACE_MIN), GRACE_MAX);
    if (this.#unanswered) await this.#answered.wait(grace);
    const [hasConfirmed, now] = [isConfirmed(read, this.#reports), monotonic()];
    for (const pipeline of this.asked) {
      if (hasConfirmed) pipeline.failedConfirmations = 0;
      // One stall fails many gets, and must count only once.
      else if (now >= pipeline.excludedUntil)
        pipeline.excludedUntil = now + EXCLUSION_MIN * 2 ** Math.min(pipeline.failedConfirmations++, DOUBLINGS_MAX);
    }
    return hasConfirmed;
  }
}

/** Whether the leader and these reports make a quorum. */
function isConfirmed({ read, leader, voters, outgoing }: pb.UnconfirmedRead, reports: pb.TermReport[]): boolean {
  if (!read || !leader) return false;
  const incarnation = (report: pb.TermReport, node: number) =>
    report.incarnations.find((it) => it.node === node)?.incarnation;
  const isSame = (report: pb.TermReport, node: number) =>
    incarnation(report, node) !== undefined && incarnation(report, node) === incarnation(leader, node);
  const agreeing = reports.filter((it) => it.term <= leader.term && isSame(it, it.node) && isSame(it, leader.node));
  const agrees = (voter: number) => voter === leader.node || agreeing.some((it) => it.node === voter);
  const hasMajority = (all: number[]) => all.filter(agrees).length > all.length >> 1;
  return hasMajority(voters) && (!outgoing.length || hasMajority(outgoing));
}
