import assert from "node:assert/strict";
import { ed25519 } from "@noble/curves/ed25519.js";
import { test } from "node:test";
import { type Terms, signerFromFile, signerFromSeed } from "../src/index.js";
import { userNumber } from "../src/users.js";
import { Devnet } from "./devnet.js";

test("a client gets past what is no refusal", { timeout: 180_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "1", "--block-interval", "250ms", "--round-trips", "0s", "--parameter", "refs_kept=0");
  const [client, root] = [devnet.client(), signerFromFile(devnet.read("members/2.key"))];
  const open = (ref: string, account: string): Terms => ({ kind: "OPEN", ref, to: { member: 2n, account }, unsolicited: false });

  await t.test("a limited user's made-up ref goes through, though later ones are forgotten", async () => {
    const seed = new Uint8Array(32).fill(7);
    const key = ed25519.getPublicKey(seed);
    const user = signerFromSeed(2n, userNumber(key), seed);
    const rights = { name: "anna", role: "instruct" as const, until: 0n, prefix: "A-", accounts: ["C*"], unlimited: true, limits: [] };
    assert.equal((await client.transfer({ kind: "ADD_USER", ref: "U-1", by: 2n, key, rights }, [root])).outcome, "settled");
    const kept = await client.newRef(t.signal, user);
    await client.transfer(open("O-1", "HOUSE"), [root]);
    await client.transfer(open(await client.newRef(t.signal, user), "C1"), [user]);
    await client.transfer(open("O-2", "OTHER"), [root]);
    assert.equal((await client.transfer(open(kept, "C2"), [user])).outcome, "settled");
  });

  await t.test("terms count as they were at the call, though their objects are used again", async () => {
    const securities = { isin: "XS0000000017", quantity: 0n };
    const endings = [1n, 10n, 500n].map((quantity, i) => {
      securities.quantity = quantity;
      return client.transfer({ kind: "FOP", ref: `Q-${i}`, from: { member: 2n, account: "1" }, to: { member: 3n, account: "1" }, securities }, root);
    });
    assert.deepEqual((await Promise.all(endings)).map(({ file }) => file.quantity), ["1", "10", "500"]);
  });

  await t.test("a feed outlives its token", async (t) => {
    const { now } = Date;
    const slowClock = t.mock.method(Date, "now", () => now() - 295_000);
    let lapsedAtMs: number | undefined;
    for await (const page of client.feed(root, { follow: true, signal: t.signal })) {
      slowClock.mock.restore();
      lapsedAtMs ??= now() + 7000;
      if (page.head.timeMs > lapsedAtMs) return;
    }
    assert.fail("it has ended");
  });
});
