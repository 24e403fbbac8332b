import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Client } from "kore-client";

/** For a small, busy machine. No test asserts a speed. */
export const TIMEOUT_MS = 60_000;
export const PACKAGE = join(import.meta.dirname, "../..");
export const KORE = process.env.KORE_BIN ?? "kore";

export async function run(command: string[], cwd?: string): Promise<string> {
  const [program = "", ...args] = command;
  const { stdout } = await promisify(execFile)(program, args, { cwd }).catch((error) =>
    assert.fail(`${error}${error.stdout}`),
  );
  return stdout.trim();
}

export async function eventually<T>(attempt: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline; await sleep(20)) {
    const result = await attempt();
    if (result) return result;
  }
  assert.fail(`gave up waiting for ${attempt}`);
}

/** Starts a real node for the tests of one file, and points the environment at it. */
export async function startNode(): Promise<{ client: Client; dir: string }> {
  const dir = mkdtempSync(join(tmpdir(), "kore-typescript-"));
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  await once(listener.close(), "close");
  for (const name of ["KORE_CA", "KORE_TOKEN", "KORE_TOKEN_FILE"]) delete process.env[name];
  process.env.KORE_SERVERS = address;
  const flags = `--listen=${address} --seeds=${address} --partitions=8 --shards=1 --kafka-listen=off --http-listen=off`;
  const node = spawn(KORE, ["serve", `--data-dir=${join(dir, "node")}`, ...flags.split(" ")], { stdio: "ignore" });
  const ended = once(node, "exit");
  process.on("exit", () => node.kill("SIGKILL"));
  after(async () => {
    node.kill("SIGKILL");
    await ended;
    rmSync(dir, { recursive: true });
  });
  await run([KORE, "cluster", "init", "--timeout=60s"]);
  const client = await eventually(() =>
    Client.connect({ timeoutMs: TIMEOUT_MS, onWarning() {} }).catch(() => undefined),
  );
  after(() => client.close());
  return { client, dir };
}
