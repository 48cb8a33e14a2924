import assert from "node:assert/strict";
import { once } from "node:events";
import { type TestContext, test } from "node:test";
import { Client, Verifier, decodeInstruction } from "../src/index.js";
import { Trust } from "../src/trust.js";
import { fromBase64, toBase64, toHex } from "../src/wire.js";
import { cases, genesis } from "./files.js";

const sample = new Verifier(genesis).verify(cases[0].file!);
const signatures = sample.instruction.signatures.map((signer) => ({ ...signer, signature: new Uint8Array(64) }));
const keys = genesis.relays.map((relay) => toHex(genesis.validators[relay].networkKey));
const termsOf = (ref: string) => ({ ...sample.instruction.terms, ref });

/** A Standing is a trade's newest receipt. */
interface Standing { ref: string; height: number; ended?: boolean }

/** A Desk has a client whose relays wait as real ones do, on a fake clock. Its receipts are only the JSON of a Standing. */
class Desk {
  readonly ledger = new Map<string, Standing>();
  /** The newest receipt that the client has passed on, of each trade. */
  readonly heard = new Map<string, Standing>();
  readonly work = { calls: 0, verified: 0, weighed: 0 };
  /** The relays that answer from an old copy of the ledger. */
  readonly liars = new Map<string, Map<string, Standing>>();
  /** The relays that take a call and say nothing. */
  readonly silent = new Set<string>();
  private readonly client: Client;
  private readonly sleepers: (() => void)[] = [];
  private now = 0;

  constructor(private readonly t: TestContext, relays = keys) {
    this.client = new Client({ genesis, nodes: relays.map((key) => `https://${key}`), post: (url, body, signal, _headers, identified) => {
      const key = new URL(url).host;
      if (this.silent.has(key)) return once(signal, "abort").then(() => Promise.reject(signal.reason));
      identified?.(key);
      return this.answer(key, body);
    } });
    t.mock.method(Date, "now", () => 0);
    t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
    // These two are not mocks, which would keep a record of every call.
    const [{ now }, { credible }, { work }] = [performance, Trust.prototype, this];
    t.after(() => void ([performance.now, Trust.prototype.credible] = [now, credible]));
    performance.now = () => this.now;
    Trust.prototype.credible = function (speakers) {
      work.weighed++;
      return credible.call(this, speakers);
    };
    this.client.verifier.verifyCompact = (receipt) => {
      work.verified++;
      const { ref, height, ended }: Standing = JSON.parse(Buffer.from(receipt).toString());
      const proven = { ...sample, instruction: { ...sample.instruction, terms: termsOf(ref) }, block: { ...sample.block, height: BigInt(height) } };
      return ended ? { ...proven, status: "final", outcome: "settled" } : { ...proven, status: "open", step: "awaiting date" };
    };
  }

  open(ref: string, height: number): void {
    this.ledger.set(ref, { ref, height });
    void this.client.submit({ ...sample.instruction, terms: termsOf(ref), signatures }, new AbortController().signal, ({ block }) => this.heard.set(ref, { ref, height: Number(block.height) }))
      .then(({ block }) => this.heard.set(ref, { ref, height: Number(block.height), ended: true }));
  }

  async pass(ms: number): Promise<void> {
    for (const until = this.now + ms; this.now < until;) {
      this.now += 50;
      this.t.mock.timers.tick(50);
      for (const wake of this.sleepers.splice(0)) wake();
      await new Promise(setImmediate);
    }
  }

  private async answer(key: string, body: string): Promise<string> {
    this.work.calls++;
    const { instructions, waitMs, stepsAfterHeight } = JSON.parse(body);
    const refs: string[] = instructions.map((each: string) => decodeInstruction(fromBase64(each)).terms.ref);
    const standings = () => refs.map((ref) => (this.liars.get(key) ?? this.ledger).get(ref)!);
    const deadline = this.now + waitMs;
    while (this.now < deadline && !standings().every(({ height, ended }) => ended || height > Number(stepsAfterHeight))) {
      await new Promise<void>((wake) => this.sleepers.push(wake));
    }
    const statuses = standings().map((each) => {
      const receipt = toBase64(Buffer.from(JSON.stringify(each)));
      return { height: String(each.height), ...(each.ended ? { stage: "STAGE_FINAL", receipt } : { stage: "STAGE_OPEN", stepReceipt: receipt }) };
    });
    await new Promise(setImmediate); // Each answer arrives in a turn of its own, as from a socket.
    return JSON.stringify({ statuses });
  }
}

const trades = 200;

/** busyDesk follows trades that were opened one by one, each at a height of its own. */
async function busyDesk(t: TestContext): Promise<Desk> {
  const desk = new Desk(t);
  for (let height = 1; height <= trades; height++) {
    desk.open(`T-${height}`, height);
    await desk.pass(50);
  }
  await desk.pass(1_000);
  assert.deepEqual(desk.heard, desk.ledger);
  return desk;
}

test("open trades take little work while nothing happens to them", async (t) => {
  const [desk, seconds] = [await busyDesk(t), 12];
  assert.ok(desk.work.verified <= trades, `it has verified ${desk.work.verified} first steps`);
  Object.assign(desk.work, { calls: 0, verified: 0, weighed: 0 });
  await desk.pass(seconds * 1_000);
  const { calls, verified, weighed } = desk.work;
  assert.ok(verified === 0 && calls <= 2 * keys.length * seconds && weighed <= 4 * trades * seconds, JSON.stringify(desk.work));
});

