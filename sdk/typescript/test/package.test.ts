/** What a user would install: the packed tarball, in a project outside the checkout. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { Key } from "kore-client";
import { eventually, KORE, PACKAGE, run, startNode } from "./support.js";

const { client, dir } = await startNode();

before(async () => {
  const page = readFileSync(join(PACKAGE, "README.md"), "utf8");
  writeFileSync(join(dir, "readme.ts"), [...page.matchAll(/```ts\n(.*?)```/gs)].map((it) => it[1]).join(""));
  writeFileSync(join(dir, "package.json"), '{"type": "module"}');
  copyFileSync(join(PACKAGE, "examples/payments.ts"), join(dir, "payments.ts"));
  const tarball = await run(["npm", "pack", "--silent", "--ignore-scripts", "--pack-destination", dir], PACKAGE);
  await run(
    ["npm", "install", "--prefer-offline", "--no-audit", "--ignore-scripts", `./${tarball}`, "@types/node@20"],
    dir,
  );
  await run(
    [
      join(PACKAGE, "node_modules/.bin/tsc"),
      ..."--strict --target es2022 --module nodenext payments.ts readme.ts".split(" "),
    ],
    dir,
  );
});

test("the README's code runs, and its process ends by itself", async () => {
  assert.match(await run(["node", "readme.js"], dir), /published at.*order\/7 is paid.*order\/7: paid, and shipped/s);
});

test("CommonJS can require the package", async () => {
  assert.equal(await run(["node", "--input-type=commonjs", "-p", "require('kore-client').Client.name"], dir), "Client");
});

test("the tutorial's service pays once, posts once across a kill, refunds, retries, and makes a dead letter", async (t) => {
  const payments = (args: string) => run(["node", "payments.js", ...args.split(" ")], dir);
  const reaches = (merchant: string, cents: string) =>
    eventually(async () => `${(await client.get(new Key("balances", merchant)))?.value}` === cents);
  const startLedger = () => {
    const child = spawn("node", ["payments.js", "ledger"], { cwd: dir, stdio: "ignore" });
    t.after(() => child.kill("SIGKILL"));
    return child;
  };
  for (const table of ["claims", "orders", "balances"]) await client.createTable(table);
  for (const stream of ["payments", "payments.dead"]) await client.createStream(stream);
  await client.put(new Key("balances", "merchant-9"), "0");

  assert.equal(await payments("pay click-1 order/42 merchant-9 1250"), "paid");
  assert.equal(await payments("pay click-1 order/42 merchant-9 1250"), "a repeat of an earlier request");
  const first = startLedger();
  await reaches("merchant-9", "1250");
  first.kill("SIGKILL");

  assert.equal(await payments("refund order/42"), "refunded");
  await assert.rejects(payments("refund order/42"), /error: the order is refunded/);
  const second = startLedger();
  await reaches("merchant-9", "0");

  await payments("pay click-2 order/43 merchant-4 700");
  const describe = () => run([KORE, "group", "describe", "ledger"]);
  await eventually(async () => (await describe()).includes("retrying an event in 1 partition"));
  await client.put(new Key("balances", "merchant-4"), "0");
  await reaches("merchant-4", "700");
  await client.append("payments", "oops", { key: "merchant-4" });
  using dead = await client.tail("payments.dead");
  assert.equal(`${(await dead.poll())[0]?.value}`, "oops");
  second.kill("SIGINT");
  assert.deepEqual(await once(second, "exit"), [0, null]);
});
