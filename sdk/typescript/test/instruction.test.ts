import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Order } from "../src/order.js";
import { byTime } from "../src/signing.js";
import { Client, Invalid, type Rights, type Terms, Verifier, decodeInstruction, encodeInstruction, sign, signerFromFile, signerFromSeed, validate } from "../src/index.js";
import { seal } from "../src/envelope.js";
import { postBy } from "../src/transport.js";
import { cases, genesis, inRepository } from "./files.js";

const chainId = Uint8Array.of(7, ...new Uint8Array(31));
const signer = (member: bigint) => signerFromSeed(member, 0n, Buffer.from(String(member).padStart(32, "0")));
const expiry = 1_800_000_000_000n;
const terms: Terms = {
  kind: "DVP", ref: "T-1", from: { member: 5n, account: "300" }, to: { member: 2n, account: "1" },
  securities: { isin: "US0378331005", quantity: 1000n }, cash: { currency: "USD", amount: 99_500n },
};

test("two members, signing apart, get the bytes that docs/specification/encoding.md prints", async (t) => {
  t.mock.method(Date, "now", () => 1_799_999_400_000);
  const printed = /and the instruction is\s+```([^`]+)```/.exec(readFileSync(inRepository("docs/specification/encoding.md"), "utf8"))![1];
  const half = encodeInstruction(await sign(chainId, { terms, checked: 300n, expiry }, signer(5n)));
  assert.throws(() => validate(decodeInstruction(half)), /member 2 must sign/);
  const whole = await sign(chainId, decodeInstruction(half), signer(2n));
  assert.equal(Buffer.from(encodeInstruction(whole)).toString("hex"), printed.replace(/\s/g, ""));
});

test("two trades are the envelope that docs/specification/encoding.md prints, and many take several", async () => {
  const printed = /are the envelope\s+```([^`]+)```/.exec(readFileSync(inRepository("docs/specification/encoding.md"), "utf8"))![1];
  const signatures = [5n, 2n].map((member) => ({ member, keyVersion: 0n, signedAt: 1_799_999_400_000n }));
  const sealAll = (all: Terms[]) => seal(chainId, all.map((each) => ({ terms: each, checked: 300n, expiry, signatures })), [signer(5n), signer(2n)], () => new Uint8Array(16).fill(1));
  const [{ bytes }] = await sealAll([terms, { ...terms, ref: "T-2" }]);
  assert.equal(Buffer.from(bytes).toString("hex"), printed.replace(/\s/g, ""));
  assert.deepEqual((await sealAll(Array(3000).fill({ ...terms, schedule: { wait: true } }))).map(({ count }) => count), [2202, 798]);
});

test("every kind's body is encoded as in Go", () => {
  const verifier = new Verifier(genesis);
  const kinds = new Set<string>();
  for (const { file } of cases.filter((each) => each.genuine && each.file)) {
    const { instruction, file: { inclusion, kind } } = verifier.verify(file!);
    const ours = encodeInstruction({ ...instruction, signatures: instruction.signatures.map((each) => ({ ...each, signature: new Uint8Array() })) });
    assert.ok(Buffer.from(inclusion, "hex").includes(Buffer.from(ours)), kind);
    kinds.add(kind);
  }
  assert.equal(kinds.size, 46);
});

test("nothing wrong is signed", async () => {
  for (const [change, complaint] of [
    [{ kind: "FOP" }, /FOP has no cash/],
    [{ schedule: { commonRef: "deal" } }, /only one side/],
    [{ kind: "DELIVER", schedule: { commonRef: "r".repeat(36) } }, /commonRef must/],
    [{ kind: "DELIVER", schedule: { toClient: "é".repeat(36) } }, /a client must/],
    [{ ref: "" }, /ref must/],
    [{ ref: "\ud800" }, /ref must/],
    [{ securities: { isin: "US0378331006", quantity: 1n } }, /check digit/],
    [{ cash: { currency: "USD", amount: 10n ** 18n } }, /amount must/],
    [{ cash: { currency: "USD", amount: 2 ** 53 + 2 } }, /not an exact integer/],
    [{ to: { member: -1n, account: "1" } }, /does not fit/],
  ] as const) {
    await assert.rejects(sign(chainId, { terms: { ...terms, ...change } as Terms, expiry }, signer(5n)), complaint);
  }
});

