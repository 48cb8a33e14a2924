import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, Rejected, TooOld, Undecided, Verifier, signerFromSeed } from "../src/index.js";
import { join, sized, toBase64, toHex } from "../src/wire.js";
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
  forgetting: async () => answer({ stage: "STAGE_TOO_OLD" }),
  rejecting: async () => answer({ stage: "STAGE_REJECTED", rejection: { field: "signatures", problem: "is wrong" } }),
};

const signatures = ours.instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) }));

/** The validators of the genesis file, largest first. */
const keys = genesis.relays.map((relay) => toHex(genesis.validators[relay].networkKey));

/** submit has the nodes prove the given keys, in order. Any others have no stake. */
function submit(nodes: string[], timeoutMs = 30_000, proven: string[] = [], own: string[] = []) {
  const client = new Client({
    genesis, nodes: nodes.map((behaviour, i) => `https://${behaviour}/${i}`), patienceMs: 200, own,
    post: (url, _body, signal, _headers, identified) => {
      identified?.(proven[Number(new URL(url).pathname.split("/")[1])] ?? "an observer");
      return behaviours[new URL(url).host](signal);
    },
  });
  return client.submit({ ...ours.instruction, signatures }, AbortSignal.timeout(timeoutMs));
}

for (const bad of ["dead", "silent", "babbling", "pending", "boasting", "forging", "swapping", "rejecting"]) {
  test(`moves on from nodes that are ${bad}`, async () => {
    assert.deepEqual((await submit([bad, bad, bad, "honest"])).file, ours.file);
  });
}

test("says that it is too old, even if another node rejects it", async () => {
  await assert.rejects(submit(["forgetting", "rejecting", "rejecting", "forgetting"], 30_000, keys), TooOld);
});

test("says how to set a stamp that is missing", async () => {
  const client = new Client({ genesis, nodes: ["https://forgetting/0"], own: ["https://forgetting/0"], post: (_url, _body, signal) => behaviours.forgetting(signal) });
  const submitWith = (stamp?: bigint) => client.submit({ ...ours.instruction, terms: { ...ours.instruction.terms, stamp }, signatures });
  await assert.rejects(submitWith(undefined), /It has no stamp/);
  await assert.rejects(submitWith(1n), /ask an archive$/);
});

test("takes an expired receipt only for the copy with its expiry", async () => {
  const expired = verifier.verify(cases.find((each) => each.name === "DVP, expired")!.file!);
  const post = async () => answer({ stage: "STAGE_FINAL", receipt: compact(expired) });
  const copy = { ...expired.instruction, signatures: expired.instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) })) };
  const send = (expiry: bigint) => new Client({ genesis, nodes: ["https://node"], post }).submit({ ...copy, expiry }, AbortSignal.timeout(2_000));
  assert.equal((await send(copy.expiry)).outcome, "expired");
  await assert.rejects(send(copy.expiry === 1n ? 2n : copy.expiry - 1n), Undecided);
});

test("believes no rejection while a node has yet to answer", async () => {
  assert.equal((await submit(["slow", ...Array(7).fill("rejecting")], 30_000, keys)).outcome, "settled");
});

test("believes a rejection by a third of stake", async () => {
  await assert.rejects(submit(["rejecting", "rejecting", "rejecting"], 30_000, keys), new Rejected("signatures", "is wrong"));
});

test("believes no rejection by a small node, however many addresses it has, unless it is the desk's own", async () => {
  const small = Array(7).fill(keys.at(-1));
  for (const lie of ["rejecting", "forgetting"]) await assert.rejects(submit(Array(7).fill(lie), 30_000, small), /^Undecided: unconfirmed/);
  await assert.rejects(submit(["rejecting"], 30_000, small, ["https://rejecting/0"]), Undecided);
  await assert.rejects(submit(["rejecting"], 30_000, small, [small[0]]), Rejected);
});

test("lets no small node choose the reason of a rejection", async () => {
  const honest = keys.slice(0, -1);
  await assert.rejects(submit(["forgetting", ...honest.map(() => "rejecting")], 30_000, [keys.at(-1)!, ...honest]), Rejected);
});

test("lets no small node make up the list of open trades", async () => {
  const client = new Client({
    genesis, nodes: ["https://node"],
    post: async (url, _body, _signal, _headers, identified) => {
      const validator = Number(new URL(url).pathname.split("/")[1]);
      identified?.(keys[validator]);
      return validator === keys.length - 1 ? '{"trades":[{}]}' : setTimeout(10, "{}");
    },
  });
  const relays = keys.map((_, validator) => ({ node: `https://node/${validator}`, validator }));
  const signer = signerFromSeed(1n, 0n, new Uint8Array(32));
  await assert.rejects(client.openTrades(relays.at(-1)!, signer), Undecided);
  assert.deepEqual(await client.openTrades(relays, signer), []);
});

test("is undecided when it is told to stop", async () => {
  await assert.rejects(submit(["rejecting", "pending", "forging"], 500), Undecided);
});

// A mute node follows the chain, so it is as quick as any with the receipt of what another has got into a block.
test("does not start again with mute nodes that have kept it waiting", async () => {
  const asked: string[] = [];
  let settled = new AbortController();
  const client = new Client({
    genesis, nodes: ["mute/0", "mute/1", "mute/2", "heard/3", "heard/4", "heard/5"].map((node) => `https://${node}`), patienceMs: 200,
    post: async (url, _, signal) => {
      const block = settled;
      asked.push(url);
      if (url.includes("heard")) await setTimeout(1).then(() => block.abort());
      else await Promise.race([once(block.signal, "abort"), once(signal, "abort")]);
      return url.includes("heard") ? setTimeout(20).then(() => behaviours.honest(signal)) : behaviours.honest(signal);
    },
  });
  await client.submit({ ...ours.instruction, signatures });
  asked.length = 0;
  settled = new AbortController();
  await client.submit({ ...ours.instruction, signatures });
  assert.ok(asked.slice(0, 2).some((url) => url.includes("heard")), `it started at ${asked}`);
});
