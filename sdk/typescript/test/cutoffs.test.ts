import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet } from "./devnet.js";

test("cut-offs with a zone of their own are set, verified by Go, and followed", { timeout: 120_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "1", "--block-interval", "250ms", "--round-trips", "0s");
  const client = devnet.client();
  const cutoffZone = "Europe/Brussels 2127-01-01T00:00+01:00 2127-03-30T03:00+02:00";
  const receipt = await client.submit(await devnet.sign({ kind: "SET_CUTOFFS", ref: "C-1", by: 1n, date: "2127-03-01", dvpCutoff: "16:00", fopCutoff: "18:00", cutoffZone }, 1));
  assert.equal(receipt.outcome, "settled");
  devnet.verify(receipt.file);
  const calendar = await client.calendar(devnet.nodes()[0]);
  assert.deepEqual(["2127-03-29", "2127-03-30"].map((date) => calendar.cutOff(date, true)), ["2127-03-29T15:00Z", "2127-03-30T14:00Z"].map((at) => BigInt(Date.parse(at))));
});
