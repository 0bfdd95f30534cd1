/** How a connection opens and ends, against servers that are silent, slow to find or down. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { createServer as createHttp2Server } from "node:http2";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { rootCertificates } from "node:tls";
import { promisify } from "node:util";

import { CONNECT_TIMEOUT_MS } from "../src/connection.js";
import { Client, ExecutorClient } from "../src/index.js";

for (const closesAtOnce of [false, true]) {
  test(`a server that ${closesAtOnce ? "closes at once" : "is silent"} is unreachable`, async (context) => {
    const sockets: Socket[] = [];
    const server = createServer((socket) => (closesAtOnce ? socket.destroy() : sockets.push(socket)));
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => {
      for (const socket of sockets) socket.destroy();
      server.close();
    });
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const options = { endpoints: [{ name: "us-1", region: "us", url }], token: "token", timeoutMs: 300 };
    await assert.rejects(Client.connect(options), { code: "unreachable" });
    await assert.rejects(new ExecutorClient(options, "us-1").getStatus(), { code: "unreachable" });
  });
}

/** Returns the port of a server whose process is blocked, so that only the kernel accepts connections. */
async function startBlockedServer(context: TestContext): Promise<number> {
  const script = `const server = net.createServer().listen({ host: "127.0.0.1", port: 0, backlog: 1 }, () => {
    fs.writeSync(1, String(server.address().port));
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  });`;
  const server = spawn(process.execPath, ["--eval", script]);
  context.after(() => server.kill("SIGKILL"));
  return Number(String(await once(server.stdout, "data")));
}

for (const isBacklogFull of [true, false]) {
  test(`the process exits while ${isBacklogFull ? "a connect" : "a TLS handshake"} has no reply`, async (context) => {
    const port = await startBlockedServer(context);
    for (let index = 0; index < (isBacklogFull ? 2 : 0); index++) {
      const socket = connect(port, "127.0.0.1").on("error", () => undefined);
      context.after(() => socket.destroy());
      await once(socket, "connect");
    }
    const endpoints = [{ name: "us-1", region: "us", url: `https://127.0.0.1:${port}` }];
    const options = { endpoints, token: "token", caPem: rootCertificates[0], timeoutMs: 300 };
    const script = `const { Client } = await import(${JSON.stringify(import.meta.resolve("../src/index.js"))});
      await Client.connect(${JSON.stringify(options)}).catch((error) => console.log(error.code));`;
    const bot = promisify(execFile)(process.execPath, ["--input-type=module", "--eval", script], { timeout: 30_000 });
    assert.equal((await bot).stdout, "unreachable\n");
  });
}

/** Returns the port of a server that answers every call with an empty message. */
async function startEmptyServer(context: TestContext): Promise<number> {
  const server = createHttp2Server().on("stream", (stream) => {
    stream.on("error", () => undefined).respond({ ":status": 200, "content-type": "application/grpc" });
    stream.write(Buffer.alloc(5));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return (server.address() as AddressInfo).port;
}

test("an unbounded timeout is accepted", async (context) => {
  const endpoints = [{ name: "us-1", region: "us", url: `http://127.0.0.1:${await startEmptyServer(context)}` }];
  for (const timeoutMs of [2 ** 31, Infinity]) {
    assert.ok(await new ExecutorClient({ endpoints, token: "token", timeoutMs }, "us-1").getStatus());
  }
});

test("a slow name lookup costs only time", async (context) => {
  const endpoints = [{ name: "us-1", region: "us", url: `http://localhost:${await startEmptyServer(context)}` }];
  const resolveSlowly = () =>
    new Promise((resolve) => setTimeout(resolve, CONNECT_TIMEOUT_MS + 100, [{ address: "127.0.0.1", family: 4 }]));
  context.mock.method(dns.promises, "lookup", resolveSlowly);
  context.mock.method(dns, "lookup", (_host: string, _options: object, callback: (...result: unknown[]) => void) => {
    void resolveSlowly().then((addresses) => callback(null, addresses));
  });
  assert.ok(await new ExecutorClient({ endpoints, token: "token" }, "us-1").getStatus());
});
