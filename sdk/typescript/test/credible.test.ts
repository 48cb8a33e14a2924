import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import { Client, type ClientOptions, type Post, RefUsed, type Rights, type Signer, type Stream, type Terms, Undecided, signerFromSeed, userNumber } from "../src/index.js";
import { Nodes } from "../src/nodes.js";
import { pinnedPost } from "../src/pinned.js";
import { StreamEnded, postBy } from "../src/transport.js";
import { Devnet } from "./devnet.js";

const payment = (ref: string, member = 2n, amount = 1n): Terms => ({ kind: "PAY", ref, from: { member, account: "1" }, to: { member: 3n, account: "1" }, cash: { currency: "USD", amount } });

test("among four equal relays", { timeout: 300_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "4", "--block-interval", "500ms", "--round-trips", "0s");
  const [genesis, nodes, root, { signal }] = [devnet.genesis(), devnet.nodes(), devnet.signer(2), t];
  const [honest, client] = [pinnedPost(genesis), devnet.client()];
  const clientWith = (options: Partial<ClientOptions>) => new Client({ genesis, nodes, post: honest, ...options });
  /** payAtEach returns once no relay is behind that payment. */
  const payAtEach = (ref: string) => Promise.all(nodes.map((node) => clientWith({ nodes: [node] }).transfer(payment(ref), root, { signal })));

  async function addUser(name: string, role: Rights["role"], accounts: string[] = []): Promise<Signer> {
    const seed = Buffer.from(name.padEnd(32));
    const key = ed25519.getPublicKey(seed);
    const rights = { name, role, until: 0n, prefix: "", accounts, unlimited: role !== "read", limits: [] };
    assert.equal((await client.transfer({ kind: "ADD_USER", ref: name, by: 2n, key, rights }, root)).outcome, "settled");
    return signerFromSeed(2n, userNumber(key), seed);
  }

  async function paymentsIn(reading: Client, signer: Signer): Promise<string[]> {
    const all: Terms[] = [];
    for await (const { outcomes } of reading.feed(signer, { signal })) all.push(...outcomes.map(({ receipt }) => receipt.instruction.terms));
    return all.filter(({ kind }) => kind === "PAY").map(({ ref }) => ref);
  }

  const [reader, limited, anna] = await Promise.all([addUser("reader", "read"), addUser("limited", "read", ["C"]), addUser("anna", "instruct")]);
  await payAtEach("T-1");

  await t.test("one can't hide outcomes from a user, by answering as if that were limited", async () => {
    const token = await new Nodes(client.verifier, { nodes }).token(limited, 0);
    const stream: Stream = (url, body, abort, headers, identified) =>
      honest.stream!(url, body, abort, url.startsWith(nodes[0]) && url.endsWith("/Feed") ? { ...headers, Authorization: `Bearer ${token}` } : headers, identified);
    assert.deepEqual(await paymentsIn(clientWith({ post: postBy(stream) }), reader), ["T-1"]);
  });

  await t.test("a user is taken for limited on the word of two, or of its own node", async () => {
    assert.deepEqual(await paymentsIn(clientWith({ nodes: nodes.slice(0, 2) }), limited), []);
    assert.deepEqual(await paymentsIn(clientWith({ nodes: [nodes[0]], own: [Buffer.from(genesis.validators[0].networkKey).toString("hex")] }), limited), []);
    const likeFetch = postBy((url, body, abort, headers) => honest.stream!(url, body, abort, headers));
    assert.deepEqual(await paymentsIn(clientWith({ nodes: nodes.map((node, validator) => ({ node, validator })), post: likeFetch }), limited), []);
    await assert.rejects(paymentsIn(clientWith({ nodes: [nodes[0]] }), limited), /^Undecided: that this key may read only some accounts/);
  });

  await t.test("those that have pruned the history still say whether a user is limited", async () => {
    const token = await new Nodes(client.verifier, { nodes }).token(limited, 0);
    const post = postBy((url, body, abort, headers, identified) => {
      if (!url.endsWith("/Feed")) return honest.stream!(url, body, abort, headers, identified);
      if (!url.startsWith(nodes[0])) throw new StreamEnded("not_found", "pruned");
      return honest.stream!(url, body, abort, { ...headers, Authorization: `Bearer ${token}` }, identified);
    });
    assert.deepEqual(await paymentsIn(clientWith({ post }), limited), []);
    await assert.rejects(paymentsIn(clientWith({ post }), reader), /no node in reach/);
  });

  await t.test("one can't end a feed early, by repeating what it said before", async () => {
    const said = new Map<string, Uint8Array[]>();
    let repeats = false;
    const post: Post = postBy(async function* (url, ...rest) {
      if (repeats && url.startsWith(nodes[0]) && !url.endsWith("/GetNetwork")) return yield* said.get(url) ?? [];
      const chunks: Uint8Array[] = [];
      said.set(url, chunks);
      for await (const chunk of honest.stream!(url, ...rest)) yield (chunks.push(chunk), chunk);
    });
    await paymentsIn(clientWith({ nodes: [nodes[0]], post }), root);
    await payAtEach("T-2");
    repeats = true;
    assert.deepEqual(await paymentsIn(clientWith({ post, patienceMs: 20_000 }), root), ["T-1", "T-2"]);
    let failures = 0;
    const oneOtherIsFlaky = postBy((url, ...rest) => {
      if (!url.startsWith(nodes[0]) && (!url.startsWith(nodes[1]) || failures++ === 0)) throw new Error("out of reach");
      return post.stream!(url, ...rest);
    });
    assert.deepEqual(await paymentsIn(clientWith({ post: oneOtherIsFlaky }), root), ["T-1", "T-2"]);
  });

  await t.test("one gives a feed, if the others refuse or are silent", async () => {
    const post = postBy(async function* (url, ...rest) {
      if (url.startsWith(nodes[0])) await new Promise(() => {});
      if (!url.startsWith(nodes[3])) throw new Error("out of reach");
      yield* honest.stream!(url, ...rest);
    });
    assert.deepEqual(await paymentsIn(clientWith({ post }), root), ["T-1", "T-2"]);
  });

  await t.test("the sender's reader learns that other terms have used a ref, before the expiry and after", async () => {
    for (const lifeMs of [600_000, -1]) {
      const signed = await devnet.signUntil(BigInt(Date.now() + lifeMs), payment("T-1", 2n, 2n), 2);
      await assert.rejects(clientWith({ readers: [reader] }).submit(signed), RefUsed);
    }
  });

  await t.test("a key that may not read the history gets a retired table's receipt from two, and not from one", async () => {
    const [replaced, signed] = [devnet.signer(4), await devnet.sign(payment("T-1"), 2)];
    const send = (through: Client) => [through.transfer(payment("T-3"), anna), through.transfer(payment("T-3", 4n), replaced), through.submit(signed)];
    const endings = await Promise.all(send(client));
    await client.transfer({ kind: "REVOKE_USER", ref: "U-1", by: 2n, version: anna.keyVersion }, root);
    await client.transfer({ kind: "REPLACE_KEY", ref: "U-1", by: 4n, key: ed25519.getPublicKey(new Uint8Array(32)) }, replaced);
    devnet.run("set-stake", "--ref", "G-1", "--key", "members/1.key", `3=${genesis.validators[3].stake + 1n}`);
    const { verifier } = client;
    for (; verifier.history.latest.epoch === 0; await setTimeout(100, undefined, { signal })) await client.fetchHandovers(nodes[0]);
    await payAtEach("T-4");
    // A receipt that is as new as the call needs no history.
    while (endings.some(({ block }) => block.timeMs >= Date.now() - genesis.parameters.clock_tolerance_ms)) await setTimeout(100);
    const through = (count: number) => new Client({ verifier, nodes: nodes.slice(0, count), post: pinnedPost(verifier), readers: [limited] });
    assert.deepEqual((await Promise.all(send(through(2)))).map(({ instruction }) => instruction), endings.map(({ instruction }) => instruction));
    await Promise.all(send(through(1)).map((ending) => assert.rejects(ending, Undecided)));
  });
});
