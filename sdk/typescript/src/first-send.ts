import { monotonic } from "./waiting.js";

/** A first send that is further in the future is from a wrong clock, so the batch may have any age. */
const CLOCK_SKEW_MAX = 10_000;

/** A time by two clocks, because the wall clock can be set back, and the monotonic one stops in a suspend. */
export class FirstSend {
  readonly #wall: number;
  readonly #monotonic: number;

  constructor(sent = new Date()) {
    this.#wall = sent.getTime();
    this.#monotonic = monotonic() - Math.max(Date.now() - this.#wall, 0);
  }

  /** The time may be another machine's, whose clock is a little fast. */
  ageMsMax(): number {
    return this.ageMs() + CLOCK_SKEW_MAX;
  }

  mayBePast(keepMs: number): boolean {
    return this.ageMsMax() >= keepMs;
  }

  ageMs(): number {
    const age = Date.now() - this.#wall;
    return age >= -CLOCK_SKEW_MAX ? Math.max(age, Math.ceil(monotonic() - this.#monotonic)) : Infinity;
  }
}
