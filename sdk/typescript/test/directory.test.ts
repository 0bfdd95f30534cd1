/** The executors that a client of several groups connects to. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Directory } from "../src/directory.js";

const createEndpoint = (name: string) => ({ name, region: "us-east", url: `https://${name}:7400` });
const createGroup = (names: string) => [...names].map((name) => ({ ...createEndpoint(name), machineName: name }));

test("the call targets span the groups of the seeds", () => {
  for (const [seedNames, expected] of Object.entries({ e: "def", x: "abc", be: "bea", adbe: "adbe", xfa: "fad" })) {
    const directory = new Directory([...seedNames].map(createEndpoint));
    const groups = new Map(Object.entries({ g0: createGroup("abc"), g1: createGroup("def") }));
    directory.recordReply("", { version: 1, groups, responder: "" });
    assert.equal(directory.listCallTargets().map(({ name }) => name).join(""), expected);
  }
});
