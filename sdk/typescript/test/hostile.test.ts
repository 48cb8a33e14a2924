import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createPrivateKey, createPublicKey, sign as signBytes } from "node:crypto";
import { once, setMaxListeners } from "node:events";
import { createServer, request } from "node:https";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { Client, Invalid, type Terms, Verifier, signerFromFile, verifyAuthorisation } from "../src/index.js";
import { pinnedPost } from "../src/pinned.js";
import { fromBase64, join, sized, toBase64, varint } from "../src/wire.js";
import { Devnet, program, trade } from "./devnet.js";

const service = "tidewater.v1.DeskService";

/** listenAs answers with a validator's network key, as that validator could at any address that it can reach. */
async function listenAs(t: TestContext, devnet: Devnet, validator: number, answer: (token: string, body: string) => string): Promise<string> {
  const seed = Buffer.from(JSON.parse(devnet.read(`validators/${validator}/validator.key`)).network_secret, "hex");
  const key = createPrivateKey({ key: Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]), format: "der", type: "pkcs8" });
  const der = (tag: number, ...parts: Buffer[]) => {
    const body = Buffer.concat(parts);
    return Buffer.concat([Buffer.from(body.length < 128 ? [tag, body.length] : [tag, 0x81, body.length]), body]);
  };
  const [algorithm, name] = ["300506032b6570", "300c310a300806035504030c0178"].map((hex) => Buffer.from(hex, "hex"));
  const validity = der(0x30, der(0x17, Buffer.from("200101000000Z")), der(0x17, Buffer.from("490101000000Z")));
  const signed = der(0x30, der(2, Buffer.of(1)), algorithm, name, validity, name, createPublicKey(key).export({ format: "der", type: "spki" }));
  const certificate = der(0x30, signed, algorithm, der(3, Buffer.of(0), signBytes(null, signed, key)));
  const cert = `-----BEGIN CERTIFICATE-----\n${certificate.toString("base64").replace(/.{64}/g, "$&\n").trim()}\n-----END CERTIFICATE-----\n`;
  const server = createServer({ cert, key: key.export({ format: "pem", type: "pkcs8" }) }, async (request, response) => {
    let body = "";
    for await (const chunk of request) body += chunk;
    response.end(answer(request.headers.authorization ?? "", body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close());
  return `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("among hostile nodes and members, on a real network", { timeout: 180_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "12", "--parameter", "minimum_relays=8", "--block-interval", "500ms", "--round-trips", "0s", "--parameter", "checkpoint_interval=8");
  const [client, table] = [devnet.client(), devnet.genesis()];
  const post = pinnedPost(table);
  const relay = { node: devnet.nodes()[table.relays[0]], validator: table.relays[0] };
  const leaf = table.validators.findIndex((_, index) => !table.relays.includes(index));
  const [desk, buyer, other] = [1, 2, 3].map((member) => signerFromFile(devnet.read(`members/${member}.key`)));
  const bearer = (member: bigint, node: string) => ({ Authorization: `Bearer ${devnet.run("token", "--key", `members/${member}.key`, "--node", node).trim()}` });
  await client.submit(await devnet.sign(trade("T-1", 1n), 1, 2));
  for (const validator of table.relays) await devnet.awaitCurrent(validator, t.signal);

  await t.test("a leaf or another relay that answers at a relay's address gets no token for that relay", async () => {
    for (const impostor of [leaf, table.relays[1]]) {
      let stolen = "";
      const at = { ...relay, node: await listenAs(t, devnet, impostor, (token) => ((stolen ||= token), '{"height":"1"}')) };
      await Promise.allSettled([client.openTrades(at, desk), client.statement(at, desk, 1n), client.authorisation(at, desk, { sender: 1n, ref: "T-1" })]);
      assert.equal(stolen, "", `validator ${impostor} has member 1's token for relay ${relay.validator}`);
    }
  });

  await t.test("a leaf that answers at a relay's address is sent no instruction", async () => {
    const [seen, called] = [[] as string[], new AbortController()];
    const node = await listenAs(t, devnet, leaf, (_, body) => (seen.push(body) > 1 && called.abort(), "{}"));
    await devnet.client([node]).submit(await devnet.sign(trade("SECRET-TRADE", 1n), 1, 2), called.signal).catch(() => {});
    assert.ok(!seen.join().includes("instructions"), `leaf ${leaf} has been sent a signed trade`);
  });

  await t.test("no changed field of a shared proof is believed, and Go verifies each of its receipts", async () => {
    const flip = (text: string) => toBase64(fromBase64(text).map((byte, i) => (i === 1 ? byte ^ 2 : byte)));
    const forgeries = [
      ({ leaves }: any) => ({ leaves: flip(leaves) }), ({ indexes }: any) => ({ indexes: indexes.toReversed() }), () => ({ count: 1 }), () => ({ count: "x" }),
      ({ hashes = "" }: any) => ({ hashes: toBase64(join([fromBase64(hashes), new Uint8Array(32)])) }),
    ];
    const honest = () => ({});
    const sendAll = (forge: (shared: object) => object) => {
      const stop = new AbortController();
      const liar = new Client({ genesis: table, nodes: [relay.node], post: async (...call) => {
        const answer = JSON.parse(await post(...call));
        for (const { shared } of answer.finals ?? []) Object.assign(shared, forge(shared));
        if (forge !== honest && answer.statuses.every(({ stage }: any) => stage === "STAGE_FINAL")) setImmediate(() => stop.abort());
        return JSON.stringify(answer);
      } });
      return Promise.all([1, 2, 3, 4, 5, 6].map((i) => liar.transfer(trade(`S-${i}`, 1n), [desk, buyer], stop).catch((error) => assert.ok(forge !== honest, error))));
    };
    for (const ending of await sendAll(honest)) devnet.verify(ending!.file);
    for (const forge of forgeries) assert.deepEqual((await sendAll(forge)).filter(Boolean), []);
    const { signed, file } = await client.authorisation(relay, desk, { sender: 1n, ref: "S-5" });
    assert.ok(signed.signatures.every(({ path }) => path));
    devnet.verify(file);
  });

  await t.test("a statement waits for the checkpoint that covers a new receipt", async () => {
    const { block } = await client.submit(await devnet.sign(trade("T-2", 1n), 1, 2));
    assert.ok((await client.statement(relay, desk, block.height)).height >= block.height);
  });

  await t.test("nothing is sent under a signal that has aborted", async () => {
    await assert.rejects(post(`${relay.node}/${service}/GetNetwork`, "{}", AbortSignal.abort(new Error("enough"))), /enough/);
  });

  await t.test("a holder's share of a coupon, which nobody signs, is no authorisation", async () => {
    const from = { member: 1n, account: "1" };
    const coupon: Terms = { kind: "COUPON", ref: "C-1", from, securities: { isin: "XS0000000017", quantity: 1000n }, cash: { currency: "USD", amount: 1n }, record: 0n };
    await client.submit(await devnet.sign(coupon, 1));
    const headers = { ...bearer(3n, relay.node), "Content-Type": "application/connect+json" };
    const share = await firstReceipt(relay.node, headers, 1n, (fields) => fields.kind === "INTEREST");
    const unsigned = join(["tidewater authorisation 2\0", sized(share), sized(""), varint(0)]);
    const liar = new Client({ genesis: table, nodes: [relay.node], post: async () => JSON.stringify({ authorisation: toBase64(unsigned) }) });
    const accepted = await liar.authorisation(relay, desk, { sender: 1n, ref: "C-1" }).catch(() => undefined);
    assert.equal(accepted && `${accepted.file.kind} with ${accepted.keys.length} signers`, undefined);
    assert.throws(() => verifyAuthorisation(new Verifier(table), unsigned), Invalid);
  });

  await t.test("Go accepts TypeScript's file of a coupon's step", async () => {
    const headers = { ...bearer(1n, relay.node), "Content-Type": "application/connect+json" };
    const compact = await firstReceipt(relay.node, headers, 1n, (fields) => fields.step === "paying");
    const input = JSON.stringify(client.verifier.verify(compact).file);
    const ours = spawnSync(program, ["verify", "--genesis", `${devnet.directory}/genesis.json`, "-"], { input, encoding: "utf8" });
    assert.equal(ours.status, 0, `Go refuses the file that TypeScript writes: ${ours.stdout}${ours.stderr}`);
  });

  await t.test("one member's waiting calls don't keep another desk's transfer out", async () => {
    const stop = new AbortController();
    setMaxListeners(0, stop.signal);
    const request = JSON.stringify({ refs: Array.from({ length: 1024 }, (_, i) => `never ${i}`), waitMs: 60_000 });
    await Promise.all(table.relays.map((validator) => {
      const [node, headers] = [devnet.nodes()[validator], bearer(other.member, devnet.nodes()[validator])];
      // The first call to come back has found no place.
      return Promise.race(Array.from({ length: 17 }, () => post(`${node}/${service}/GetStatus`, request, stop.signal, headers).catch(() => {})));
    }));
    const ending = await client.submit(await devnet.sign(trade("T-3", 1n), 1, 2), AbortSignal.timeout(30_000)).catch(String);
    stop.abort();
    assert.equal(typeof ending === "string" ? ending : ending.outcome, "settled");
  });
});

