/** The program of `docs/tutorial.md`: a gateway that takes payments and refunds, and a ledger that posts them. */

import { AbortedError, Batch, Client, DeadLetter, Key, type StreamRecord } from "kore-client";

const USAGE = "usage: payments pay IDEMPOTENCY_KEY ORDER MERCHANT CENTS | refund ORDER | ledger";
const DAY_MS = 24 * 3_600_000;

async function pay(client: Client, [key, name, merchant = "", cents = ""]: string[]): Promise<void> {
  if (!key || !name || !/^\S+$/.test(merchant) || !/^\d{1,14}$/.test(cents)) throw new Error(USAGE);
  const [claim, order] = [new Key("claims", key), new Key("orders", name)];
  const batch = new Batch()
    .expectAbsent(claim)
    .put(claim, name, { ttlMs: DAY_MS })
    .expectAbsent(order)
    .put(order, `paid ${merchant} ${cents}`)
    .append("payments", cents, { key: merchant });
  try {
    await client.commit(batch);
    console.log("paid");
  } catch (error) {
    // A repeat fails both conditions, and the error names either one.
    if (!(error instanceof AbortedError && (await client.get(claim)))) throw error;
    console.log("a repeat of an earlier request");
  }
}

async function refund(client: Client, [name]: string[]): Promise<void> {
  if (!name) throw new Error(USAGE);
  const order = new Key("orders", name);
  await client.update([order], ([row]) => {
    if (!row) throw new Error("there is no such order");
    const [status, merchant, cents] = row.value.toString().split(" ");
    if (status !== "paid") throw new Error(`the order is ${status}`);
    return new Batch().put(order, "refunded").append("payments", `-${cents}`, { key: merchant });
  });
  console.log("refunded");
}

function post(payments: StreamRecord[]): Batch {
  // A batch writes a key at most once, so first add up each merchant's payments.
  const sums = new Map<string, bigint>();
  for (const { key, value } of payments) {
    if (!key || !/^-?\d{1,14}$/.test(`${value}`)) throw new DeadLetter("it is no payment");
    sums.set(`${key}`, (sums.get(`${key}`) ?? 0n) + BigInt(`${value}`));
  }
  const batch = new Batch();
  for (const [merchant, sum] of sums) {
    const balance = new Key("balances", merchant);
    batch.expectPresent(balance).add(balance, sum);
  }
  return batch;
}

async function ledger(client: Client): Promise<void> {
  const stop = new AbortController();
  process.once("SIGINT", () => stop.abort()).once("SIGTERM", () => stop.abort());
  const member = { group: "ledger", stream: "payments", instance: "ledger-0" };
  await client.process({ ...member, deadLetters: "payments.dead", signal: stop.signal }, post);
}

try {
  const [name, ...args] = process.argv.slice(2);
  const command = [pay, refund, ledger].find((it) => it.name === name);
  if (!command) throw new Error(USAGE);
  using client = await Client.connect();
  await command(client, args);
} catch (error) {
  console.error("error:", error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
