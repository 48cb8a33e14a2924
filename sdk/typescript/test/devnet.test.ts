import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { Rejected } from "../src/index.js";
import { pinnedPost } from "../src/pinned.js";
import { Devnet, program, trade } from "./devnet.js";
import { genesis as otherGenesis } from "./files.js";

test("on a real network", { timeout: 180_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "4", "--block-interval", "500ms", "--round-trips", "0s");
  const client = devnet.client();
  const first = await client.submit(await devnet.sign(trade("T-1", 500n), 1, 2));

  await t.test("a trade settles, and Go verifies the receipt's file", () => {
    assert.equal(first.outcome, "settled");
    execFileSync(program, ["verify", "--genesis", `${devnet.directory}/genesis.json`, "-"], { input: JSON.stringify(first.file) });
  });

  await t.test("a retry gets the first receipt, and a refusal its own", async () => {
    const terms = [trade("T-1", 500n), trade("T-1", 501n), trade("T-2", 2_000_000n)];
    const [retry, ...refused] = await Promise.all(terms.map(async (each) => client.submit(await devnet.sign(each, 1, 2))));
    assert.deepEqual(retry.instruction, first.instruction);
    assert.deepEqual(refused.map((receipt) => receipt.outcome), ["ref already used", "short of securities"]);
  });

  await t.test("a wrong signature is rejected", async () => {
    const signed = await devnet.sign(trade("T-3", 1n), 1, 2);
    await assert.rejects(client.submit({ ...signed, terms: trade("T-3", 2n) }), Rejected);
  });

  await t.test("a node of another network is told nothing", async () => {
    await assert.rejects(pinnedPost(otherGenesis)(devnet.nodes()[0], "{}", t.signal), /not a validator of this network/);
  });

  await t.test("a trade settles while the first two nodes are frozen and dead", async () => {
    devnet.obey("pause 0");
    const [frozen, ...others] = devnet.nodes();
    const receipt = await devnet.client([frozen, "https://127.0.0.1:1", ...others]).submit(await devnet.sign(trade("T-4", 1n), 1, 2));
    assert.equal(receipt.outcome, "settled");
  });
});
