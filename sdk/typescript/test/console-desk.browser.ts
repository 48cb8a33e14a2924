// The console with a long book, a closed repo, and a validator that has frozen.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { openBrowser, shows, visitOnceListening } from "./browser.js";
import { Devnet } from "./devnet.js";

test("the console's long lists, closing legs and silent validators", { timeout: 180_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "4", "--block-interval", "500ms");
  const errors: string[] = [];
  const page = await (await openBrowser(t, errors)).newPage();
  const [, address, watched] = /console +(\S+) +\(validator (\d+)\)/.exec(devnet.greeting)!;
  const as = (member: number, line: string) => devnet.run(...line.split(" "), "--key", `members/${member}.key`);
  const held = Array.from({ length: 625 }, (_, i) => `T-${i},FOP,1,1,2,1,XS0000000017,1,true\n`);
  writeFileSync(`${devnet.directory}/held.csv`, `ref,kind,from_member,from_account,to_member,to_account,isin,quantity,hold\n${held.join("")}`);
  as(1, "submit held.csv");
  const closes = new Date(Date.now() + 10_000).toISOString();
  as(1, `transfer --key members/4.key --ref R --from 1/1 --to 4/1 --isin XS0000000017 --quantity 10 --currency USD --amount 99.00 --closing-amount 99.55 --closing-due ${closes} --no-wait`);
  as(1, "status R --wait");
  as(1, "void --ref V"); // By then the console's node has the block before.
  await visitOnceListening(t, page, `${address}/#/desk`);
  await page.fill("#token", as(1, `token --node ${devnet.nodes()[Number(watched)]}`).trim());
  await page.press("#token", "Enter");

  await t.test("shows more of a long list, and keeps its place", async () => {
    await shows(page, "#page .card", "These are the first 500");
    await page.click("text=Show more");
    await page.locator(".listing tr", { hasText: /^T-/ }).nth(624).waitFor();
    assert.equal(await page.locator("text=Show more").count(), 0);
    assert.ok((await page.evaluate(() => scrollY)) > 10_000);
  });

  await t.test("gives a closing leg its own direction", async () => {
    await page.fill("#ref", "R");
    await page.press("#ref", "Enter");
    await shows(page, "#page .banner", "the repo’s closing leg");
    assert.match(await page.innerText("#page .facts"), /From\s+.+ \(4\), account 1\s+To\s+.+ \(1\), account 1[^]*99.55 USD/);
  });

  await t.test("shows a lock's price and agent, in the list and in its receipt", async () => {
    const terms = `--from 3/1 --to 4/1 --isin XS0000000017 --quantity 800 --currency EUR --agent 1 --deliver-hash ${"1a".repeat(32)} --return-hash ${"2b".repeat(32)} --no-wait`;
    as(3, `deliver --ref LS-1 --common-ref DEAL-1 --amount 198750.00 ${terms}`);
    as(4, `receive --ref LB-1 --common-ref DEAL-1 --amount 198750.00 ${terms}`);
    as(3, `deliver --ref LS-2 --common-ref DEAL-2 --amount 59000.00 ${terms}`);
    as(4, `receive --ref LB-2 --common-ref DEAL-2 --amount 5900.00 ${terms}`);
    as(3, "void --ref V");
    await page.click("header >> text=Desk");
    await page.click("button:text-is('Close')");
    await page.fill("#token", as(3, `token --node ${devnet.nodes()[Number(watched)]}`).trim());
    await page.press("#token", "Enter");
    await shows(page, ".listing tr", /^LS-1.*198,750.00 EUR outside the ledger.*Locked: awaiting its agent, .+ \(1\)/);
    await shows(page, ".listing tr", /^LS-2.*nearly matches LB-2, which has another outside payment$/);
    await page.click("text=LS-1");
    await shows(page, "#page .banner", "Verified step: locked");
    assert.match(await page.innerText("#page .facts"), /account for locks[^]*Price, paid outside\s+198,750.00 EUR\s+Paid through\s+.+ \(1\)\s+Common ref\s+DEAL-1/);
  });

  await t.test("warns of a validator that has frozen beside its ledger node", async () => {
    const ledgerNode = execFileSync("pgrep", ["-f", `ledger-node .*${devnet.directory}/validators/${watched}$`], { encoding: "utf8" }).trim();
    const validator = Number(execFileSync("ps", ["-o", "ppid=", "-p", ledgerNode], { encoding: "utf8" }));
    await page.click("header >> text=Network");
    process.kill(validator, "SIGSTOP");
    try {
      await shows(page, "[data-condition=silent] #verdict", "Its validator is silent");
      if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/silent.png` });
    } finally {
      process.kill(validator, "SIGCONT");
    }
    await shows(page, "#verdict", "Healthy");
  });
  assert.deepEqual(errors, []);
});
