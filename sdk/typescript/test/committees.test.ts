import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Invalid, Verifier, parseGenesis } from "../src/index.js";
import { type cases, inRepository } from "./files.js";

const read = (name: string): string => readFileSync(inRepository(`receipt/testdata/cases/${name}.json`), "utf8");

for (const version of [4, 5]) {
  const verifier = new Verifier(parseGenesis(read(`committees-${version}-genesis`)));
  for (const { name, genuine, compact } of JSON.parse(read(`committees-${version}`)) as typeof cases) {
    test(`after an emergency block, version ${version} ${genuine ? "accepts" : "refuses"} ${name}`, () => {
      const verify = () => verifier.verify(Buffer.from(compact!, "base64"));
      if (genuine) assert.equal(verify().block.quorums[0].kind, "validate");
      else assert.throws(verify, Invalid);
    });
  }
}
