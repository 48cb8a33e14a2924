import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { loadVerifier } from "../src/pinned.js";
import { Devnet, trade } from "./devnet.js";

test("only approved validators count as relays, at the founding and after a change", { timeout: 180_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "4", "--approved-relays", "1,2,3", "--block-interval", "500ms", "--round-trips", "0s");
  assert.deepEqual(devnet.genesis().relays, [1, 2, 3]);
  const client = devnet.client();
  assert.equal((await client.submit(await devnet.sign(trade("T-1", 5n), 1, 2))).outcome, "settled");
  devnet.run("set-relays", "--key", "members/1.key", "--ref", "G-1", "0", "2", "3");
  devnet.run("governance", "--wait");
  devnet.verify((await client.submit(await devnet.sign(trade("T-2", 5n), 1, 2))).file);
  assert.deepEqual((await loadVerifier(join(devnet.directory, "genesis.json"))).history.latest.relays, [0, 2, 3]);
});