test("a key file's member and version are read exactly", () => {
  const { member, keyVersion } = signerFromFile(`{"kind": "member", "member": 18446744073709551615, "version": 2, "signing_secret": "${"00".repeat(32)}"}`);
  assert.deepEqual([member, keyVersion], [2n ** 64n - 1n, 2n]);
});

test("a repayment is signed by the operators that it names, and by no other", async () => {
  const repayment: Terms = {
    kind: "REPAY", ref: "M-1", from: { member: 5n, account: "300" }, subject: 3n, otherOperators: [2n], record: 0n,
    securities: { isin: "US0378331005", quantity: 1n }, cash: { currency: "USD", amount: 100n },
  };
  const half = await sign(chainId, { terms: repayment, expiry }, signer(5n), signer(2n));
  assert.throws(() => validate(half), /member 3 must sign/);
  const whole = decodeInstruction(encodeInstruction(await sign(chainId, half, signer(3n))));
  assert.deepEqual(whole.terms, repayment);
  validate(whole);
  const meddled = await sign(chainId, whole, signer(4n));
  assert.throws(() => validate(meddled), /at most 3 signatures/);
});

test("an APPROVE's ref is judged by its bytes, as the ledger judges it", async () => {
  for (const ref of [`~\n.!${"a".repeat(21)}`, `~1.!é${"a".repeat(19)}`]) {
    await sign(chainId, { terms: { kind: "APPROVE", ref, by: 5n, target: "T", termsHash: new Uint8Array(32) }, expiry }, signer(5n));
    await assert.rejects(sign(chainId, { terms: { ...terms, ref }, expiry }, signer(5n)), /no other kind may/);
  }
});

test("rights that don't go together are not signed", async () => {
  const rights = { name: "anna", role: "instruct" as const, until: 0n, prefix: "", accounts: [], unlimited: false, limits: [{ asset: "USD", each: 5n, daily: 9n }] };
  const add = (change: object) => sign(chainId, { terms: { kind: "ADD_USER", ref: "U", by: 5n, key: new Uint8Array(32).fill(9), rights: { ...rights, ...change } }, expiry }, signer(5n));
  await add({});
  for (const change of [{ limits: [{ asset: "USD", each: 5n, daily: 4n }] }, { role: "root" }, { role: "read" }, { accounts: ["1"] }, { unlimited: true }, { limits: [...rights.limits, ...rights.limits] }]) {
    await assert.rejects(add(change), Invalid);
  }
});

test("only a cancellation names a closing leg, by the flag that the specification gives", async () => {
  const targets = [[{ ref: "REPO", closingLeg: true }, "REPO\x02"], [{ sender: 2n, ref: "REPO", closingLeg: true }, "REPO\x03\x02"]] as const;
  for (const [target, encoded] of targets) {
    const cancel = { kind: "CANCEL", ref: "C-1", by: 5n, target } as const;
    const bytes = encodeInstruction(await sign(chainId, { terms: cancel, checked: 300n, expiry }, signer(5n)));
    assert.ok(Buffer.from(bytes).includes(encoded));
    assert.deepEqual(decodeInstruction(bytes).terms, cancel);
    assert.throws(() => validate({ ...decodeInstruction(bytes), terms: { ...cancel, kind: "HOLD" } }), /only a CANCEL/);
  }
});

test("terms are signed alike, whatever kind of objects hold them", async () => {
  const withGetters = (plain: object) => Object.create(Object.create(null, Object.fromEntries(Object.entries(plain).map(([name, value]) => [name, { get: () => value }]))));
  const disguises = [withGetters, Object.create, (plain: object) => new Proxy({}, { get: (_, name) => Reflect.get(plain, name), has: (_, name) => name in plain })];
  const dated: Terms = { ...terms, stamp: 5n, schedule: { due: expiry, hold: true, wait: true } };
  const half = await sign(chainId, { terms: dated, expiry }, signer(5n));
  const whole = await sign(chainId, { ...half, terms: dated }, signer(2n));
  for (const disguise of disguises) {
    const deeply = (value: any): any => (Array.isArray(value) ? value.map(deeply)
      : value.constructor === Object ? disguise(Object.fromEntries(Object.entries(value).map(([name, each]) => [name, deeply(each)]))) : value);
    assert.deepEqual(await sign(chainId, { terms: { ...dated, schedule: deeply(dated.schedule) }, expiry }, signer(5n)), half);
    assert.deepEqual(await sign(chainId, deeply({ ...half, terms: dated }), signer(2n)), whole);
    await assert.rejects(sign(chainId, { terms: deeply({ ...terms, kind: "FOP" }) }, signer(5n)), /FOP has no cash/);
  }
  assert.deepEqual(half.terms.schedule, dated.schedule);
});

