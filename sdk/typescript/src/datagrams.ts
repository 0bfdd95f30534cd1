/** Seals and sends the datagrams that carry backups. docs/api.md has the format. */

import { createCipheriv, createSecretKey, type KeyObject } from "node:crypto";
import { createSocket, type Socket } from "node:dgram";
import { lookup } from "node:dns/promises";
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";

import type { Hello } from "./generated/quorate/v1/executor_pb.js";

const KEY_BYTES = 32;
const HEADER_BYTES = 12;
const LOOKUP_TIMEOUT_MS = 2_000;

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

/**
 * Returns a socket to the first IPv4 address of `host`, or else to its first. Without one, or if a send fails, the
 * datagrams are lost like any others, and the probes show a lasting failure.
 */
export async function connectSocket(host: string, port: number): Promise<Socket | undefined> {
  const timeout = setTimeout(LOOKUP_TIMEOUT_MS, [], { ref: false });
  const addresses = await Promise.race([lookup(host, { all: true }), timeout]).catch(() => []);
  const [destination] = addresses.sort((left, right) => left.family - right.family);
  if (!destination) return undefined;
  const socket = createSocket(destination.family === 6 ? "udp6" : "udp4").on("error", () => undefined);
  socket.connect(port, destination.address);
  return once(socket, "connect").then(
    () => socket,
    () => void socket.close(),
  );
}
