import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Invalid, Verifier, parseGenesis } from "../src/index.js";

const read = (name: string): string => readFileSync(new URL(`../../../../receipt/testdata/cases/${name}.json`, import.meta.url), "utf8");
const verifier = new Verifier(parseGenesis(read("postdated-genesis")));

for (const { name, verdict, compact } of JSON.parse(read("postdated")) as Record<string, string>[]) {
  const verify = (): unknown => verifier.verify(new Uint8Array(Buffer.from(compact, "base64")));
  test(name, () => (verdict === "accepted" ? assert.doesNotThrow(verify) : assert.throws(verify, Invalid)));
}
