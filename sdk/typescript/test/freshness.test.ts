import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { Freshness } from "../src/freshness.js";
import { Client, type Post, Stale, type Step, Undecided, Verifier } from "../src/index.js";
import { newestReceipt } from "../src/steps.js";
import { toBase64 } from "../src/wire.js";
import { cases, genesis } from "./files.js";

const { block, file } = new Verifier(genesis).verify(cases[0].file!);
const dueMs = Number(block.timeMs) + new Verifier(genesis).history.latest.parameters.block_interval_ms;
const node = "https://node";

/** This node's newest block is the fixture's, and it can't know whether there are later ones. */
const postAt = (height: bigint): Post => async (url) =>
  JSON.stringify(url.endsWith("/ListBlocks") ? { blocks: [{ finality: toBase64(Buffer.from(file.finality, "hex")) }] } : { height: String(height), members: [] });

test("a read counts only until the next block is due, unless it may be stale", async (t) => {
  const clock = mock.method(Date, "now", () => dueMs - 1);
  t.after(() => clock.mock.restore());
  const client = new Client({ genesis, nodes: [node], post: postAt(block.height) });
  assert.deepEqual(await client.members(node), []);
  await assert.rejects(new Client({ genesis, nodes: [node], post: postAt(block.height - 1n) }).members(node), /behind/);

  clock.mock.mockImplementation(() => dueMs);
  await assert.rejects(client.members(node, AbortSignal.timeout(500)), (error) => error instanceof Stale && error.newest?.height === block.height);
  const dashboard = new Client({ genesis, nodes: [node], post: postAt(block.height), allowStale: true });
  assert.equal((await dashboard.newest()).timeMs, block.timeMs);
  assert.deepEqual(await dashboard.members(node), []);
});

test("a block that is fresh by a slow clock counts only if a node finds it fresh too", async (t) => {
  const clock = mock.method(Date, "now", () => dueMs - 120_000);
  t.after(() => clock.mock.restore());
  let isStale = false;
  const post: Post = (url, body, signal, headers, ...rest) =>
    isStale && Number(headers?.["Tidewater-Sent-At"]) > 0 ? Promise.reject(new Error("stale")) : postAt(block.height)(url, body, signal, headers, ...rest);
  const client = new Client({ genesis, nodes: [node], post });
  assert.deepEqual(await client.members(node), []);
  isStale = true;
  await assert.rejects(client.members(node, AbortSignal.timeout(500)), Stale);
});

test("a statement for which no height is given is of a fresh block", async (t) => {
  const clock = mock.method(Date, "now", () => dueMs - 1);
  t.after(() => clock.mock.restore());
  const post: Post = (url, body, ...rest) =>
    url.endsWith("/GetStatement") ? Promise.reject(new Error(`it asks for height ${JSON.parse(body).height}.`)) : postAt(block.height)(url, body, ...rest);
  const signer = { member: 1n, keyVersion: 0n, sign: () => new Uint8Array(64) };
  const ask = (allowStale: boolean) => new Client({ genesis, nodes: [node], post, allowStale }).statement({ node, validator: 0 }, signer, undefined, AbortSignal.timeout(500));
  await assert.rejects(ask(false), { message: `it asks for height ${block.height}.` });
  clock.mock.mockImplementation(() => dueMs);
  await assert.rejects(ask(false), Stale);
  await assert.rejects(ask(true), { message: "it asks for height 1." });
});

test("the answer for a ref that other terms have used waits out a stall", async (t) => {
  let elapsedMs = 0;
  t.mock.method(Date, "now", () => dueMs);
  t.mock.method(performance, "now", () => (elapsedMs += 20_000));
  const { nodes } = new Client({ genesis, nodes: [node], post: postAt(block.height) }) as any;
  const [signer, signal] = [{ member: 1n, keyVersion: 0n, sign: () => new Uint8Array(64) }, AbortSignal.timeout(500)];
  await assert.rejects(newestReceipt(nodes, new Freshness(nodes, false), signer, { block } as Step, signal), Undecided);
  assert.ok(signal.aborted, "it gave up before its caller did");
});
