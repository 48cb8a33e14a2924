import assert from "node:assert/strict";
import { test } from "node:test";
import { type Receipt, moved } from "../src/index.js";

const settled = (kind: string, progress?: object) => ({
  status: "final", outcome: "settled", progress,
  instruction: { terms: { kind, securities: { isin: "XS0000000017", quantity: 5000n }, cash: { currency: "USD", amount: 106n } } },
}) as unknown as Receipt;

test("a coupon moves none of the bonds that it is paid for", () => {
  const inSharedCash = { moved: { quantity: 5000n, amount: 106n }, total: { quantity: 5000n, amount: 106n }, toCashAccount: "POOL" };
  for (const progress of [undefined, inSharedCash]) {
    assert.deepEqual(moved(settled("INTEREST", progress)), { quantity: 0n, amount: 106n });
    assert.deepEqual(moved(settled("PRINCIPAL", progress)), { quantity: 5000n, amount: 106n });
  }
  assert.deepEqual(moved(settled("CLAIM")), { quantity: 0n, amount: 106n });
  assert.deepEqual(moved(settled("COUPON")), { quantity: 0n, amount: 0n });
});
