import assert from "node:assert/strict";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { mock, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client, Invalid, MissingHandover, Verifier, parseGenesis, relayNodes, verifyAuthorisation, verifyStatement } from "../src/index.js";
import { Nodes } from "../src/nodes.js";
import { loadVerifier } from "../src/pinned.js";
import { applyChange, readChange } from "../src/table.js";
import { Reader, join as joinBytes, list, sized, toBase64, u32, u64, u8, varint } from "../src/wire.js";
import { genesis, genesisText, inRepository } from "./files.js";

// The instructions in the fixtures must not have expired.
mock.method(Date, "now", () => 0);

/** The Go verifier takes the same steps. */
const steps: { name: string; verdict: string; handover?: string; compact?: string; authorisation?: string; statement?: string }[] =
  JSON.parse(readFileSync(inRepository("receipt/testdata/cases/changes.json"), "utf8"));
const savedByGo = readFileSync(inRepository("receipt/testdata/cases/handovers.json"), "utf8");
const verifier = new Verifier(genesis);

function judge(check: () => void): string {
  try {
    check();
    return "accepted";
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
    return error instanceof MissingHandover ? "too short" : "refused";
  }
}

function take({ handover, compact, authorisation, statement }: (typeof steps)[number]): unknown {
  if (handover) return verifier.history.extend([Buffer.from(handover, "base64")]);
  if (authorisation) return verifyAuthorisation(verifier, Buffer.from(authorisation, "base64"));
  if (statement) return verifyStatement(verifier, statement);
  return verifier.verify(Buffer.from(compact!, "base64"));
}

for (const step of steps) {
  test(`${step.verdict}: ${step.name}`, () => assert.equal(judge(() => take(step)), step.verdict));
}

/** Each edit replaces the first match of a pattern in the genesis file or the handovers. The Go verifier is given the same ones. */
const edits: { name: string; file: string; verdict: string; pattern: string; replacement: string }[] =
  JSON.parse(readFileSync(inRepository("receipt/testdata/cases/edits.json"), "utf8"));

for (const { name, file, verdict, pattern, replacement } of edits) {
  test(`${verdict}: ${file} with ${name}`, () => {
    const text = (file === "genesis.json" ? genesisText : savedByGo).replace(new RegExp(pattern), replacement);
    assert.equal(judge(() => (file === "genesis.json" ? parseGenesis(text) : verifier.history.read(text))), verdict);
  });
}

test("a client whose relays have all gone finds the new ones, and pins their table", async (t) => {
  const directory = mkdtempSync(join(tmpdir(), "tidewater-"));
  t.after(() => rmSync(directory, { recursive: true }));
  copyFileSync(inRepository("receipt/testdata/cases/genesis.json"), join(directory, "genesis.json"));
  const { compact } = steps.find((step) => step.name === "a block of the new table")!;
  const { instruction } = verifier.verify(Buffer.from(compact!, "base64"));
  const proofs: string[] = JSON.parse(savedByGo).handovers.map((each: string) => Buffer.from(each, "hex").toString("base64"));
  const addresses = ["validator,api", ...genesis.validators.map((_, index) => `${index},https://founder-${index}`)].join("\n");

  // The founders only give the first handover. The newcomer gives the others, a page at a time. Those retire it, so they
  // come only after its answer, whenever the client's search happens to ask it.
  let answered = false;
  const post = async (url: string, body: string) => {
    const isNewcomer = url.startsWith("https://newcomer.example/");
    if (url.endsWith("/Submit")) return isNewcomer ? JSON.stringify({ statuses: [{ stage: "STAGE_FINAL", receipt: compact }] }) : Promise.reject(new Error("no relay"));
    const givesAll = isNewcomer && answered;
    const page = givesAll ? [0, 1, 3].indexOf(JSON.parse(body).afterEpoch) : 0;
    return JSON.stringify({ handovers: page < 0 ? [] : [{ proof: proofs[page] }], more: givesAll && page >= 0 && page < 2 });
  };
  const client = new Client({ verifier: loadVerifier(join(directory, "genesis.json")), nodes: { addresses }, post });
  const signatures = instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) }));
  assert.equal((await client.submit({ ...instruction, signatures })).block.height, 13n);

  answered = true;
  await client.fetchHandovers("https://newcomer.example");
  assert.equal(readFileSync(join(directory, "handovers.json"), "utf8"), savedByGo);
  const { latest } = loadVerifier(join(directory, "genesis.json")).history;
  assert.deepEqual(relayNodes(latest, addresses).sort(), [1, 2, 3, 4, 5, 6].map((index) => `https://founder-${index}`));
});

