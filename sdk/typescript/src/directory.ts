/** What the replies to `GET /v1/cluster` say about the executors' addresses. It has no I/O. */

import { type KeyObject, verify, X509Certificate } from "node:crypto";

import type { Endpoint } from "./options.js";

const PUBLIC_CONTEXT = "quorate public cluster document\n";
const FIRST_GROUP = "g0";
const CERTIFICATE_PATTERN = /-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----/g;

/** Where a client reaches an executor. Without a document it has no `machineName`. */
export interface Target extends Endpoint {
  readonly machineName?: string;
}

/** A verified document, and the machine that has sent it. */
export interface ClusterReply {
  readonly version: number;
  readonly groups: Map<string, Target[]>;
  readonly responder: string;
}

interface PublicDocument {
  version: number;
  groups: { name: string; executors: (Endpoint & { machine_name: string })[] }[];
}

export function isSameTarget(left: Target, right: Target): boolean {
  return left.url === right.url && left.machineName === right.machineName;
}

export function listAuthorityKeys(caPem = ""): KeyObject[] {
  return (caPem.match(CERTIFICATE_PATTERN) ?? []).flatMap((text) => {
    try {
      return [new X509Certificate(text).publicKey].filter((key) => key.asymmetricKeyDetails?.namedCurve === "secp384r1");
    } catch {
      return [];
    }
  });
}

/** Returns `undefined` unless one of `keys` has signed the document in `body`. */
export function verifyReply(body: string, keys: readonly KeyObject[]): ClusterReply | undefined {
  try {
    const reply = JSON.parse(body) as { signed: { payload: string; signature: string }; responder: unknown };
    const { payload, signature } = reply.signed;
    const message = Buffer.from(PUBLIC_CONTEXT + payload);
    if (!keys.some((key) => verify("sha384", message, key, Buffer.from(signature, "hex")))) return undefined;
    const document = JSON.parse(payload) as PublicDocument;
    const groups = new Map<string, Target[]>();
    for (const group of document.groups) {
      groups.set(
        group.name,
        group.executors.map(({ name, region, url, machine_name }) => ({ name, region, url, machineName: machine_name })),
      );
    }
    return { version: document.version, groups, responder: String(reply.responder) };
  } catch {
    return undefined;
  }
}

export class Directory {
  /** The highest version, or 0 while the seeds are the one group. */
  version = 0;
  #groups: Map<string, readonly Target[]>;
  /** By seed: the machine that has last replied at its URL. */
  readonly #responders = new Map<Endpoint, string>();

  constructor(private readonly seeds: readonly Endpoint[]) {
    this.#groups = new Map([[FIRST_GROUP, seeds]]);
  }

  recordReply(url: string, { version, groups, responder }: ClusterReply): void {
    for (const seed of this.seeds) if (seed.url === url) this.#responders.set(seed, responder);
    if (version > this.version) [this.version, this.#groups] = [version, groups];
  }

  listGroups(): Map<string, Target[]> {
    return new Map([...this.#groups].map(([name, members]) => [name, members.map((own) => this.#findTarget(own))]));
  }

  /** Returns the seeds that may yet prove to lead to an executor, because no present machine has replied there. */
  listUnconfirmedSeeds(): Endpoint[] {
    const members = [...this.#groups.values()].flat();
    return this.seeds.filter((seed) => !members.some((member) => member.url === seed.url || this.#leadsTo(seed, member)));
  }

  /** Returns the groups that have a seed, in the order of the seeds. */
  listSeedGroups(): string[] {
    const groups = [...this.listGroups()];
    const findGroups = ({ name }: Endpoint) => groups.filter(([, targets]) => targets.some((own) => own.name === name));
    return [...new Set(this.seeds.flatMap(findGroups).map(([name]) => name))];
  }

  /**
   * Returns the executors for a client's streams: those of its first seed's group. If the seeds are in several groups, they
   * take the first indexes, so that a dead group leaves executors that forward.
   */
  listCallTargets(): Target[] {
    const [groups, names] = [this.listGroups(), this.listSeedGroups()];
    const firstGroup = groups.get(names[0] ?? [...groups.keys()][0]!)!;
    if (names.length <= 1) return firstGroup;
    const members = names.flatMap((name) => groups.get(name)!);
    const seeds = this.seeds.flatMap(({ name }) => members.filter((member) => member.name === name));
    return [...new Set([...seeds, ...firstGroup])].slice(0, Math.max(seeds.length, firstGroup.length));
  }

  #leadsTo(seed: Endpoint, { machineName }: Target): boolean {
    return machineName !== undefined && this.#responders.get(seed) === machineName;
  }

  /** A seed at which the present machine has replied takes precedence. It may be a proxy or a translated address. */
  #findTarget(member: Target): Target {
    const seed = this.seeds.find((candidate) => this.#leadsTo(candidate, member));
    return seed ? { ...member, name: seed.name, url: seed.url } : member;
  }
}