test("open trades that share calls each get their next step and their ending, though liars repeat the old step", async (t) => {
  const desk = await busyDesk(t);
  for (const key of keys.slice(-4)) desk.liars.set(key, new Map(desk.ledger)); // They have a quarter of stake.
  for (const [ref, height, ended] of [["T-1", 2, false], ["T-100", 300, true], ["T-200", 301, false], ["T-1", 302, true]] as const) {
    desk.ledger.set(ref, ended ? { ref, height, ended } : { ref, height });
    await desk.pass(7_000);
    assert.deepEqual(desk.heard, desk.ledger);
  }
});

/** As a draw by stake has them: those with most of the stake come early, though they are few. No six are credible. */
const manyRelays = Array.from({ length: 40 }, (_, i) => `relay-${i}`);

/** deskInAnOutage follows trades while 28 of its 40 relays are silent. */
async function deskInAnOutage(t: TestContext, open: number): Promise<Desk> {
  const desk = new Desk(t, manyRelays);
  for (let height = 1; height <= open; height++) {
    desk.open(`T-${height}`, height);
    await desk.pass(700);
  }
  for (const relay of [...manyRelays.slice(1, 4), ...manyRelays.slice(15)]) desk.silent.add(relay);
  return desk;
}

test("open trades get their endings in time, though most relays are silent", async (t) => {
  const open = 20;
  const desk = await deskInAnOutage(t, open);
  for (let i = 1; i <= open; i++) {
    desk.ledger.set(`T-${i}`, { ref: `T-${i}`, height: open + i, ended: true });
    await desk.pass(6_000);
    assert.deepEqual(desk.heard, desk.ledger);
  }
});

test("following open trades doesn't make new instructions start at silent relays", async (t) => {
  const open = 5;
  const desk = await deskInAnOutage(t, open);
  for (let i = 1; i <= 20; i++) {
    await desk.pass(3_000);
    desk.open(`N-${i}`, open + i);
    await desk.pass(500);
    assert.deepEqual(desk.heard, desk.ledger);
  }
});

test("an open trade gets its ending though the first six relays all withhold it", async (t) => {
  const desk = new Desk(t, manyRelays);
  desk.open("T", 1);
  for (const relay of manyRelays.slice(0, 6)) desk.liars.set(relay, new Map(desk.ledger));
  await desk.pass(1_000);
  desk.ledger.set("T", { ref: "T", height: 2, ended: true });
  await desk.pass(10_000);
  assert.deepEqual(desk.heard, desk.ledger);
});

for (const [relays, liars] of [[40, 5], [4, 2]]) {
  test(`an open trade gets its ending though ${liars} relays of ${relays} withhold it, which had a third of stake in an old table`, async (t) => {
    const desk = new Desk(t, manyRelays.slice(0, relays));
    Trust.prototype.credible = (speakers) => speakers.length >= 2;
    desk.open("T", 1);
    for (const relay of manyRelays.slice(0, liars)) desk.liars.set(relay, new Map(desk.ledger));
    await desk.pass(30_000);
    desk.ledger.set("T", { ref: "T", height: 2, ended: true });
    await desk.pass(10_000);
    assert.deepEqual(desk.heard, desk.ledger);
  });
}

test("a relay that was asked out of turn, and is steady again, doesn't keep the extra call", async (t) => {
  const desk = new Desk(t, manyRelays.slice(0, 4));
  Trust.prototype.credible = (speakers) => speakers.length >= 2;
  desk.open("T", 1);
  await desk.pass(1_000);
  desk.silent.add(manyRelays[0]);
  await desk.pass(30_000);
  desk.silent.clear();
  for (const relay of manyRelays.slice(0, 2)) desk.liars.set(relay, new Map(desk.ledger));
  await desk.pass(60_000);
  desk.ledger.set("T", { ref: "T", height: 2, ended: true });
  await desk.pass(10_000);
  assert.deepEqual(desk.heard, desk.ledger);
});

test("open trades leave the relays that fall silent", async (t) => {
  const desk = new Desk(t, manyRelays);
  desk.open("T", 1);
  await desk.pass(1_000);
  for (const relay of manyRelays.slice(0, 10)) desk.silent.add(relay);
  await desk.pass(30_000);
  desk.ledger.set("T", { ref: "T", height: 2, ended: true });
  await desk.pass(1_000);
  assert.deepEqual(desk.heard, desk.ledger);
});

for (const fault of ["fall silent", "withhold the ending"]) {
  test(`an open trade goes back to the first relays after their outage, before the others ${fault}`, async (t) => {
    const desk = new Desk(t, manyRelays);
    desk.open("T", 1);
    await desk.pass(1_000);
    for (const relay of manyRelays.slice(0, 8)) desk.silent.add(relay);
    await desk.pass(40_000);
    desk.silent.clear();
    await desk.pass(15_000);
    for (const relay of manyRelays.slice(8)) {
      if (fault === "fall silent") desk.silent.add(relay);
      desk.liars.set(relay, new Map(desk.ledger));
    }
    desk.ledger.set("T", { ref: "T", height: 2, ended: true });
    await desk.pass(1_000);
    assert.deepEqual(desk.heard, desk.ledger);
  });
}

// In an outage a block can come 6 s after a trade is due, which leaves 4 s.
test("an ending is not held up for 4 s by the trades that share its calls", async (t) => {
  const [desk, open, gapMs] = [new Desk(t), 100, 200];
  for (let i = 1; i <= open; i++) desk.open(`T-${i}`, 1);
  await desk.pass(1_000);
  const late: string[] = [];
  for (let i = 1; i <= open; i++) {
    desk.ledger.set(`T-${i}`, { ref: `T-${i}`, height: 2, ended: true });
    const overdue = desk.heard.get(`T-${i - 4_000 / gapMs}`);
    if (overdue && !overdue.ended) late.push(overdue.ref);
    await desk.pass(gapMs);
  }
  assert.deepEqual(late, []);
});
