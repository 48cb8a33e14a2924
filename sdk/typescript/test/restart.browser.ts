import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { pinnedPost } from "../src/pinned.js";
import { openBrowser, shows, visitOnceListening } from "./browser.js";
import { trade } from "./devnet.js";
import { undoneTrade } from "./undone.js";

test("the console after a restart", { timeout: 300_000 }, async (t) => {
  const { keys, kept, undone, restart } = await undoneTrade(t);
  const [{ id, restarted }, errors] = [await restart(), [] as string[]];
  const client = new Client({ genesis: restarted.genesis(), nodes: restarted.nodes(), post: pinnedPost(restarted.genesis()), confirmedRestarts: [id] });
  const again = await client.transfer(trade("undone", 20n), keys);
  const browser = await openBrowser(t, errors);
  const page = await browser.newPage();
  await visitOnceListening(t, page, /console +(\S+)/.exec(restarted.greeting)![1]);
  await shows(page, "#restart", new RegExp(`rests on the operators alone[^]*${id}`));
  for (const [{ file }, verdict] of [[undone, /^Not verified: given up/], [kept, /^Verified: settled(?![^]*restart)/], [again, new RegExp(`rests on the restart ${id}`)]] as const) {
    await page.setInputFiles("#receipt-input", { name: "receipt.json", mimeType: "application/json", buffer: Buffer.from(JSON.stringify(file)) });
    await shows(page, "#receipt-result", verdict);
  }
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/restart.png` });
  const [{ base }] = client.verifier.history.restarts;
  for (const height of [base - 1n, base, base + 1n]) {
    await page.evaluate((hash) => (location.hash = hash), `#/block/${height}`);
    await shows(page, "#page h2", String(height));
    assert.doesNotMatch(await page.innerText("#page"), /NaN|undefined/);
  }
  assert.deepEqual(errors, []);

  // Bug 1490: the first file comes when the node gives no handovers.
  const later = await browser.newPage();
  const drop = (file: unknown) => later.setInputFiles("#receipt-input", { name: "receipt.json", mimeType: "application/json", buffer: Buffer.from(JSON.stringify(file)) });
  await visitOnceListening(t, later, /console +(\S+)/.exec(restarted.greeting)![1]);
  await shows(later, "#restart", new RegExp(id));
  await drop({ format: "tidewater other" }); // The worker's code comes from the node too. For this file it asks for no handovers.
  await shows(later, "#receipt-result", /can’t check such a file/);
  await restarted.quit();
  await drop(undone.file);
  await shows(later, "#receipt-result", /^Not verified here[^]*has been restarted/);

  // A verdict that is on show when the node goes says what it can no longer tell.
  await page.evaluate(() => (location.hash = "receipt"));
  await shows(page, "#receipt-result", /can’t tell whether a restart/);
});