test("a client asks the node whose receipt names a later table", async () => {
  const { compact } = steps.find((step) => step.name === "a block of the table in force")!;
  const { instruction } = verifier.verify(Buffer.from(compact!, "base64"));
  const handovers = JSON.parse(savedByGo).handovers.map((each: string) => ({ proof: Buffer.from(each, "hex").toString("base64") }));
  const post = async (url: string) => JSON.stringify(url.endsWith("/Submit") ? { statuses: [{ stage: "STAGE_FINAL", receipt: compact }] } : { handovers });
  const signatures = instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) }));
  assert.equal((await new Client({ genesis, nodes: ["https://node"], post }).submit({ ...instruction, signatures })).block.height, 99n);
});

test("a repeat takes a retired table's receipt on one node's word only if the client saw its block when that was new", async (t) => {
  const { compact } = steps.find((step) => step.name === "a block of the table in force")!;
  const aware = new Verifier(genesis);
  aware.history.read(savedByGo);
  const { instruction, block } = aware.verify(Buffer.from(compact!, "base64"));
  const post = async () => JSON.stringify({ statuses: [{ stage: "STAGE_FINAL", receipt: compact }] });
  const signed = { ...instruction, signatures: instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) })) };
  let [laterMs, hasRetired] = [0, false];
  t.mock.method(Date, "now", () => Number(block.timeMs) + laterMs);
  t.mock.method(Nodes.prototype, "isByRetiredTable", () => hasRetired);
  t.mock.method(Nodes.prototype, "awaitTime", async () => true);
  const [prompt, tardy] = [0, 1].map(() => new Client({ verifier: aware, nodes: ["https://node"], post }));
  await prompt.submit(signed);
  laterMs = 30_000;
  await tardy.submit(signed);
  [laterMs, hasRetired] = [60_000, true];
  assert.equal((await prompt.submit(signed, t.signal)).block.height, block.height);
  await assert.rejects(tardy.submit(signed, AbortSignal.timeout(500)));
});

test("a client forgets the time that a table has shown it, once that table has retired", async (t) => {
  const { compact } = steps.find((step) => step.name === "a block of the table in force")!;
  const [aware, unaware] = [new Verifier(genesis), new Verifier(genesis)];
  aware.history.read(savedByGo);
  const { instruction, block } = aware.verify(Buffer.from(compact!, "base64"));
  const forging = t.mock.method(unaware, "verifyBlock", () => ({ ...block, timeMs: 1n << 50n }));
  t.mock.method(Date, "now", () => Number(instruction.expiry) + 1);
  const sent = new AbortController();
  const post = async (url: string) => {
    if (url.endsWith("/Submit")) sent.abort();
    return JSON.stringify({ blocks: [{ finality: "" }] });
  };
  const client = new Client({ verifier: unaware, nodes: ["https://node"], post });
  const expired = { ...instruction, signatures: instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) })) };
  await assert.rejects(client.submit(expired, sent.signal));

  forging.mock.restore();
  unaware.history.read(savedByGo);
  await assert.rejects(client.submit(expired, AbortSignal.abort()), /was not sent, since no final block is dated that late/);
});

