/**
 * Keeps a poll that has lost a `Promise.race` from delivering events that the program never sees.
 *
 * Nothing tells a promise that it has lost. But `await` does not call a promise's `then`, and a race does. The events
 * of a poll whose `then` was called are only offered: they count as delivered once the program first reads the array.
 */

import { inspect } from "node:util";
import type { StreamRecord } from "./values.js";

export class Offers {
  #mayBeRaced = false;
  #unread: StreamRecord[] | undefined;

  watch(poll: Promise<StreamRecord[]>): Promise<StreamRecord[]> {
    const then = poll.then.bind(poll);
    const value: typeof then = (...callbacks) => {
      this.#mayBeRaced = true;
      return then(...callbacks);
    };
    this.#mayBeRaced = false;
    // biome-ignore lint/suspicious/noThenProperty: it is a promise already.
    return Object.defineProperty(poll, "then", { value });
  }

  /** Returns the poll's result. It calls `deliver` as soon as the program is known to have that. */
  offer(records: StreamRecord[], deliver: () => void): StreamRecord[] {
    this.withdraw();
    if (!this.#mayBeRaced || !records.length) {
      deliver();
      return records;
    }
    this.#unread = records;
    const read = () => {
      if (this.#unread === records) {
        this.#unread = undefined;
        deliver();
      }
      return records;
    };
    // `console.log` looks behind a proxy, and a promise looks for `then` in its result.
    Object.defineProperty(records, inspect.custom, { value: () => [...read()] });
    return new Proxy(records, {
      get: (_, key) => (key === "then" ? undefined : Reflect.get(read(), key)),
      ownKeys: () => Reflect.ownKeys(read()),
    });
  }

  /** Empties an array that has not been read, because its events will come again. */
  withdraw(): void {
    this.#unread?.splice(0);
    this.#unread = undefined;
  }
}
