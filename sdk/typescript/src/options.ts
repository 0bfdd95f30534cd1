/** How a client reaches a cluster. */

import { X509Certificate } from "node:crypto";
import { readFile, stat } from "node:fs/promises";
import { dirname, resolve } from "node:path";

import { parse, TomlError } from "smol-toml";

import { ConfigError, describeMismatch } from "./errors.js";

const MAX_ENDPOINT_COUNT = 7;
/** About 12 days. Node runs a timer at once if its delay reaches twice this. */
const MAX_TIMEOUT_MS = 2 ** 30;
const CONFIG_VERSION = 1;
/** A token that was pasted in place of a path or a key must not reach an error message. */
const TOKEN_PATTERN = /qrt_[\w-]+/g;
const CONFIG_TYPES = {
  version: "number",
  region: "string",
  token_file: "string",
  ca_file: "string",
  endpoint: "array",
};
const ENDPOINT_TYPES = { name: "string", region: "string", url: "string" };
const OPTION_KEYS = ["endpoints", "token", "caPem", "region", "timeoutMs", "maxInFlightCount", "backupTransport"];
/** `URL` has normalized the host. */
const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** One executor's API. */
export interface Endpoint {
  readonly name: string;
  readonly region: string;
  readonly url: string;
}

export interface ClientOptions {
  /** The seeds: one to seven executors, from which the client learns the others. */
  readonly endpoints: readonly Endpoint[];
  readonly token: string;
  /**
   * The authority that signs the executors' certificates and the cluster document. Required for `https` endpoints.
   * Without the cluster's own authority, the client uses only `endpoints`.
   */
  readonly caPem?: string;
  /** The region in which the bot runs. Its executors are preferred unless another is clearly faster. */
  readonly region?: string;
  /** How long the client follows an intent, and how long `connect` waits for a ready executor. Defaults to 60,000. */
  readonly timeoutMs?: number;
  /** Further calls are rejected while this many have no result. Defaults to 50,000. */
  readonly maxInFlightCount?: number;
  /**
   * How the backups of intents travel. The default is "datagram", which uses the stream to an executor that UDP does not
   * reach. "stream" is for a network that forbids UDP: under packet loss a failover then misses triggers; see
   * journal/backups.md.
   */
  readonly backupTransport?: "datagram" | "stream";
}

export type ResolvedOptions = ClientOptions &
  Required<Pick<ClientOptions, "timeoutMs" | "maxInFlightCount" | "backupTransport">>;

interface ConfigFile {
  version: number;
  region?: string;
  token_file: string;
  ca_file?: string;
  endpoint: unknown[];
}

/** Reads a `client.toml` of `quorate init` or `quorate dev`, and the files that it names. */
export async function loadClientOptions(path: string): Promise<ClientOptions> {
  try {
    const config = checkTable<ConfigFile>(parse(await readText(path)), CONFIG_TYPES, ["region", "ca_file"]);
    checkValue(config.version === CONFIG_VERSION, "version", config.version, String(CONFIG_VERSION));
    return resolveOptions({
      endpoints: config.endpoint.map((table) => ({ ...checkTable<Endpoint>(table, ENDPOINT_TYPES) })),
      token: await readToken(resolve(dirname(path), config.token_file)),
      caPem: config.ca_file === undefined ? undefined : await readText(resolve(dirname(path), config.ca_file)),
      region: config.region,
    });
  } catch (error) {
    if (!(error instanceof TomlError)) {
      const message = `${path}: ${(error as Error).message}`;
      const redacted = message.replaceAll(TOKEN_PATTERN, "(a token)");
      throw new ConfigError(redacted, redacted === message ? { cause: error } : {});
    }
    // The rest of the parser's message quotes the lines around the error.
    throw new ConfigError(`${path}: ${error.message.split("\n")[0]}, at line ${error.line}, column ${error.column}`);
  }
}

