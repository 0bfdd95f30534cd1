/** Corrections to how grpc-js opens and ends a connection. */

import { once } from "node:events";
import { connect, isIP, type Socket } from "node:net";

import * as grpc from "@grpc/grpc-js";

export const CONNECT_TIMEOUT_MS = 2_000;

/**
 * Returns an address of `host` that accepts a connection. grpc-js cannot cancel a pending connect, which then keeps the
 * process alive for two minutes. The timeout starts after the name lookup, which takes 5 s for each silent name server.
 */
export async function findReachableAddress(host: string, port: number, signal?: AbortSignal): Promise<string> {
  const socket = connect({ host, port, autoSelectFamily: true });
  let timer: NodeJS.Timeout | undefined;
  const startTimer = () => {
    if (socket.destroyed) return;
    timer = setTimeout(() => socket.destroy(new Error(`no connection in ${CONNECT_TIMEOUT_MS} ms`)), CONNECT_TIMEOUT_MS);
  };
  if (isIP(host)) startTimer();
  else socket.once("lookup", startTimer);
  try {
    await once(socket, "connect", { signal });
    return socket.remoteAddress ?? host;
  } finally {
    clearTimeout(timer);
    socket.on("error", () => undefined).destroy();
  }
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
