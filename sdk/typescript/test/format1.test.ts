import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { Invalid, type Verifier, verifyAuthorisation, verifyStatement } from "../src/index.js";
import { loadVerifier } from "../src/pinned.js";
import { Devnet, program, trade } from "./devnet.js";
import { unpackRecording } from "./files.js";

const recordedFlags = "--validators 4 --observers 1 --block-interval 250ms --round-trips 0s --parameter checkpoint_interval=128 --parameter refs_kept=4";

function verifyAny(verifier: Verifier, text: string): { file: object } {
  const { format } = JSON.parse(text);
  return format.includes("statement") ? verifyStatement(verifier, text) : format.includes("authorisation") ? verifyAuthorisation(verifier, text) : verifier.verify(text);
}

test("a network of format 1", { timeout: 180_000 }, async (t) => {
  const directory = unpackRecording();
  const old = loadVerifier(`${directory}/devnet/genesis.json`);
  const read = (name: string) => readFileSync(`${directory}/proofs/${name}`, "utf8");
  const proofs = readdirSync(`${directory}/proofs`).filter((name) => name.endsWith(".json")).map(read);

  await t.test("every proof verifies with its genesis file, and none with another height", () => {
    assert.ok(proofs.length >= 60 && old.history.latest.epoch === 3);
    for (const proof of proofs) {
      assert.deepEqual(verifyAny(old, proof).file, JSON.parse(proof));
      assert.throws(() => verifyAny(old, JSON.stringify({ ...JSON.parse(proof), height: "0" })), Invalid);
    }
  });

  execFileSync(program, ["migrate", `${directory}/devnet`], { stdio: "pipe" });
  const devnet = await Devnet.resume(t, `${directory}/devnet`, ...recordedFlags.split(" "));
  const client = devnet.client();
  const verifyInGo = (file: object) => (devnet.run("handovers"), devnet.verify(file)); // An upgrade was waiting when the network stopped.

  await t.test("the new genesis file verifies new receipts, and says where to turn with old ones", async () => {
    assert.ok((await client.submit(await devnet.sign(trade("NEW-1", 1n), 1, 2))).block.height > devnet.genesis().predecessor!.height);
    for (const proof of proofs) assert.throws(() => verifyAny(client.verifier, proof), /before-migration/);
  });

  await t.test("an old ref gets its old answer, even one that was used twice", async () => {
    const [once, twice, open] = ["reused.json", "reused@again.json", "unmatched.json"].map((name) => old.verify(read(name)));
    for (const { instruction, block } of [twice, once]) {
      const again = await client.transfer(instruction.terms, devnet.signer(2));
      assert.deepEqual([again.instruction, again.block.height], [instruction, block.height]);
      verifyInGo(again.file);
    }
    assert.deepEqual((await client.void(devnet.signer(2), "unmatched")).instruction, open.instruction);
  });

  await t.test("the new chain proves who signed an old instruction", async () => {
    const { signed, file } = verifyAuthorisation(old, read("authorisation-group.json"));
    await devnet.awaitCurrent(0, t.signal);
    const proof = await client.authorisation({ node: devnet.nodes()[0], validator: 0 }, devnet.signer(Number(file.sender)), { sender: BigInt(file.sender), ref: file.ref });
    assert.deepEqual(proof.signed, signed);
    verifyInGo(proof.file);
  });
});

test("a feed does not pass over the history that a migration gave up", { timeout: 180_000 }, async (t) => {
  const directory = unpackRecording();
  execFileSync(program, ["migrate", "--refs-since", "2", `${directory}/devnet`], { stdio: "pipe" });
  const devnet = await Devnet.resume(t, `${directory}/devnet`, ...recordedFlags.split(" "));
  const [client, desk, { timeMs }] = [devnet.client(), devnet.signer(2), devnet.genesis().predecessor!];
  for (const from of [{}, { number: 0n }, { height: 1n }, { timeMs }]) {
    await assert.rejects(client.feed(desk, { from, signal: t.signal }).next(), /before height 2 was given up/);
    await assert.rejects(client.outcomes(desk, from, t.signal).next(), /before height 2 was given up/);
  }
  for (const from of [{ number: 1n }, { height: 2n }, { timeMs: timeMs + 1n }]) {
    for await (const page of client.feed(desk, { from, signal: t.signal })) assert.ok(page.reached > 0n);
  }
});

test("an account that was named like a pledge keeps its proofs", { timeout: 180_000 }, async (t) => {
  const directory = unpackRecording("names");
  const old = verifyAuthorisation(loadVerifier(`${directory}/devnet/genesis.json`), readFileSync(`${directory}/proofs/authorisation.json`, "utf8"));
  execFileSync(program, ["migrate", `${directory}/devnet`], { stdio: "pipe" });
  const devnet = await Devnet.resume(t, `${directory}/devnet`, ..."--validators 1 --block-interval 250ms --round-trips 0s".split(" "));
  await devnet.awaitCurrent(0, t.signal);
  const proof = await devnet.client().authorisation({ node: devnet.nodes()[0], validator: 0 }, devnet.signer(1), { sender: 1n, ref: "moved" });
  assert.deepEqual([old.file.from_account, proof.file.from_account, proof.signed], ["1~pledge~2", "1~pledg1~2", old.signed]);
});