test("a promise, a function or a Map is refused in place of any part of a draft, and so is an unknown field", async () => {
  const [by, key, { from, to, securities, cash }] = [5n, ed25519.getPublicKey(new Uint8Array(32)), terms];
  const schedule = { tradeDate: "2027-01-04", due: 1n, giveUp: expiry, wait: true, hold: true, partial: false, priority: "top", noClaims: true } as const;
  const rights: Rights = { name: "anna", role: "instruct", until: 0n, prefix: "A-", accounts: ["1"], unlimited: false, limits: [] };
  const all: Terms[] = [
    { ...terms, schedule },
    { ...terms, kind: "DELIVER", schedule: { commonRef: "C", fromClient: "F", toClient: "T", with: "W", after: "A", linkColleague: false, closingDue: expiry, closingAmount: 1n } },
    { kind: "COUPON", ref: "R", from, securities, cash, record: 1n, schedule: { due: 2n, wait: true } },
    { kind: "OPEN", ref: "R", to, unsolicited: false },
    { kind: "CANCEL", ref: "R", by, target: { sender: 2n, ref: "T", closingLeg: true } },
    { kind: "MODIFY", ref: "R", by, target: "T", change: { priority: "top", partial: true } },
    { kind: "REGISTER", ref: "R", by, asset: securities.isin, bondTerms: { currency: "USD", maturity: "2030-01-01", minimum: 1n, multiple: 1n } },
    { kind: "REGISTER", ref: "R", by, asset: securities.isin, bondTerms: { currency: "USD", minimum: 1n, multiple: 1n, faceDecimals: 2 } },
    { kind: "ADMIT", ref: "R", by, subject: 9n, key, bic: "", name: "Bank" },
    { kind: "ADD_USER", ref: "R", by, key, rights },
    { kind: "ADD_USER", ref: "R", by, key, rights: { ...rights, limits: [{ asset: "USD", each: 1n, daily: 2n }] } },
    { kind: "SET_POLICY", ref: "R", by, policy: { roots: 1, approveFreeDeliveries: false } },
  ];
  function* spoilt(value: any, odd: unknown, path: string): Generator<[string, any]> {
    for (const name of Array.isArray(value) || value.constructor === Object ? Object.keys(value) : []) {
      const withPart = (part: unknown) => Object.assign(structuredClone(value), { [name]: part });
      yield [`${path}.${name}`, withPart(odd)];
      for (const [deeper, part] of spoilt(value[name], odd, `${path}.${name}`)) yield [deeper, withPart(part)];
    }
  }
  function* widened(value: any, path: string): Generator<[string, any]> {
    if (value.constructor === Object) yield [`${path}.unknown`, { ...value, unknown: true }];
    for (const name of Array.isArray(value) || value.constructor === Object ? Object.keys(value) : []) {
      for (const [deeper, part] of widened(value[name], `${path}.${name}`)) yield [deeper, Object.assign(structuredClone(value), { [name]: part })];
    }
  }
  const taken = new Set<string>();
  for (const each of all) {
    const draft = { terms: { ...each, stamp: 5n }, checked: 1n, expiry, signatures: [] };
    await sign(chainId, draft, signer(5n));
    for (const [path, wrong] of widened(draft, each.kind)) await sign(chainId, wrong, signer(5n)).then(() => taken.add(path), () => {});
    for (const odd of [Promise.resolve({ hold: true }), () => ({ hold: true }), new Map([["hold", true]]), new Date(5)]) {
      for (const [path, wrong] of spoilt(draft, odd, each.kind)) await sign(chainId, wrong, signer(5n)).then(() => taken.add(path), () => {});
    }
  }
  assert.deepEqual([...taken], []);
  for (const wrong of [true, 5, [], { hold: "false" }] as any[]) await assert.rejects(sign(chainId, { terms: { ...terms, schedule: wrong } }, signer(5n)), Invalid);
  await assert.rejects(sign(chainId, { terms: { kind: "SET_POLICY", ref: "R", by, policy: { roots: 1 } as any } }, signer(5n)), Invalid);
});

