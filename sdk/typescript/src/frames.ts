import { FRAME_BYTES_MAX } from "./codec.js";

/** Cuts a stream of bytes into frames. A frame that arrives in many pieces is copied once. */
export class FrameReader {
  #pieces: Buffer[] = [];
  #size = 0;
  #needed = 4;

  push(piece: Buffer, onFrame: (message: Buffer) => void): void {
    this.#pieces.push(piece);
    this.#size += piece.length;
    if (this.#size < this.#needed) return;
    const data = this.#pieces.length > 1 ? Buffer.concat(this.#pieces) : piece;
    let at = 0;
    for (;;) {
      this.#needed = 4 + (data.length - at >= 4 ? data.readUInt32BE(at) : 0);
      if (this.#needed > 4 + FRAME_BYTES_MAX) throw new Error("the peer is not a Kore node, or needs TLS");
      if (data.length - at < this.#needed) break;
      onFrame(data.subarray(at + 4, at + this.#needed));
      at += this.#needed;
    }
    this.#size = data.length - at;
    this.#pieces = this.#size ? [data.subarray(at)] : [];
  }
}