/** Validates `options` and adds the defaults. */
export function resolveOptions(options: ClientOptions): ResolvedOptions {
  const { endpoints, token, caPem, timeoutMs = 60_000, maxInFlightCount = 50_000, backupTransport = "datagram" } = options;
  for (const key of Object.keys(options))
    checkValue(OPTION_KEYS.includes(key), "options", key, `only the keys ${OPTION_KEYS.join(", ")}`);
  checkType("endpoints", endpoints, "array");
  for (const endpoint of endpoints) checkTable<Endpoint>(endpoint, ENDPOINT_TYPES);
  const names = endpoints.map((endpoint) => endpoint.name);
  const hasValidNames = names.length >= 1 && names.length <= MAX_ENDPOINT_COUNT && new Set(names).size === names.length;
  checkValue(hasValidNames, "endpoints", names, `1 to ${MAX_ENDPOINT_COUNT} distinct names`);
  for (const endpoint of endpoints) {
    if (parseUrl(endpoint).isSecure && !caPem) {
      throw new ConfigError(`url of ${endpoint.name}: https needs ca_file or caPem`);
    }
  }
  try {
    if (caPem) new X509Certificate(caPem);
  } catch (error) {
    throw new ConfigError("caPem: expected certificates in PEM format", { cause: error });
  }
  if (typeof token !== "string" || !/^[!-~]+$/.test(token)) {
    throw new ConfigError("token: expected printable ASCII characters without spaces");
  }
  checkValue(timeoutMs > 0, "timeoutMs", timeoutMs, "a positive number");
  checkValue(maxInFlightCount > 0, "maxInFlightCount", maxInFlightCount, "a positive number");
  const isKnownTransport = ["datagram", "stream"].includes(backupTransport);
  checkValue(isKnownTransport, "backupTransport", backupTransport, "'datagram' or 'stream'");
  return { ...options, timeoutMs: Math.min(timeoutMs, MAX_TIMEOUT_MS), maxInFlightCount, backupTransport };
}

export function findEndpoint(endpoints: readonly Endpoint[], name: string): Endpoint {
  const endpoint = endpoints.find((candidate) => candidate.name === name);
  checkValue(endpoint !== undefined, "executor", name, `one of ${endpoints.map((entry) => entry.name).join(", ")}`);
  return endpoint;
}

/** Refuses plain HTTP to a host other than loopback, which would expose the token. */
export function parseUrl({ name, url }: Endpoint): { hostname: string; port: number; isSecure: boolean } {
  const { protocol, hostname = "", port }: Partial<URL> = URL.parse(url) ?? {};
  const isSecure = protocol === "https:";
  const isValid = isSecure || (protocol === "http:" && LOOPBACK_HOST.test(hostname));
  if (!isValid) throw new ConfigError(`url of ${name}: expected https://HOST:PORT, or http on a loopback address`);
  return { hostname, port: Number(port || (isSecure ? 443 : 80)), isSecure };
}

function checkValue(isValid: boolean, key: string, value: unknown, expected: string): asserts isValid {
  if (!isValid) throw new ConfigError(describeMismatch(key, value, expected));
}

/** The error quotes no text, because that may be a token or a URL with an API key. */
function checkType(key: string, value: unknown, expectedType: string): void {
  const type = Array.isArray(value) ? "array" : typeof value;
  const actual = typeof value === "number" ? value : `a value of type ${type}`;
  if (type !== expectedType) throw new ConfigError(`${key}: expected a value of type ${expectedType}, got ${actual}`);
}

function checkTable<Table>(table: unknown, types: Record<keyof Table & string, string>, optionalKeys: string[] = []) {
  const keyList = Object.keys(types).join(", ");
  if (typeof table !== "object" || table === null) {
    throw new ConfigError(`endpoint: expected a table with the keys ${keyList}, got a value of type ${typeof table}`);
  }
  for (const key of Object.keys(table)) {
    if (!Object.hasOwn(types, key)) throw new ConfigError(`unknown key '${key}', expected one of ${keyList}`);
  }
  for (const [key, type] of Object.entries<string>(types)) {
    const value: unknown = Reflect.get(table, key);
    if (value !== undefined) {
      checkType(key, value, type);
    } else if (!optionalKeys.includes(key)) {
      throw new ConfigError(`missing key '${key}'`);
    }
  }
  return table as Table;
}

/** `TextDecoder` drops a byte order mark. */
async function readText(path: string): Promise<string> {
  return new TextDecoder("utf-8", { fatal: true }).decode(await readFile(path));
}

async function readToken(path: string): Promise<string> {
  const mode = (await stat(path)).mode & 0o777;
  if (process.platform !== "win32" && mode & 0o077) {
    const expected = "600, so that other users cannot read it";
    throw new ConfigError(`token_file: ${path} has mode ${mode.toString(8)}, expected ${expected}`);
  }
  return (await readText(path)).trim();
}
