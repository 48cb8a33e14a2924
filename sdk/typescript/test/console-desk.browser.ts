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

  await t.test("lists a user's rights in its receipt", async () => {
    const key = devnet.run("keygen", "user", "--plain", "--member", "3", "--out", "anna.key").trim();
    as(3, `user add --ref U-1 --name anna --public-key ${key} --role instruct --accounts CLIENT-* --prefix A- --limit USD=497.50 --daily-limit USD=1000.00 --limit bonds=7`);
    as(3, "void --ref V-2");
    await page.fill("#ref", "U-1");
    await page.press("#ref", "Enter");
    await shows(page, "#page .banner", "the user has these rights");
    const facts = await page.innerText("#page .facts");
    assert.match(facts, /Role\s+instruct\s+Accounts\s+CLIENT-\*\s+Refs begin with\s+A-/);
    assert.match(facts, /USD: 497.50 at once, 1,000.00 a day/);
    assert.match(facts, /bonds: 7 at once, 7 a day/);
  });

  // A devnet has no supervisor, so the freeze is put into the node's answer.
  await t.test("says what is frozen", async () => {
    await page.route("**/ListPositions", (route) => (route.request().postDataJSON().frozen
      ? route.fulfill({ json: { height: "9", positions: [{ owner: "3", account: "1" }, { asset: "XS0000000017" }] } }) : route.continue()));
    await page.click("header >> text=Desk");
    await shows(page, "#page .card", /^Frozen.*Account1, of .+ \(3\)BondXS0000000017/);
    await page.unroute("**/ListPositions");
  });

  await t.test("finds a validator as reasons spell it, and by part of its name", async () => {
    const search = async (query: string) => (await page.fill("#search input", query), page.press("#search input", "Enter"));
    await search("validator 1");
    await shows(page, "#page .facts", /^Index1/);
    const name = await page.innerText("#page h2");
    await search(name.slice(0, -1));
    await shows(page, "#page .note", new RegExp(`Validators with such a name:.*${name}`));
  });

  await t.test("says that a change with enough stake waits for relays, and lets the keyboard pass the blocks", async () => {
    await page.route("**/overview.json*", async (route) => {
      const proposal = { epoch: 1, version: 5, stake_ready: 93, stake_needed: 67, stake_total: 100 };
      await route.fulfill({ json: { ...(await (await route.fetch()).json()), proposal } });
    });
    await page.click("header >> text=Network");
    await shows(page, "#proposal", "it also waits for the new table’s relays");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.locator("#block-rows a").first().waitFor();
    assert.equal(await page.locator("#block-rows a:not([tabindex='-1'])").count(), 0);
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
