/**
 * Keeps a poll that has lost a `Promise.race` from delivering events that the program never sees.
 *
 * Nothing tells a promise that it has lost. But `await` does not call a promise's `then`, and a race does. The events
 * of a poll whose `then` was called are only offered: they count as delivered once the program first reads the array.
 * Several polls may offer the same events. The first result to be read has them, and the others are then empty.
 */

import { inspect } from "node:util";
import type { StreamRecord } from "./values.js";

/** Returns a poll's result. It calls `deliver` as soon as the program is known to have that. */
export type Offer = (records: StreamRecord[], deliver: () => void) => StreamRecord[];

export class Offers {
  /** Only the offers of the present round stand. */
  #round = 0;

  watch(start: (offer: Offer) => Promise<StreamRecord[]>): Promise<StreamRecord[]> {
    let mayBeRaced = false;
    const poll = start((records, deliver) => {
      if (mayBeRaced && records.length) return this.#deliverOnRead(records, deliver);
      this.withdraw();
      deliver();
      return records;
    });
    const then = poll.then.bind(poll);
    const value: typeof then = (...callbacks) => {
      mayBeRaced = true;
      return then(...callbacks);
    };
    // biome-ignore lint/suspicious/noThenProperty: it is a promise already.
    return Object.defineProperty(poll, "then", { value });
  }

  /** Empties every result that has not been read, because another poll has its events. */
  withdraw(): void {
    this.#round++;
  }

  #deliverOnRead(records: StreamRecord[], deliver: () => void): StreamRecord[] {
    const round = this.#round;
    let isRead = false;
    const read = () => {
      if (isRead) return records;
      isRead = true;
      if (round === this.#round) {
        this.withdraw();
        deliver();
      } else records.splice(0);
      return records;
    };
    // `console.log` looks behind a proxy, and a promise looks for `then` in its result.
    Object.defineProperty(records, inspect.custom, { value: () => [...read()] });
    return new Proxy(records, {
      get: (_, key) => (key === "then" ? undefined : Reflect.get(read(), key)),
      ownKeys: () => Reflect.ownKeys(read()),
    });
  }
}
