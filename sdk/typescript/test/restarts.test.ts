import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Client, GivenUp, Invalid, MissingHandover, type Terms, UnconfirmedRestart, Unproven, Verifier, parseGenesis, verifyAuthorisation, verifyStatement } from "../src/index.js";
import { Nodes } from "../src/nodes.js";
import { loadVerifier, pinnedPost } from "../src/pinned.js";
import { trade } from "./devnet.js";
import { inRepository, temporaryDirectory } from "./files.js";
import { acrossResumes, undoneTrade } from "./undone.js";

interface Step { name: string; verdict: string; afresh?: boolean; confirm?: string[]; handovers?: string[]; compact?: string; authorisation?: string; statement?: string }

/** The Go verifier takes the same steps. */
const steps: Step[] = JSON.parse(readFileSync(inRepository("receipt/testdata/cases/restarts.json"), "utf8"));
const genesisPath = inRepository("receipt/testdata/cases/restarts-genesis.json");
const genesis = parseGenesis(readFileSync(genesisPath, "utf8"));
const bytesOf = (text: string) => Buffer.from(text, "base64");
const named = (name: string): Step => steps.find((step) => step.name === name)!;
let verifier: Verifier;

function take({ afresh, confirm = [], handovers, compact, authorisation, statement }: Step): unknown {
  if (afresh) return (verifier = new Verifier(genesis)).history.confirm(...confirm);
  if (handovers) return verifier.history.extend(handovers.map(bytesOf));
  if (authorisation) return verifyAuthorisation(verifier, bytesOf(authorisation));
  return statement ? verifyStatement(verifier, statement) : verifier.verify(bytesOf(compact!));
}

function judge(step: Step): string {
  try {
    take(step);
    return "accepted";
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
    if (error instanceof GivenUp) return "given up";
    if (error instanceof Unproven) return "unproven";
    if (error instanceof UnconfirmedRestart) return "unconfirmed";
    return error instanceof MissingHandover ? "too short" : "refused";
  }
}

for (const step of steps) test(`${step.verdict}: ${step.name}`, () => assert.equal(judge(step), step.verdict));

test("a history that has followed the lost chain finds the restart behind a node's rival handovers", async () => {
  take(named("a desk that has followed the lost chain's changes"));
  take(named("the lost chain's handovers"));
  const listed = named("the kept chain's handovers").handovers!.map((proof) => ({ proof, epoch: bytesOf(proof).readUInt32BE() }));
  const oneAtATime = async (request: string) => {
    const later = listed.filter(({ epoch }) => epoch > JSON.parse(request).afterEpoch);
    return JSON.stringify({ handovers: later.slice(0, 1), more: later.length > 1 });
  };
  await verifier.history.fetch("node", oneAtATime, AbortSignal.timeout(60_000));
  assert.equal(verifier.history.latest.epoch, listed.at(-1)!.epoch);
  assert.equal(judge(named("a receipt of a table that only the lost chain had")), "given up");
});

test("a restart is saved at once, and only the owner's own file confirms it", () => {
  const path = join(temporaryDirectory(), "genesis.json");
  copyFileSync(genesisPath, path);
  verifier = loadVerifier(path);
  take(named("the restart"));
  verifier = loadVerifier(path);
  assert.equal(judge(named("a receipt above the base")), "unproven");
  assert.equal(judge(named("a receipt of the new table")), "unconfirmed");
  writeFileSync(join(path, "../handovers.confirmed"), `${verifier.history.restarts[0].id}\r\n`);
  verifier = loadVerifier(path);
  assert.equal(judge(named("a receipt of the new table")), "accepted");
  assert.equal(judge(named("a receipt above the base")), "given up");
});

// Bug 1485.
test("a client passes over a restart that credible nodes lack, unless credible nodes have it", async () => {
  const nodes = genesis.relays.map((validator) => ({ node: `https://node${validator}.invalid`, validator }));
  const meet = async (having: number, listed = nodes.length) => {
    const post = async (url: string) => JSON.stringify({ handovers: nodes.slice(0, having).some(({ node }) => url.startsWith(node)) ? [{ proof: named("the restart").handovers![0] }] : [] });
    verifier = new Verifier(genesis);
    await new Nodes(verifier, { nodes: nodes.slice(0, listed), post }).fetchHandovers(nodes[0].node, AbortSignal.timeout(60_000));
  };
  await assert.rejects(meet(1), /have not taken/);
  assert.equal(judge(named("a receipt above the base")), "accepted");
  await assert.rejects(meet(Math.ceil(nodes.length / 2)), UnconfirmedRestart);
  await assert.rejects(meet(1, 1), UnconfirmedRestart);
  assert.equal(judge(named("a receipt above the base")), "unproven");
});