/** A rotation gives validator 0 the keys that it has. */
function rotation(): Uint8Array {
  const { voteKey, proofOfPossession, networkKey } = genesis.validators[0];
  const terms = joinBytes([varint(0), voteKey, proofOfPossession, networkKey, new Uint8Array(4)]);
  return joinBytes([u8(4), u64(1), u64(0), sized(terms), varint(0), new Uint8Array(96)]);
}

test("a false handover can't have the client check more keys than a true one", () => {
  const withKeys = (count: number) => () => [...applyChange(genesis, { epoch: 1, base: genesis.id, id: genesis.id, amendments: Array(count).fill(rotation()) })];
  assert.doesNotThrow(withKeys(32));
  assert.throws(withKeys(1024), /over 32 vote keys/);
});

test("timers run between the checks of false handovers' keys, however many calls fetch them", async (t) => {
  const [keys, calls] = [8, 3];
  const genuine = Buffer.from(JSON.parse(savedByGo).handovers[0], "hex");
  const { epoch, amendments } = readChange(new Reader(genuine, "a handover"));
  const headerAndSeal = genuine.subarray(4 + genesis.id.length + list(amendments, (each) => [sized(each)]).length);
  const proof = toBase64(joinBytes([u32(epoch), genesis.id, list(Array(keys).fill(rotation()), (each) => [sized(each)]), headerAndSeal]));
  const client = new Client({ genesis, nodes: ["https://node"], post: async () => JSON.stringify({ handovers: [{ proof }] }) });
  let ticks = 0;
  const ticking = setInterval(() => ticks++);
  t.after(() => clearInterval(ticking));
  await Promise.all(Array.from({ length: calls }, () => assert.rejects(client.fetchHandovers("https://node", t.signal), Invalid)));
  assert.ok(ticks >= (keys * calls) / 2, `timers ran ${ticks} times while ${keys * calls} keys were checked`);
});

test("a burst of receipts that need the same handovers doesn't fetch them once for each, one after another", async () => {
  const { compact } = steps.find((step) => step.name === "a block of the table in force")!;
  const { instruction } = verifier.verify(Buffer.from(compact!, "base64"));
  const handovers = JSON.parse(savedByGo).handovers.map((each: string) => ({ proof: Buffer.from(each, "hex").toString("base64") }));
  const allSent = new EventTarget();
  let [sent, fetches] = [0, 0];
  const post = async (url: string, body: string) => {
    if (!url.endsWith("/Submit")) return fetches++, JSON.stringify({ handovers });
    const { instructions } = JSON.parse(body);
    if ((sent += instructions.length) < 32) await once(allSent, "all");
    else allSent.dispatchEvent(new Event("all"));
    return JSON.stringify({ statuses: instructions.map(() => ({ stage: "STAGE_FINAL", receipt: compact })) });
  };
  const client = new Client({ genesis, nodes: ["https://node"], post });
  const signatures = instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) }));
  await Promise.all(Array.from({ length: 32 }, () => client.submit({ ...instruction, signatures })));
  assert.ok(fetches < 16, `${fetches} fetches`);
});

test("a node is asked for handovers by one call at a time, whoever wants them", async (t) => {
  const history = new Verifier(genesis).history;
  let [asking, most] = [0, 0];
  const ask = async () => {
    most = Math.max(most, ++asking);
    await setImmediate();
    asking--;
    return JSON.stringify({ handovers: [{ proof: "" }] });
  };
  await Promise.all(Array.from({ length: 8 }, () => assert.rejects(history.fetch("https://liar", ask, t.signal), Invalid)));
  assert.equal(most, 1);
});

test("a change of the approved builds leaves the table as it was", () => {
  const amendment = Buffer.from(readFileSync(inRepository("receipt/testdata/cases/builds.hex"), "utf8").trim(), "hex");
  const next = applyChange(genesis, { epoch: 1, base: genesis.id, id: genesis.id, amendments: [amendment] }).next().value!;
  assert.deepEqual([next.epoch, next.validators, next.relays], [1, genesis.validators, genesis.relays]);
});