/** firstReceipt reads a member's outcomes until it has the compact receipt of one that is wanted. */
async function firstReceipt(node: string, headers: Record<string, string>, fromHeight: bigint, wanted: (fields: Record<string, string>) => boolean): Promise<Uint8Array> {
  const message = Buffer.from(JSON.stringify({ fromHeight: String(fromHeight) }));
  const call = request(`${node}/${service}/WatchOutcomes`, { method: "POST", headers, rejectUnauthorized: false });
  const [response] = await once(call.end(Buffer.concat([Buffer.of(0, 0, 0, 0, message.length), message])), "response");
  let unread = Buffer.alloc(0);
  for await (const chunk of response) {
    for (unread = Buffer.concat([unread, chunk]); unread.length >= 5 && unread.length >= 5 + unread.readUInt32BE(1); unread = unread.subarray(5 + unread.readUInt32BE(1))) {
      const page = JSON.parse(unread.subarray(5, 5 + unread.readUInt32BE(1)).toString());
      const at = (page.outcomes ?? []).findIndex((each: any) => wanted(each.fields));
      if (at >= 0) return join(["tidewater receipt 2\0", sized(fromBase64(page.finality)), sized(fromBase64(page.inclusions[at]))]);
    }
  }
  throw new Error("the stream ended");
}
