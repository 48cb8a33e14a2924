import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { PassThrough } from "node:stream";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import { Client, type Ending, NotCarriedOut, type Post, RefUsed, type Stream, type Terms, decodeInstruction, encodeInstruction, under, sign, signerFromSeed, userNumber } from "../src/index.js";
import { pinnedPost } from "../src/pinned.js";
import { Reader, fromBase64 } from "../src/wire.js";
import { Devnet, trade } from "./devnet.js";

const payment = (ref: string, amount = 1n): Terms => ({ kind: "PAY", ref, from: { member: 1n, account: "1" }, to: { member: 2n, account: "1" }, cash: { currency: "USD", amount } });
function withoutDispatch(sent: Uint8Array): Uint8Array {
  const reader = new Reader(sent, "the dispatch");
  const read = reader.record();
  assert.deepEqual([reader.u8(), reader.u8(), reader.varint(), reader.varint(), reader.varint() > 0n, reader.varint() > 0n], [0, 0, 1n, 0n, true, true]);
  reader.take(64);
  return sent.subarray(read().length);
}

const uuid = () => randomUUID().replaceAll("-", "");

test("on a real network that forgets refs", { timeout: 300_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "4", "--block-interval", "500ms", "--round-trips", "0s", "--parameter", "refs_kept=4");
  const [desk, buyer] = [1, 2].map(devnet.signer);
  const [genesis, nodes] = [devnet.genesis(), devnet.nodes()];
  const honest = pinnedPost(genesis);
  const clientWith = (post: Post, stream: Stream = honest.stream!) => new Client({ genesis, nodes, post: Object.assign(post.bind(undefined), { stream }) });
  const payAll = (client: Client, refs: string[]) => Promise.all(refs.map((ref) => client.transfer(payment(ref), desk)));
  const openTrade = (client: Client, terms: Terms) => new Promise<{ ending: Promise<Ending> }>((resolve, reject) => {
    const ending = client.transfer(terms, [desk, buyer], { onStep: () => resolve({ ending }) });
    ending.catch(reject);
  });
  const held = (ref: string): Terms => ({ ...trade(ref, 1n), schedule: { hold: true, wait: true } });
  const release = async (target: string, client = devnet.client()) => client.transfer({ kind: "RELEASE", ref: await client.newRef(), by: 1n, target }, desk);

  const oldRefs = Array.from({ length: 1100 }, uuid); // A page has 1,024, and is forgotten once it is full and old enough.
  const [first] = await payAll(devnet.client(), ["T-1"]);
  const oldEndings = await payAll(devnet.client(), oldRefs);
  await payAll(devnet.client(), ["T-2", "T-3", "T-4", "T-5", "T-6"]);
  await payAll(devnet.client(), Array.from({ length: 1100 }, uuid));

  await t.test("without a key, a random ref is undecided", async () => {
    await assert.rejects(devnet.client().submit(await devnet.sign(payment(uuid()), 1)), { reason: "CHECK_HISTORY" });
  });

  await t.test("with only its key, a desk gets the first answers", async () => {
    const again = await payAll(devnet.client(), oldRefs.slice(0, 50));
    assert.deepEqual(again.map(({ instruction }) => instruction), oldEndings.slice(0, 50).map(({ instruction }) => instruction));
    const used = await devnet.client().transfer(payment("T-1", 2n), desk).catch((error) => error);
    assert.ok(used instanceof RefUsed);
    assert.deepEqual([used.first.instruction, used.fields], [first.instruction, ["amount"]]);
  });

  await t.test("once it has read its history, no relay turns its random refs away", async () => {
    let referred = 0;
    const client = clientWith((...call) => honest(...call).then((answer) => ((referred += Number(answer.includes("CHECK_HISTORY"))), answer)));
    await payAll(client, [uuid()]);
    assert.ok(referred > 0);
    referred = 0;
    await payAll(client, Array.from({ length: 20 }, uuid));
    assert.equal(referred, 0);
  });

  for (const reason of ["REASON_CHECK_HISTORY", "REASON_USED"]) {
    await t.test(`if every node answers ${reason}, it finds the receipt in its history, and signs nothing that could settle`, async () => {
      const signedFor = new Set<bigint>();
      const client = clientWith(async (url, body, ...rest) => {
        if (url.endsWith("GetNetwork")) return honest(url, body, ...rest);
        for (const each of JSON.parse(body).instructions) signedFor.add(decodeInstruction(withoutDispatch(fromBase64(each))).checked);
        return JSON.stringify({ statuses: [{ stage: "STAGE_REJECTED", rejection: { reason } }] });
      });
      const { instruction, file } = await client.transfer(payment("T-1"), desk);
      assert.deepEqual([instruction, [...signedFor]], [first.instruction, [0n]]);
      devnet.verify(file);
    });
  }

  await t.test("void gives what has settled, or keeps anything from settling", async () => {
    const client = devnet.client();
    assert.deepEqual((await client.void(desk, "T-1")).instruction, first.instruction);
    const { file } = await client.void(desk, "T-0");
    assert.deepEqual([file.kind, file.outcome], ["VOID", "cancelled"]);
    await assert.rejects(client.transfer(payment("T-0"), desk), /^RefUsed: .* it was voided/);
  });

  await t.test("a made-up ref needs no history", async () => {
    const client = clientWith(honest, () => assert.fail("it reads the history"));
    assert.equal((await client.transfer(payment(await client.newRef()), desk)).outcome, "settled");
  });

  await t.test("a sender signs another's checked only if its history bears that out", async () => {
    const client = devnet.client();
    const { block: { height: checked } } = await client.transfer(payment("T-7"), desk);
    const [old, fresh] = await Promise.all(["T-1", uuid()].map((ref) => sign(genesis.chainId, { terms: trade(ref, 1n), checked }, under(buyer, `~${checked}.${ref.padEnd(22, "x").slice(0, 22)}`))));
    await assert.rejects(sign(genesis.chainId, old, desk), /could make you pay twice/);
    await assert.rejects(client.transfer(old, desk), /your history shows that only up to/);
    assert.equal((await client.transfer(fresh, desk)).outcome, "settled");
  });

  await t.test("a draft is signed again under the ref that its cosigner gives", async () => {
    const client = devnet.client();
    const voided = await client.newRef();
    await client.void(buyer, voided);
    for (const earlier of [buyer, under(buyer, voided)]) {
      const [draft, ref] = [await sign(genesis.chainId, { terms: trade(await client.newRef(), 1n) }, desk, earlier), await client.newRef()];
      assert.equal((await client.transfer(draft, under(buyer, ref))).instruction.signatures[1].own?.ref, ref);
    }
  });

  await t.test("a cosigner's void ends its signature, and its ref answers for a trade that has settled", async () => {
    const client = devnet.client();
    const cosigned = async (ref: string, own: string) => {
      const half = await sign(genesis.chainId, { terms: trade(ref, 1n) }, await client.cosigner(buyer, own));
      return sign(genesis.chainId, decodeInstruction(encodeInstruction(half)), desk);
    };
    const [withdrawn, kept] = [uuid(), uuid()];
    const draft = await cosigned("U-1", withdrawn);
    assert.equal((await devnet.client().void(buyer, withdrawn)).instruction.terms.kind, "VOID");
    await assert.rejects(client.submit(draft), { reason: "COSIGN_AGAIN" });
    const ending = await client.submit(await cosigned("U-2", kept));
    devnet.verify(ending.file);
    assert.deepEqual((await devnet.client().void(buyer, kept)).instruction, ending.instruction);
  });

  await t.test("a void speaks for what its key signs together with the sender", async () => {
    const client = devnet.client();
    const settled = await client.transfer(trade("J-1", 1n), [desk, buyer]);
    assert.deepEqual((await client.void(buyer, "J-1")).instruction, settled.instruction);
    assert.equal((await client.void(buyer, "J-2")).file.outcome, "cancelled");
    assert.equal((await client.transfer(trade("J-2", 1n), [desk, buyer])).outcome, "cancelled");
    await client.transfer({ kind: "CANCEL", ref: "J-3", by: buyer.member, target: "nothing" }, buyer);
    assert.equal((await client.void(buyer, "J-3")).file.kind, "CANCEL");
    assert.equal((await client.transfer(trade("J-3", 1n), [desk, buyer])).outcome, "cancelled");
    assert.equal((await client.transfer(trade("J-4", 10n ** 15n), [desk, buyer])).outcome, "short of securities");
    assert.equal((await client.void(buyer, "J-4")).file.kind, "VOID");
  });

  await t.test("a repeated void asks the ledger anew", async () => {
    const client = devnet.client();
    await client.void(buyer, "K-1");
    await client.void(buyer, "K-1");
    const targets: string[] = [];
    for await (const { outcomes } of client.feed(buyer)) {
      for (const { receipt: { instruction: { terms } } } of outcomes) if (terms.kind === "RESERVE" && terms.target === "K-1") targets.push(terms.target);
    }
    assert.deepEqual(targets, ["K-1"]);
  });

  await t.test("a cosigner learns from its own history that a trade was not carried out", async () => {
    const draft = await devnet.signUntil(BigInt(Date.now() - 1), trade("T-1", 1n), 1);
    await assert.rejects(devnet.client().transfer(draft, buyer), NotCarriedOut);
  });

  await t.test("a trade that comes after its give-up time does not settle, whoever has signed it", async () => {
    const late: Terms = { ...trade("L-1", 1n), schedule: { wait: true, giveUp: BigInt(Date.now() - 1) } };
    const signed = await devnet.sign(late, 1, 2);
    await assert.rejects(devnet.client().submit({ ...signed, expiry: BigInt(Date.now() + 60_000) }), /^Invalid: expiry is after the give-up time/);
    assert.equal((await devnet.client().submit(signed)).outcome, "expired");
    assert.equal((await devnet.client().transfer({ ...late, ref: "L-2" }, [desk, buyer])).outcome, "expired");
  });

  await t.test("open trades are not asked about while nothing happens to them, and share one stream", async () => {
    let [sent, streams] = [0, 0];
    const client = clientWith((url, ...rest) => ((sent += Number(url.endsWith("Submit"))), honest(url, ...rest)), (url, body, signal, headers) => {
      streams++;
      signal.addEventListener("abort", () => streams--);
      return honest.stream!(url, body, signal, headers);
    });
    const trades = [await openTrade(client, held("H-1")), await openTrade(client, held("H-2")), await openTrade(client, held("H-3"))];
    sent = 0;
    do await setTimeout(100); while (streams !== 1);
    await Promise.all(["H-1", "H-2", "H-3"].map((ref) => release(ref)));
    for (const { ending } of trades) assert.deepEqual([(await ending).outcome, "block_hash" in (await ending).file], ["settled", true]);
    assert.equal(sent, 0);
  });

  await t.test("what was signed elsewhere is sent and followed with a key that can only read", async () => {
    const seed = new Uint8Array(32).fill(9);
    const key = ed25519.getPublicKey(seed);
    await devnet.client().transfer({ kind: "ADD_USER", ref: "U-1", by: 1n, key, rights: { name: "reader", role: "read", until: 0n, prefix: "", accounts: [], unlimited: false, limits: [] } }, desk);
    let sent = 0;
    const post = Object.assign<Post, object>((url, ...rest) => ((sent += Number(url.endsWith("Submit"))), honest(url, ...rest)), { stream: honest.stream });
    const client = new Client({ genesis, nodes, post, readers: [signerFromSeed(1n, userNumber(key), seed)] });
    const signed = await devnet.sign(held("E-1"), 1, 2);
    const { ending } = await new Promise<{ ending: Promise<Ending> }>((resolve) => {
      const ending = client.submit(signed, t.signal, () => resolve({ ending }));
    });
    sent = 0;
    await payAll(devnet.client(), ["T-71"]);
    await release("E-1");
    assert.deepEqual([(await ending).outcome, sent], ["settled", 0]);
  });

  let gapMs = 500;
  const faults: Record<string, Stream> = {
    "are silent": async function* (_url, _body, signal) {
      yield* (await once(signal, "abort"), []);
    },
    "forge pages": async function* (...call) {
      for await (const chunk of honest.stream!(...call)) yield Buffer.from(Buffer.from(chunk).toString("latin1").replace(/("page": ?").{8}/, "$1AAAAAAAA"), "latin1");
    },
    "show another member's history": (url, body, signal, headers) =>
      honest.stream!(url, body, signal, { ...headers, Authorization: `Bearer ${devnet.run("token", "--key", "members/3.key", "--node", new URL(url).host).trim()}` }),
    // They give 1,500 bytes in the time of a block, which is 500 ms unless the machine is busy.
    "fall behind little by little": async function* (...call) {
      const waiting = new PassThrough({ objectMode: true, highWaterMark: 1 << 20 });
      void (async () => {
        let last = Infinity;
        for await (const chunk of honest.stream!(...call)) {
          if (performance.now() - last > 400) gapMs = Math.min(2000, Math.max(500, performance.now() - last));
          last = performance.now();
          waiting.write(chunk);
        }
      })().then(() => waiting.end(), (error) => waiting.destroy(error));
      for await (const chunk of waiting as AsyncIterable<Uint8Array>) {
        for (let at = 0; at < chunk.length; at += 300) yield await setTimeout(gapMs / 5, chunk.subarray(at, at + 300));
      }
    },
    "fall silent after their first page": async function* (...call) {
      for await (const chunk of honest.stream!(...call)) {
        yield chunk;
        if (chunk.at(-1) === "}".charCodeAt(0)) await once(call[2], "abort");
      }
    },
  };
  for (const [i, [fault, faulty]] of Object.entries(faults).entries()) {
    await t.test(`an open trade gets its ending though the first three nodes of four ${fault}`, async () => {
      const called = new Set<string>();
      const client = clientWith(honest, (url, ...rest) => (called.add(new URL(url).origin), url.startsWith(nodes[3]) ? honest.stream! : faulty)(url, ...rest));
      const { ending } = await openTrade(client, held(`F-${i}`));
      while (!called.has(nodes[3])) await Promise.race([ending, setTimeout(50)]);
      await release(`F-${i}`);
      assert.equal((await ending).outcome, "settled");
    });
  }

  await t.test("one node's old step is not the answer for a ref that other terms have used", async () => {
    const client = devnet.client();
    const [{ ending }, kept] = await Promise.all([openTrade(client, held("G-1")), openTrade(client, held("G-2"))]);
    let old = "";
    const recording: Post = (url, ...rest) => honest(url, ...rest).then((answer) => (url.endsWith("GetStatus") && answer.includes("stepReceipt") ? (old = answer) : answer));
    assert.equal((await clientWith(recording).void(desk, "G-1")).status, "open");
    await release("G-1");
    await ending;
    const liar: Post = async (url, ...rest) => {
      if (!url.startsWith(nodes[0])) return setTimeout(url.endsWith("Submit") ? 1000 : 0).then(() => honest(url, ...rest));
      const answer = await honest(url, ...rest);
      return url.endsWith("GetStatus") && rest[0].includes("G-1") ? JSON.stringify({ ...JSON.parse(old), finalHeight: "1000000" }) : answer;
    };
    assert.deepEqual([(await clientWith(liar).void(desk, "G-1")).status, (await clientWith(liar).void(desk, "G-2")).status], ["final", "open"]);
    await release("G-2");
    await kept.ending;
  });

  await t.test("the feed has every outcome once, shows no ref settled twice, and resumes from a cursor", async () => {
    const [client, all] = [devnet.client(), []] as [Client, { number: bigint; terms: Terms; ended: boolean }[]];
    for await (const { outcomes } of client.feed(desk)) all.push(...outcomes.map(({ number, receipt }) => ({ number, terms: receipt.instruction.terms, ended: receipt.status === "final" })));
    const ended = all.filter((each) => each.ended).map(({ terms }) => terms.ref);
    assert.ok(all.length > 2200 && all.every(({ number }, i) => number === BigInt(i)));
    assert.equal(new Set(ended).size, ended.length);
    const outcomes = client.outcomes(desk, { number: all.at(-1)!.number });
    assert.deepEqual((await outcomes.next()).value.receipt.instruction.terms, all.at(-1)!.terms);
    const { file } = await client.transfer(payment("T-8"), desk);
    for await (const { receipt } of outcomes) if (receipt.file.ref === "T-8") return assert.equal(receipt.file.inclusion, file.inclusion);
  });

  await t.test("a wrong key is told so", async () => {
    await assert.rejects(devnet.client().feed(signerFromSeed(1n, 0n, new Uint8Array(32))).next(), /no node in reach gives the history: .*sign/);
  });
});
