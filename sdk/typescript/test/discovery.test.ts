/** Who gets the token after a replacement, against scripted servers with the files of `quorate init` and `replace`. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createSecureServer, type Http2ServerRequest, type Http2ServerResponse } from "node:http2";
import type { AddressInfo, Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";

import { Client, loadClientOptions } from "../src/index.js";
import { BINARY, runProgram, waitUntil } from "./cluster.js";

const [OLD_HOST, NEW_HOST] = ["127.0.0.1", "127.0.0.2"];

/** It serves its document, and fails every stream. */
class Machine {
  hasToken = false;
  queryCount = 0;
  /** It rejects the token for good, which ends `connect`. */
  isRejecting = false;
  /** It replies only after this machine has. */
  predecessor: Machine | undefined;
  readonly #server = createSecureServer({ allowHTTP1: true }, (...call) => void this.#serveRequest(...call));
  #reply = "";

  async listen(context: TestContext, host: string, port = 0): Promise<number> {
    const sockets: Socket[] = [];
    this.#server.on("connection", (socket: Socket) => sockets.push(socket));
    context.after(() => {
      this.#server.close();
      for (const socket of sockets) socket.destroy();
    });
    await once(this.#server.listen(port, host), "listening");
    return (this.#server.address() as AddressInfo).port;
  }

  loadFiles(directory: string, documentDirectory: string, index: number): void {
    const [cert, key] = ["api-certificate.pem", "api-key.pem"].map((name) => readFileSync(join(directory, name)));
    this.#server.setSecureContext({ cert, key });
    const text = readFileSync(join(documentDirectory, "cluster-document.json"), "utf8");
    const signed = (JSON.parse(text) as { public: { payload: string } }).public;
    const { groups } = JSON.parse(signed.payload) as { groups: { executors: { machine_name: string }[] }[] };
    this.#reply = JSON.stringify({ signed, responder: groups[0]!.executors[index]!.machine_name });
  }

  async #serveRequest(request: Http2ServerRequest, response: Http2ServerResponse): Promise<void> {
    this.hasToken ||= request.headers.authorization !== undefined;
    if (request.url !== "/v1/cluster") {
      const [status, code] = this.isRejecting ? ["16", "unauthenticated"] : ["14", "recovering"];
      response.writeHead(200, { "content-type": "application/grpc" });
      response.addTrailers({ "grpc-status": status, "quorate-error-code": code });
      return void response.end();
    }
    await waitUntil(() => this.predecessor?.queryCount !== 0);
    response.end(this.#reply);
    this.queryCount++;
  }
}

/** Leaves the cluster directory from before the replacement in `old`, and the present one in `new`. */
async function replaceFirstMachine(directory: string, ports: number[], newHost: string): Promise<void> {
  let text = 'ledger = { submission_address = "127.0.0.1:1", feed_address = "127.0.0.1:2" }\nregions.us.ledger_rtt_ms = 1\n';
  for (const [index, port] of ports.entries()) {
    text += `[[regions.us.machines]]\naddress = "${OLD_HOST}"\nloopback_tls = true\napi_port = ${port}\n`;
    text += `peer_port = ${10 + index}\ncatch_up_port = ${20 + index}\n`;
  }
  writeFileSync(join(directory, "cluster.toml"), text);
  const options = ["--cluster-dir", join(directory, "new")];
  await runProgram(BINARY, ["init", "--cluster-file", join(directory, "cluster.toml"), ...options]);
  cpSync(join(directory, "new"), join(directory, "old"), { recursive: true });
  await runProgram(BINARY, ["replace", "us-1", "--address", newHost, "--offline", ...options]);
}

// The old machine replies first. At the old address, only its certificate tells it from the new one.
for (const newHost of [NEW_HOST, OLD_HOST]) {
  for (const claimsNewName of [false, true]) {
    test(`a replaced machine gets no token: newHost=${newHost}, claimsNewName=${claimsNewName}`, async (context) => {
      const directory = mkdtempSync(join(tmpdir(), "quorate-discovery-"));
      context.after(() => rmSync(directory, { recursive: true }));
      const [old, successor, ...peers] = [new Machine(), new Machine(), new Machine(), new Machine()] as const;
      const ports = await Promise.all([old, ...peers].map((machine) => machine.listen(context, OLD_HOST)));
      await replaceFirstMachine(directory, ports, newHost);
      const [oldDirectory, newDirectory] = [join(directory, "old/executors/us-1"), join(directory, "new/executors/us-1")];
      old.loadFiles(oldDirectory, claimsNewName ? newDirectory : oldDirectory, 0);
      successor.loadFiles(newDirectory, newDirectory, 0);
      if (newHost !== OLD_HOST) await successor.listen(context, newHost, ports[0]);
      for (const [index, peer] of peers.entries()) {
        peer.loadFiles(join(directory, `new/executors/us-${index + 2}`), newDirectory, index + 1);
        peer.predecessor = old;
      }

      const options = await loadClientOptions(join(directory, "old/clients/bot/client.toml"));
      const connecting = assert.rejects(Client.connect({ ...options, timeoutMs: 120_000 }), /unauthenticated/);
      // A client asks again after each failed stream.
      await waitUntil(() => peers[0].hasToken && (newHost === OLD_HOST ? old.queryCount > 2 : successor.hasToken));
      for (const peer of peers) peer.isRejecting = true;
      await connecting;
      assert.equal(old.hasToken, false);
    });
  }
}
