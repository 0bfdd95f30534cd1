/** Corrections to how grpc-js opens and ends a connection. */

import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { connect, isIP, type Socket } from "node:net";
import type { PeerCertificate } from "node:tls";

import * as grpc from "@grpc/grpc-js";

export const CONNECT_TIMEOUT_MS = 2_000;
/** A DNS name in every certificate that the cluster's authority issues. */
const EXECUTOR_SERVER_NAME = "executor.quorate.invalid";

/**
 * Returns an address of `host` that accepts a connection. grpc-js cannot cancel a pending connect, which then keeps the
 * process alive for two minutes. The timeout starts after the name lookup, which takes 5 s for each silent name server.
 */
export async function findReachableAddress(host: string, port: number, signal?: AbortSignal): Promise<string> {
  const socket = connect({ host, port, autoSelectFamily: true });
  startTimerAfterLookup(socket, host, CONNECT_TIMEOUT_MS);
  try {
    await once(socket, "connect", { signal });
    return socket.remoteAddress ?? host;
  } finally {
    socket.on("error", () => undefined).destroy();
  }
}

/** Destroys `socket` if it is still open `timeoutMs` after the lookup of `host`. */
export function startTimerAfterLookup(socket: Socket, host: string, timeoutMs: number): void {
  const startTimer = () => {
    if (socket.destroyed) return;
    const timer = setTimeout(() => socket.destroy(new Error(`no connection in ${timeoutMs} ms`)), timeoutMs);
    socket.once("close", () => clearTimeout(timer));
  };
  if (isIP(host)) startTimer();
  else socket.once("lookup", startTimer);
}

/**
 * Returns false if the cluster's authority has issued `certificate` to another machine. One that the operator has supplied
 * names no machine, and a connection without TLS has none.
 */
export function permitsMachine(certificate: PeerCertificate | undefined, machineName: string): boolean {
  if (!certificate) return true;
  const parsed = new X509Certificate(certificate.raw);
  const hasName = (name: string) => parsed.checkHost(name, { subject: "never", wildcards: false }) !== undefined;
  return /^[\w.]+$/.test(machineName) && (hasName(machineName) || !hasName(EXECUTOR_SERVER_NAME));
}

/** Credentials that end their sockets. grpc-js would wait for the reply to a handshake or to a graceful close. */
export class SocketClosingCredentials extends grpc.ChannelCredentials {
  readonly #sockets: Socket[] = [];
  #isClosed = false;

  constructor(private readonly credentials: grpc.ChannelCredentials) {
    super();
  }

  closeSockets(): void {
    this.#isClosed = true;
    for (const socket of this.#sockets.splice(0)) socket.destroy();
  }

  _isSecure(): boolean {
    return this.credentials._isSecure();
  }

  _equals(other: grpc.ChannelCredentials): boolean {
    return other === this;
  }

  _createSecureConnector(
    ...parameters: Parameters<grpc.ChannelCredentials["_createSecureConnector"]>
  ): grpc.experimental.SecureConnector {
    const connector = this.credentials._createSecureConnector(...parameters);
    return {
      connect: (socket) => {
        // grpc-js destroys the socket of a handshake that fails.
        if (this.#isClosed) return Promise.reject(new Error("the channel is closed"));
        this.#sockets.push(socket);
        return connector.connect(socket);
      },
      waitForReady: () => connector.waitForReady(),
      getCallCredentials: () => connector.getCallCredentials(),
      destroy: () => connector.destroy(),
    };
  }
}