test("on a real network, a client stops at a restart, and what was undone settles once", { timeout: 300_000 }, async (t) => {
  const { devnet, keys, kept, undone, restart } = await undoneTrade(t);
  const connect = () => {
    const saved = loadVerifier(join(devnet.directory, "genesis.json"));
    return new Client({ verifier: saved, nodes: { addresses: devnet.read("addresses.csv") }, post: acrossResumes(devnet, pinnedPost(saved)) });
  };
  const running = connect();
  const drain = async (pages: AsyncIterable<unknown>) => { for await (const _ of pages); };
  let onStep!: () => void;
  const isOpen = new Promise<void>((resolve) => (onStep = resolve));
  const held = running.transfer({ ...trade("held", 1n), schedule: { hold: true } } as Terms, keys, { signal: t.signal, onStep });
  const outstanding = [held, drain(running.feed(keys[0], { follow: true, signal: t.signal }))].map((call) => assert.rejects(call, UnconfirmedRestart));
  await isOpen;
  const { id } = await restart();
  await Promise.all(outstanding);
  const own = devnet.nodes().map((node, validator) => ({ node, validator }));
  const confirmed = new Client({ genesis: devnet.genesis(), nodes: own, post: pinnedPost(devnet.genesis()), confirmedRestarts: [id] });
  await confirmed.transfer(trade("new", 300n), keys);
  for (const at of own) await confirmed.members(at.node); // So each has a block of the new table.

  const calls: ((client: Client) => Promise<unknown>)[] = [
    (client) => client.newRef(), (client) => client.members(own[0].node), (client) => client.openTrades(own, keys[0]), (client) => drain(client.feed(keys[0])),
    (client) => client.statement(own[0], keys[0], undone.block.height), (client) => client.transfer(trade("unsent", 4000n), keys), (client) => client.cosigner(keys[0], "cosigned"),
  ];
  for (const call of calls) for (const client of [running, devnet.client()]) await assert.rejects(call(client), UnconfirmedRestart, String(call));
  const staleReader = (confirmedRestarts: string[]) => new Client({ genesis: devnet.genesis(), nodes: own, post: pinnedPost(devnet.genesis()), allowStale: true, confirmedRestarts });
  await assert.rejects(staleReader([]).members(own[0].node), UnconfirmedRestart);
  assert.notEqual((await staleReader([id]).members(own[0].node)).length, 0);
  assert.throws(connect, new RegExp(`restart confirm ${id}`));

  devnet.run("restart", "confirm", id);
  const client = connect();
  assert.throws(() => client.verifier.verify(JSON.stringify(undone.file)), GivenUp);
  assert.equal(client.verifier.verify(JSON.stringify(kept.file)).block.height, kept.block.height);
  for (const _ of [1, 2]) for (const [ref, quantity] of [["kept", 1n], ["undone", 20n]] as const) await client.transfer(trade(ref, quantity), keys);
  const [{ common }] = client.verifier.history.restarts;
  for (const from of [{ number: 2n }, { height: common + 2n }, { timeMs: 1n }]) await assert.rejects(drain(client.feed(keys[0], { from })), /from before a restart/);
  const { value: first } = await client.outcomes(keys[0], { height: common }, t.signal).next();
  assert.equal((await client.outcomes(keys[0], first.next, t.signal).next()).value.number, first.number + 1n);
  assert.match(devnet.run("positions", "--key", "members/2.key"), /XS0000000017 +1000321\n/);

  const { history } = client.verifier;
  assert.equal(history.heightOf(10n ** 6n), history.restarts[0].common);
  const { instruction, block } = await client.transfer(trade(await client.newRef(), 1n), keys);
  const { own: vouched } = await client.cosigner(keys[0], "cosigned");
  for (const checked of [instruction.checked, vouched!.checked]) assert.equal(checked >> 40n, 1n);
  assert.ok(history.heightOf(instruction.checked) < block.height);
});
