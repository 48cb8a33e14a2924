import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Invalid, Verifier, parseGenesis, verifyAuthorisation } from "../src/index.js";
import { cases, genesis, genesisText, inRepository } from "./files.js";

// One verifier for all, so that one which trusts its memory too far fails.
const verifier = new Verifier(genesis);

for (const { name, genuine, file, compact } of cases) {
  test(`${genuine ? "accepts" : "refuses"} ${name}`, () => {
    const verify = () => verifier.verify(file ?? Buffer.from(compact!, "base64"));
    if (!genuine) return assert.throws(verify, Invalid);
    const receipt = verify();
    if (file) assert.deepEqual(receipt.file, JSON.parse(file));
  });
}

const usersCases: typeof cases = JSON.parse(readFileSync(inRepository("receipt/testdata/cases/users.json"), "utf8"));

for (const { name, genuine, file, compact } of usersCases) {
  test(`${genuine ? "accepts" : "refuses"} ${name}`, () => {
    const proof = Buffer.from(file ?? compact!, file ? "utf8" : "base64");
    const verify = () => (proof.includes("tidewater authorisation") ? verifyAuthorisation(verifier, proof) : verifier.verify(proof));
    if (!genuine) return assert.throws(verify, Invalid);
    const verified = verify();
    if (file) assert.deepEqual(verified.file, JSON.parse(file));
  });
}

test("no byte of an inclusion can change, and no cut of a receipt is anything but Invalid", () => {
  const good = Buffer.from(cases.find((each) => each.genuine && each.compact)!.compact!, "base64");
  const inclusionSize = verifier.verify(good).file.inclusion.length / 2;
  for (let i = 0; i < good.length; i++) {
    assert.throws(() => verifier.verify(good.subarray(0, i)), Invalid);
    for (const flip of i < good.length - inclusionSize ? [] : [0x01, 0x80]) {
      assert.throws(() => verifier.verify(good.map((byte, place) => (place === i ? byte ^ flip : byte))), Invalid);
    }
  }
});

test("checkKeys finds a validator that shows another's proof of possession", () => {
  verifier.checkKeys();
  const [first, second] = genesis.validators.map((each) => Buffer.from(each.proofOfPossession).toString("hex"));
  assert.throws(() => new Verifier(parseGenesis(genesisText.replace(second, first))).checkKeys(), /validator-1 has not proved/);
});
