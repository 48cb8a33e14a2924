import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { mock, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client, type Post, Rejected, Undecided, Verifier, encodeInstruction, relayNodes, signerFromSeed } from "../src/index.js";
import { encodeBody } from "../src/instruction.js";
import { readList } from "../src/statement.js";
import { makeTable } from "../src/table.js";
import { digestOf } from "../src/trades.js";
import { hash, join, sized, toBase64, toHex, u64, u8 } from "../src/wire.js";
import { cases, genesis } from "./files.js";

// The instructions in the fixtures must not have expired.
const clock = mock.method(Date, "now", () => 0);

const verifier = new Verifier(genesis);
const [ours, theirs] = cases.slice(0, 2).map((each) => verifier.verify(each.file!));
const compact = ({ file }: typeof ours) =>
  toBase64(join(["tidewater receipt 2\0", sized(Buffer.from(file.finality, "hex")), sized(Buffer.from(file.inclusion, "hex"))]));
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
  forgetting: async () => answer({ stage: "STAGE_REJECTED", rejection: { field: "checked", problem: "is too low", reason: "REASON_CHECK_HISTORY" } }),
  rejecting: async () => answer({ stage: "STAGE_REJECTED", rejection: { field: "signatures", problem: "is wrong", reason: "REASON_BAD_SIGNATURE" } }),
};

const signatures = ours.instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) }));

const signer = signerFromSeed(1n, 0n, new Uint8Array(32));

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

test("says what it takes to get further with a ref that the ledger may have forgotten", async () => {
  await assert.rejects(submit(["forgetting", "forgetting", "forgetting"], 30_000, keys), { reason: "CHECK_HISTORY", message: /^undecided .* use transfer$/ });
});

test("takes an address with a trailing slash, in a list or in addresses.csv", async () => {
  for (const nodes of [["https://node/"], { addresses: `validator,api\n${genesis.relays[0]},https://node/` }]) {
    const post = (url: string, _body: string, signal: AbortSignal) => behaviours[url === "https://node/tidewater.v1.DeskService/Submit" ? "rejecting" : "dead"](signal);
    await assert.rejects(new Client({ genesis, nodes, own: ["https://node/"], post }).submit({ ...ours.instruction, signatures }), Rejected);
  }
});

test("shows nobody an instruction that has expired or was signed earlier, until a final block is dated late enough", async (t) => {
  const { timeMs } = ours.block;
  clock.mock.mockImplementation(() => Number(timeMs) + 60_000);
  t.after(() => clock.mock.mockImplementation(() => 0));
  let submitted = 0;
  const post = async (url: string, body: string, signal: AbortSignal) => {
    if (url.endsWith("Submit")) return submitted++, behaviours.honest(signal);
    if (!JSON.parse(body).mayBeBehind) throw new Error("this node has not seen the chain move since it started");
    return JSON.stringify({ blocks: [{ finality: toBase64(Buffer.from(ours.file.finality, "hex")) }] });
  };
  const send = (expiry: bigint, waitMs: number) => new Client({ genesis, nodes: ["https://node"], post }).submit({ ...ours.instruction, signatures, expiry }, AbortSignal.timeout(waitMs));
  await assert.rejects(send(timeMs + 3_600_000n, 1_000), /^Undecided: it was signed earlier/);
  clock.mock.mockImplementation(() => Number(timeMs) + verifier.history.latest.parameters.clock_tolerance_ms);
  await assert.rejects(send(timeMs, 1_000), /^Undecided: it has expired/);
  assert.equal(submitted, 0);
  await send(timeMs - 1n, 30_000);
});

test("believes no rejection while a node has yet to answer", async () => {
  assert.equal((await submit(["slow", ...Array(7).fill("rejecting")], 30_000, keys)).outcome, "settled");
});

test("believes a rejection by a third of stake", async () => {
  await assert.rejects(submit(["rejecting", "rejecting", "rejecting"], 30_000, keys), new Rejected("signatures", "is wrong", "BAD_SIGNATURE"));
});

test("believes no rejection by a small node, however many addresses it has, unless it is the desk's own", async () => {
  const small = Array(7).fill(keys.at(-1));
  for (const lie of ["rejecting", "forgetting"]) await assert.rejects(submit(Array(7).fill(lie), 30_000, small), /^Undecided: unconfirmed/);
  await assert.rejects(submit(["rejecting"], 30_000, [""]), Undecided);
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
  await assert.rejects(client.openTrades(relays.at(-1)!, signer), Undecided);
  assert.deepEqual(await client.openTrades(relays, signer), []);
});