test("a field in the wrong place is not dropped in silence", async () => {
  const [client, signal, keys] = [new Client({ genesis, nodes: ["https://node.invalid"], post: postBy(() => assert.fail()) }), AbortSignal.abort(), [signer(5n), signer(2n)]];
  const draft: any = { terms, schedule: { hold: true } };
  await assert.rejects(sign(chainId, draft, ...keys), /has no schedule/);
  await assert.rejects(client.transfer(draft, keys, { signal }), /has no schedule/);
  await assert.rejects(client.transfer(terms, keys, { signal, expiry } as any), /has no expiry/);
  await assert.rejects(client.feed(keys[0], { signal, number: 5n } as any).next(), /has no number/);
  await assert.rejects(client.feed(keys[0], { signal, from: { time: 5n } as any }).next(), /has no time/);
  await assert.rejects(sign(chainId, { terms: { kind: "RELEASE", ref: "R", by: 5n, target: { sender: undefined, ref: "T" } as any } }, keys[0]), /needs its sender/);
});

test("a promise is not taken for the start of a feed, or for no options", async () => {
  const [client, promise, signal]: [Client, any, AbortSignal] = [new Client({ genesis, nodes: ["https://node.invalid"], post: postBy(() => assert.fail()) }), Promise.resolve({}), AbortSignal.abort()];
  await assert.rejects(client.outcomes(signer(5n), promise, signal).next(), Invalid);
  await assert.rejects(client.feed(signer(5n), promise).next(), Invalid);
  await assert.rejects(client.transfer(terms, [signer(5n), signer(2n)], signal as any), Invalid);
});
test("an UNLOCK gives bonds away only if its draft says so", async () => {
  const unlock = { kind: "UNLOCK", ref: "U-1", by: 5n, target: "S-1" } as const;
  for (const secret of [{}, { secret: undefined }]) await assert.rejects(sign(chainId, { terms: { ...unlock, ...secret }, expiry }, signer(5n)), /either a secret/);
  await assert.rejects(sign(chainId, { terms: { ...unlock, secret: new Uint8Array(32) }, unpaid: true, expiry }, signer(5n)), /either a secret/);
  assert.deepEqual((await sign(chainId, { terms: unlock, unpaid: true, expiry }, signer(5n))).terms, unlock);
});

// Bug 1851.
test("a release is not dated by a much later order, and stays with the others about its trade", () => {
  const order = (submittedAtMs: number, kind: string, target: string) => ({ submittedAtMs, instruction: { terms: { kind, ref: `${kind}-${submittedAtMs}`, target } } }) as unknown as Order;
  const orders = [order(0, "RELEASE", "S"), order(500, "APPROVE", "T"), order(5000, "HOLD", "S"), order(5500, "HOLD", "T"), order(6000, "CANCEL", "U")];
  const partsIn = (version: number) => byTime(orders, version).map(([datedMs, part]) => [datedMs, part.map(({ submittedAtMs }) => submittedAtMs)]);
  assert.deepEqual(partsIn(4), [[1000, [0, 500, 5000, 5500]], [Infinity, [6000]]]);
  assert.deepEqual(partsIn(5), [[1000, [0, 500]], [Infinity, [5000, 500, 5500, 6000]]]);
});

// Bugs 1855 and 1870.
test("a hold keeps its time behind a release, and nothing passes its trade's earlier orders", () => {
  const orders = ["DVP", "MODIFY", "RELEASE", "HOLD", "HOLD", "MODIFY"].map((kind, i) => (
    { submittedAtMs: i === 3 ? 10_500 : 5000 * i, instruction: { terms: kind === "DVP" ? { kind, ref: "T" } : { kind, ref: `R-${i}`, target: "T" } } }) as unknown as Order);
  assert.deepEqual(byTime(orders, 5).map(([datedMs, part]) => [datedMs, part.map((order) => orders.indexOf(order))]), [[11_000, [0, 1, 2, 3]], [Infinity, [0, 1, 3, 4, 5]]]);
});
