import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, Rejected, Undecided, Verifier } from "../src/index.js";
import { join, sized, toBase64 } from "../src/wire.js";
import { cases, genesis } from "./files.js";

const verifier = new Verifier(genesis);
const [ours, theirs] = cases.slice(0, 2).map((each) => verifier.verify(each.file!));
const compact = ({ file }: typeof ours) =>
  toBase64(join(["tidewater receipt 1\0", sized(Buffer.from(file.finality, "hex")), sized(Buffer.from(file.inclusion, "hex"))]));
const answer = (status: object) => JSON.stringify({ statuses: [status] });

const behaviours: Record<string, (signal: AbortSignal) => Promise<string>> = {
  honest: async () => answer({ stage: "STAGE_FINAL", receipt: compact(ours) }),
  slow: (signal) => setTimeout(1_500).then(() => behaviours.honest(signal)),
  dead: () => Promise.reject(new Error("connection refused")),
  silent: (signal) => once(signal, "abort").then(() => Promise.reject(signal.reason)),
  babbling: async () => "{}",
  pending: async () => answer({ stage: "STAGE_PENDING" }),
  boasting: async () => answer({ stage: "STAGE_FINAL", outcome: "settled" }),
  forging: async () => answer({ stage: "STAGE_FINAL", receipt: cases.find((each) => each.name === "exactly two-thirds of stake")!.compact }),
  swapping: async () => answer({ stage: "STAGE_FINAL", receipt: compact(theirs) }),
  rejecting: async () => answer({ stage: "STAGE_REJECTED", rejection: { field: "signatures", problem: "is wrong" } }),
};

const signatures = ours.instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) }));

function submit(nodes: string[], timeoutMs = 30_000) {
  const client = new Client({
    genesis, nodes: nodes.map((behaviour, i) => `https://${behaviour}/${i}`), patienceMs: 200,
    post: (url, _, signal) => behaviours[new URL(url).host](signal),
  });
  return client.submit({ ...ours.instruction, signatures }, AbortSignal.timeout(timeoutMs));
}

for (const bad of ["dead", "silent", "babbling", "pending", "boasting", "forging", "swapping", "rejecting"]) {
  test(`moves on from nodes that are ${bad}`, async () => {
    assert.deepEqual((await submit([bad, bad, bad, "honest"])).file, ours.file);
  });
}

test("takes an expired receipt only for the copy with its expiry", async () => {
  const expired = verifier.verify(cases.find((each) => each.name === "DVP, expired")!.file!);
  const post = async () => answer({ stage: "STAGE_FINAL", receipt: compact(expired) });
  const copy = { ...expired.instruction, signatures: expired.instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) })) };
  const send = (expiry: bigint) => new Client({ genesis, nodes: ["https://node"], post }).submit({ ...copy, expiry }, AbortSignal.timeout(2_000));
  assert.equal((await send(copy.expiry)).outcome, "expired");
  await assert.rejects(send(copy.expiry === 1n ? 2n : copy.expiry - 1n), Undecided);
});

test("believes no rejection while a node has yet to answer", async () => {
  assert.equal((await submit(["slow", ...Array(7).fill("rejecting")])).outcome, "settled");
});

test("believes a rejection by every node", async () => {
  await assert.rejects(submit(["rejecting", "rejecting", "rejecting"]), new Rejected("signatures", "is wrong"));
});

test("is undecided when it is told to stop", async () => {
  await assert.rejects(submit(["rejecting", "pending", "forging"], 500), Undecided);
});