test("takes a long list of open trades from one node, and only its digests from the others", async () => {
  const trade = (lapseMs: number) => ({ body: toBase64(encodeBody(ours.instruction)), step: "unmatched", lapseMs: String(lapseMs) });
  const sent: number[] = [];
  let liar: number | undefined;
  const post: Post = async (url, body, _signal, _headers, identified) => {
    const [validator, { pageToken = "0", digestOnly }] = [Number(new URL(url).pathname.split("/")[1]), JSON.parse(body)];
    identified?.(keys[validator]);
    const [number, isWhole] = [Number(pageToken), pageToken !== "0" && !digestOnly];
    if (isWhole) sent.push(validator);
    if (isWhole && number === 3) liar ??= validator;
    const trades = [trade(isWhole && validator === liar ? 99 : number)];
    return JSON.stringify({ height: "7", nextPageToken: number < 9 ? String(number + 1) : "", ...(digestOnly ? { digest: digestOf(trades) } : { trades }) });
  };
  const relays = keys.map((_, validator) => ({ node: `https://node/${validator}`, validator }));
  const listed = await new Client({ genesis, nodes: ["https://node"], post }).openTrades(relays, signer);
  assert.deepEqual(listed.map(({ lapseMs }) => Number(lapseMs)), [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
  assert.ok(liar !== undefined && sent.length <= 9 + 2, `${sent.length} pages were sent whole`);
});

test("hashes all of a list of positions, and keeps no more than its allowance", async () => {
  const page = async (skip: number) => ({ positions: toBase64(Uint8Array.of(skip)), nextSkip: (skip + 1) % 3 });
  assert.deepEqual(await readList(await page(0), page, 2), { kept: Uint8Array.of(0, 1), size: 3, hash: hash(Uint8Array.of(0, 1, 2)) });
});

test("stops reading an answer that is too long, with fetch too", async (t) => {
  const server = createServer((_request, response) => response.end(" ".repeat(9 << 20) + "{}")).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const node = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  await assert.rejects(new Client({ genesis, nodes: [node] }).fetchHandovers(node), /too long/);
});

test("believes nothing unproved from below what it has verified", async () => {
  let height = ours.block.height - 1n;
  const node = "https://own";
  const said = { statuses: [{ stage: "STAGE_REJECTED", rejection: { field: "signatures", problem: "is wrong" } }] };
  const client = new Client({ genesis, nodes: [node], own: [node], post: async () => JSON.stringify({ ...said, finalHeight: String(height), height: String(height) }) });
  const retry = (timeoutMs: number) => client.submit({ ...ours.instruction, signatures }, AbortSignal.timeout(timeoutMs));
  const list = () => client.openTrades({ node, validator: 0 }, signer);
  client.verifier.verify(cases[0].file!);
  await assert.rejects(retry(300), /^Undecided: .*behind/);
  await assert.rejects(list(), /^Undecided: .*behind/);
  height++;
  await assert.rejects(retry(30_000), Rejected);
  assert.deepEqual(await list(), []);
});

test("lets no small node hold a rejection back for ever", async () => {
  const honest = keys.slice(0, -2);
  await assert.rejects(submit(["pending", "silent", ...honest.map(() => "rejecting")], 30_000, [...keys.slice(-2), ...honest]), Rejected);
});

test("goes on to further nodes while six keep it waiting", async () => {
  assert.equal((await submit([...Array(9).fill("silent"), "honest"], 11_000)).outcome, "settled");
});

test("follows an open trade at more nodes than the two that withhold its ending", async () => {
  const step = cases.filter((each) => each.genuine && each.file).map((each) => verifier.verify(each.file!)).find((each) => each.status === "open")!;
  const followers = new Set<string>();
  const stop = new AbortController();
  const post = async (url: string, body: string, signal: AbortSignal) => {
    if (JSON.parse(body).stepsAfterHeight === "0") return answer({ stage: "STAGE_OPEN", stepReceipt: compact(step) });
    if (followers.add(url).size === 6) stop.abort();
    return behaviours.silent(signal);
  };
  const trade = { ...step.instruction, signatures: step.instruction.signatures.map((each) => ({ ...each, signature: new Uint8Array(64) })) };
  const timeout = AbortSignal.timeout(11_000); // No call has been given up by then.
  await assert.rejects(new Client({ genesis, nodes: keys.concat(keys).map((_, i) => `https://node${i}`), post }).submit(trade, AbortSignal.any([stop.signal, timeout])), Undecided);
  assert.ok(followers.size >= 6, `${followers.size} nodes follow it`);
});

// Honest stake is uneven. The 30% that is faulty is split into equal validators, each just large enough to be a relay.
test("draws relays by stake, however many there are", () => {
  const honest = Array.from({ length: 1800 }, (_, rank) => BigInt(Math.round(1e7 / (rank + 1))));
  const faulty = Array<bigint>(200).fill((honest.reduce((sum, each) => sum + each) * 3n) / 7n / 200n);
  const validators = [...honest, ...faulty].map((stake) => ({ ...genesis.validators[0], stake }));
  const table = makeTable(0, genesis.id, validators, { ...genesis.parameters, relay_stake_percent: 75, preferred_relays: 200 }, genesis.operators, 4);
  const addresses = ["validator,api", ...validators.map((_, index) => `${index},https://v${index}`)].join("\n");
  const isFaulty = (node: string) => Number(node.slice("https://v".length)) >= honest.length;
  const byNumber = table.relays.filter((relay) => relay >= honest.length).length / table.relays.length;
  const drawn = Array.from({ length: 400 }, () => relayNodes(table, addresses)[0]).filter(isFaulty).length / 400;
  // They hold at most two-fifths of the relays' stake.
  assert.ok(byNumber > 0.65 && drawn < 0.55, `they are ${byNumber} of the relays, and come first for ${drawn} of the desks`);
});

test("asks for a statement until there is one, and no longer than its signal allows", async () => {
  for (const notYet of ['{"height":"0","proof":"","positions":"","nextSkip":0}', "{}"]) {
    const stop = new AbortController();
    let asked = 0;
    const post = async () => {
      assert.ok(++asked <= 2, "it goes on after its signal has aborted");
      if (asked === 2) stop.abort(new Error("enough"));
      return notYet;
    };
    await assert.rejects(new Client({ genesis, nodes: ["https://node"], post }).statement({ node: "https://node", validator: 0 }, signer, 1n, stop.signal), /enough/);
  }
});

test("asks for a later statement if one is proven by a retired table", async (t) => {
  const leaf = join([new Uint8Array(16), u64(1n), u64(0n), u64(signer.member)]);
  const parts = join([new Uint8Array(32), hash(u8(0), leaf, hash(new Uint8Array())), new Uint8Array(72)]);
  const [state, proof] = [hash("tidewater/state 2", parts), toBase64(join([sized(""), parts, leaf, u8(0), u8(0)]))];
  const post = async (_url: string, body: string) => {
    if (JSON.parse(body).height !== "1") throw new Error(`it asks for height ${JSON.parse(body).height}`);
    return JSON.stringify({ height: "1", proof });
  };
  const client = new Client({ genesis, nodes: ["https://node"], post });
  t.mock.method(client.verifier, "verifyBlock", () => ({ ...ours.block, state }));
  const ask = () => client.statement({ node: "https://node", validator: 0 }, signer, 1n);
  assert.equal((await ask()).height, 1n);
  t.mock.getter(client.verifier.history, "latest", () => ({ epoch: 99 }) as typeof client.verifier.history.latest);
  await assert.rejects(ask(), /it asks for height 2/);
});

test("doesn't read a very long list again if its proof is another member's", async (t) => {
  const [page, pages] = [new Uint8Array(1 << 20), 33];
  const leaf = join([new Uint8Array(16), u64(1n), u64(0n), u64(signer.member + 1n)]);
  const parts = join([new Uint8Array(32), hash(u8(0), leaf, hash(new Uint8Array(pages * page.length))), new Uint8Array(72)]);
  const [state, proof, positions] = [hash("tidewater/state 2", parts), toBase64(join([sized(""), parts, leaf, u8(0), u8(0)])), toBase64(page)];
  let asked = 0;
  const post = async (_url: string, body: string) => {
    assert.ok(++asked <= pages, "it reads the list again, to keep it");
    return JSON.stringify({ height: "1", proof, positions, nextSkip: (JSON.parse(body).skip + 1) % pages });
  };
  const client = new Client({ genesis, nodes: ["https://node"], post });
  t.mock.method(client.verifier, "verifyBlock", () => ({ ...ours.block, state }));
  await assert.rejects(client.statement({ node: "https://node", validator: 0 }, signer, 1n), /another member's/);
});

test("gives each page of a statement its own time, though garbage is collected meanwhile", async (t) => {
  setFlagsFromString("--expose-gc");
  const collecting = setInterval(runInNewContext("gc"), 20);
  t.after(() => clearInterval(collecting));
  const [timeout, waiting, whole] = [AbortSignal.timeout, new AbortController(), AbortSignal.timeout(20_000)];
  // The mock must not note its calls, or it would keep their signals alive.
  AbortSignal.timeout = (ms) => (ms <= 30_000 ? timeout(200) : ms <= 150_000 ? waiting.signal : whole);
  t.after(() => (AbortSignal.timeout = timeout));
  let asked = 0;
  const post = async (_url: string, _body: string, signal: AbortSignal) => {
    waiting.abort();
    if (++asked < 3) return JSON.stringify({ height: "1", proof: "", positions: "", nextSkip: asked });
    signal.throwIfAborted();
    return behaviours.silent(signal);
  };
  await assert.rejects(new Client({ genesis, nodes: ["https://node"], post }).statement({ node: "https://node", validator: 0 }, signer, 1n), { name: "TimeoutError" });
  assert.deepEqual([asked, whole.aborted], [3, false]);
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

// The simulator's studies hold the promised wait for a desk that tries another relay every 700 ms while they are silent.
test("turns from silent nodes as soon as the desk of the simulator's studies does", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const [asked, stop] = [new Set<string>(), new AbortController()];
  const nodes = Array.from({ length: 40 }, (_, i) => `https://silent/${i}`);
  const client = new Client({ genesis, nodes, patienceMs: 3_200, post: (url, _body, signal) => (asked.add(url), behaviours.silent(signal)) });
  const ending = client.submit({ ...ours.instruction, signatures }, stop.signal);
  const copies = [asked.size];
  while ((now += 100) <= 12_000) {
    t.mock.timers.tick(100);
    if (now % 700 === 0) copies.push(asked.size);
  }
  stop.abort();
  t.mock.timers.tick(100);
  await assert.rejects(ending, Undecided);
  assert.deepEqual(copies, [2, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 15, 16, 16, 16, 16]);
});

test("a burst of submissions takes few calls, and one that is given up on ends no other's", async () => {
  const [calls, sent, stop] = [[] as AbortSignal[], new EventTarget(), new AbortController()];
  const [allSent, stopped] = [once(sent, "all"), once(sent, "stopped")];
  let count = 0;
  const post = async (url: string, body: string, signal: AbortSignal) => {
    const { instructions } = JSON.parse(body);
    calls.push(signal);
    if ((count += instructions.length) >= 2 * 900) sent.dispatchEvent(new Event("all"));
    await stopped;
    signal.throwIfAborted();
    return JSON.stringify({ statuses: instructions.map(() => ({ stage: "STAGE_FINAL", receipt: compact(url.includes("liar") ? theirs : ours) })) });
  };
  const client = new Client({ genesis, nodes: ["https://liar", "https://honest"], post });
  const submit = (_: unknown, i: number) => client.submit({ ...ours.instruction, signatures }, i === 7 ? stop.signal : undefined);
  const burst = Array.from({ length: 900 }, submit);
  await allSent;
  stop.abort();
  await assert.rejects(burst.splice(7, 1)[0], Undecided);
  sent.dispatchEvent(new Event("stopped"));
  for (const ending of await Promise.all(burst)) assert.deepEqual(ending.file, ours.file);
  assert.ok(calls.length < 100, `${calls.length} calls`);
});

test("gets a receipt from a node that is behind, though it lacks those of the burst's other instructions", async () => {
  const [settled, stop] = [{ ...ours.instruction, signatures }, new AbortController()];
  const post = async (_url: string, body: string) => {
    if (JSON.parse(body).instructions.join() !== toBase64(encodeInstruction(settled))) throw new Error("503 this node is catching up");
    return behaviours.honest(stop.signal);
  };
  const client = new Client({ genesis, nodes: ["https://behind"], post });
  const submitOther = () => client.submit({ ...settled, terms: { ...settled.terms, ref: "other" } }, stop.signal).catch(() => {});
  void submitOther();
  const ending = client.submit(settled);
  void submitOther();
  assert.deepEqual((await ending.finally(() => stop.abort())).file, ours.file);
});

test("gets a burst's receipts though their proofs are so long that few fit in one answer", async () => {
  const sizes: number[] = [];
  const post = async (_url: string, body: string) => {
    const { instructions } = JSON.parse(body);
    sizes.push(instructions.length);
    if (instructions.length > 16) throw new Error('429 {"message":"calls in progress hold too much memory"}');
    if (instructions.length > 2) throw new Error("its answer is too long");
    return JSON.stringify({ statuses: instructions.map(() => ({ stage: "STAGE_FINAL", receipt: compact(ours) })) });
  };
  const client = new Client({ genesis, nodes: ["https://node"], post });
  const burst = Array.from({ length: 33 }, () => client.submit({ ...ours.instruction, signatures }));
  for (const ending of await Promise.all(burst)) assert.deepEqual(ending.file, ours.file);
  assert.ok(sizes.filter((size) => size > 16).length <= 2, `it sent ${sizes}`);
});

test("calls anew, though every earlier call hangs for ever and ignores its signal", async () => {
  const called = new Set<string>();
  const post = (url: string, _body: string, signal: AbortSignal): Promise<string> => {
    if (called.has(url)) return behaviours.honest(signal);
    called.add(url);
    return new Promise(() => {});
  };
  const client = new Client({ genesis, nodes: ["https://a", "https://b"], post });
  assert.deepEqual((await client.submit({ ...ours.instruction, signatures }, AbortSignal.timeout(120_000))).file, ours.file);
});
