/** A logged-in connection that carries frames. */

import { once } from "node:events";
import net from "node:net";
import tls from "node:tls";
import { refusalOf } from "./codec.js";
import type { Settings } from "./config.js";
import { firstSuccess, resolveHost, split } from "./dialling.js";
import { FrameReader } from "./frames.js";
import { CallResponse } from "./messages.js";
import { monotonic } from "./waiting.js";

export const PIPELINE_OPENING = Buffer.from("\x00kore1");
export const TAIL_OPENING = Buffer.from("\x01tail1");

/** Long enough for one lost SYN. */
const CONNECT_TIMEOUT = 1500;
const HANDSHAKE_TIMEOUT = 5000;
const TOKEN_BYTES_MAX = 1024;

export function destination(cluster: bigint, node: number): Buffer {
  const bytes = Buffer.alloc(13, 2);
  bytes.writeBigUInt64BE(cluster, 1);
  bytes.writeUInt32BE(node, 9);
  return bytes;
}

export function login(token: string): Buffer {
  const encoded = Buffer.from(token.trim()).subarray(0, TOKEN_BYTES_MAX);
  return Buffer.concat([Buffer.from("\x03login1"), Buffer.of(encoded.length >> 8, encoded.length & 0xff), encoded]);
}

/** It never reconnects. Its owner sets `onFrame` and `onClose`, which is called at most once. */
export class Connection {
  onFrame: (message: Buffer) => void = () => {};
  onClose: (failure: unknown) => void = () => {};
  lastHeard = monotonic();
  failure: unknown;

  constructor(readonly socket: net.Socket) {
    const frames = new FrameReader();
    socket.setNoDelay(true);
    socket.on("error", (error) => this.close(error));
    socket.on("end", () => this.close());
    socket.on("close", () => this.close());
    socket.on("data", (piece: Buffer) => {
      this.lastHeard = monotonic();
      try {
        frames.push(piece, (message) => this.failure || this.onFrame(message));
      } catch (error) {
        this.close(error);
      }
    });
  }

  close(cause?: unknown): void {
    if (this.failure) return;
    this.failure = cause ?? new Error("the connection was closed");
    // TLS's closing alert could wait for a frozen node, and no frame can be cut short unnoticed.
    this.socket.destroy();
    this.onClose(this.failure);
  }

  /** Waits for one step of opening, before the connection has an owner. Any failure closes the connection. */
  async within<T>(limit: number, signal: AbortSignal, step: Promise<T>): Promise<T> {
    // What arrived while the event loop was blocked is read before the step is called late.
    let late: NodeJS.Immediate | undefined;
    const timer = setTimeout(() => {
      late = setImmediate(() => this.close(new Error("the node did not respond")));
    }, limit);
    const abort = () => this.close();
    signal.addEventListener("abort", abort);
    try {
      return await new Promise<T>((resolve, reject) => {
        this.onClose = reject;
        step.then(resolve, reject);
        if (this.failure || signal.aborted) reject(this.failure ?? signal.reason);
      });
    } catch (error) {
      this.close(error);
      throw error;
    } finally {
      clearTimeout(timer);
      clearImmediate(late);
      signal.removeEventListener("abort", abort);
    }
  }

  /** A step of opening: it sends the bytes, and waits for one response. */
  exchange(...request: Buffer[]): Promise<CallResponse> {
    return new Promise((resolve, reject) => {
      this.onFrame = (message) => {
        const response = CallResponse.decode(message);
        if (response.notAttempted) reject(refusalOf(response.notAttempted));
        else if (!response.leaderUpdates) resolve(response);
      };
      this.socket.write(Buffer.concat(request));
    });
  }
}

/** The node that a detour goes through, and the bytes that claim the detour there. */
export interface Hop {
  address: string;
  claim: Buffer;
}

/** Connects and logs in. For a seed, where any node will do, the destination is empty and `ip` is given. */
export async function dial(
  config: Settings,
  address: string,
  to: Buffer,
  signal: AbortSignal,
  { ip, hop }: { ip?: string; hop?: Hop | undefined },
): Promise<Connection> {
  const [{ host }, first] = [split(address), hop?.address ?? address];
  const connect = async (ip: string, signal: AbortSignal) => {
    const connection = new Connection(net.connect({ host: ip, port: split(first).port }));
    await connection.within(CONNECT_TIMEOUT, signal, once(connection.socket, "connect"));
    return connection;
  };
  const tcp = await firstSuccess(ip ? [ip] : await resolveHost(first, signal), signal, connect, (it) => it.close());
  if (hop) await tcp.within(CONNECT_TIMEOUT, signal, new Promise((done) => tcp.socket.write(hop.claim, done)));
  let connection = tcp;
  if (config.tls) {
    // The certificate is checked against the server's name, or else against the address.
    const [place, servername] = [{ host, socket: tcp.socket }, net.isIP(host) ? undefined : host];
    try {
      connection = new Connection(tls.connect({ minVersion: "TLSv1.3", servername, ...config.tls(), ...place }));
    } catch (error) {
      tcp.close();
      throw error;
    }
    await connection.within(HANDSHAKE_TIMEOUT, signal, once(connection.socket, "secureConnect"));
    await connection.within(HANDSHAKE_TIMEOUT, signal, connection.exchange(to, login(config.token())));
  } else {
    connection.socket.write(to);
  }
  if (connection.failure) throw connection.failure;
  return connection;
}
