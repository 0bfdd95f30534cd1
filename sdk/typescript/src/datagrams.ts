/** Seals and sends the datagrams that carry backups. docs/reference/api.md has the format. */

import { createCipheriv, createSecretKey, type KeyObject } from "node:crypto";
import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { isIPv6 } from "node:net";

import type { Hello } from "./generated/quorate/v1/executor_pb.js";

const KEY_BYTES = 32;
const HEADER_BYTES = 12;

/** What one stream's datagrams need. */
export class DatagramSession {
  readonly #key: KeyObject;
  /** The session's id and the sequence number, which are also the nonce. */
  readonly #header = Buffer.alloc(HEADER_BYTES);

  private constructor(sessionId: number, key: Uint8Array) {
    this.#key = createSecretKey(key);
    this.#header.writeUint32BE(sessionId);
  }

  /** Returns undefined if the executor takes no datagrams. */
  static fromHello({ datagramSessionId, datagramKey }: Hello): DatagramSession | undefined {
    return datagramKey.length === KEY_BYTES ? new DatagramSession(datagramSessionId, datagramKey) : undefined;
  }

  /** `sequence` must never repeat in a session. */
  sealBatch(sequence: number, batch: Uint8Array): Buffer {
    this.#header.writeUintBE(sequence, HEADER_BYTES - 6, 6);
    const cipher = createCipheriv("aes-256-gcm", this.#key, this.#header);
    return Buffer.concat([this.#header, cipher.update(batch), cipher.final(), cipher.getAuthTag()]);
  }
}

/** Without a socket, or if a send fails, the datagrams are lost like any others, and the probes show a lasting failure. */
export async function connectSocket(address: string, port: number): Promise<Socket | undefined> {
  const socket = createSocket(isIPv6(address) ? "udp6" : "udp4").on("error", () => undefined);
  socket.connect(port, address);
  return once(socket, "connect").then(
    () => socket,
    () => void socket.close(),
  );
}
