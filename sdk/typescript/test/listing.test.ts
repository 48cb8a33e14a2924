import assert from "node:assert/strict";
import { test } from "node:test";
import { Undecided } from "../src/index.js";
import { Devnet, trade } from "./devnet.js";

test("a book of several pages is read from real nodes, and a ref is found in it", { timeout: 120_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "4", "--block-interval", "500ms", "--round-trips", "0s");
  const [client, count, keys] = [devnet.client(), 2100, [devnet.signer(1), devnet.signer(2)]];
  const sending = new AbortController();
  await Promise.all(Array.from({ length: count }, (_, i) => new Promise((onStep) => {
    client.transfer({ ...trade(`T-${i}`, 1n), schedule: { hold: true } }, keys, { signal: sending.signal, onStep }).catch(() => {});
  })));
  sending.abort();
  const relays = devnet.genesis().relays.map((validator) => ({ node: devnet.nodes()[validator], validator }));
  const refsOf = async (refs?: string[]): Promise<string[]> => {
    const found: string[] = [];
    try {
      for await (const { trades } of client.openTradePages(relays, keys[1], { refs })) found.push(...trades.map(({ instruction }) => instruction.terms.ref));
    } catch (error) {
      assert.ok(error instanceof Undecided && found.length === 0 && !t.signal.aborted, String(error)); // Some may be a block behind.
      return refsOf(refs);
    }
    return found;
  };
  assert.equal(new Set(await refsOf()).size, count);
  assert.deepEqual(await refsOf(["T-2099", "none"]), ["T-2099"]);
});
