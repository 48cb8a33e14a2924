// Drives the console in a real browser against a real network: `make test-console`.
// With SCREENSHOTS set to a directory, it saves pictures of each step there, at the widths of a desktop and a phone.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Page } from "playwright-core";
import { type Ending, type Step, type Terms, signerFromSeed, userNumber } from "../src/index.js";
import { openBrowser, shows, visitOnceListening } from "./browser.js";
import { Devnet, trade } from "./devnet.js";
import { cases, genesisText, unpackRecording } from "./files.js";

const finalHeight = async (page: Page) => Number(await page.innerText("#final-height"));
const advances = async (page: Page) => shows(page, "tr[data-stage=final] td:first-child", new RegExp(`^${(await finalHeight(page)) + 2}$`));

async function drop(page: Page, content: string | Buffer) {
  const dataTransfer = await page.evaluateHandle((bytes) => {
    const transfer = new DataTransfer();
    transfer.items.add(new File([Uint8Array.from(bytes)], "dropped.json"));
    return transfer;
  }, [...Buffer.from(content)]);
  await page.dispatchEvent("body", "drop", { dataTransfer });
  await page.locator(".banner", { hasNotText: "Checking" }).waitFor();
  return page.innerText("#receipt-result");
}

/** fitsBothWidths fails if anything is cut off, or scrolls sideways. */
async function fitsBothWidths(page: Page, name: string) {
  for (const width of [390, 1440]) {
    await page.setViewportSize({ width, height: 1000 });
    if (process.env.SCREENSHOTS) {
      await page.waitForTimeout(1200); // The charts are drawn again at the next poll.
      await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name} ${width}.png`, fullPage: true });
    }
    const tooWide = await page.$$eval(".scroller, .card:not(:has(svg)), header", (boxes) =>
      boxes.filter((box) => box.scrollWidth > box.clientWidth).map((box) => box.textContent!.trim().slice(0, 30)));
    assert.deepEqual(tooWide, [], `at ${width} px`);
  }
}

async function search(page: Page, query: string) {
  await page.fill("#search input", query);
  await page.press("#search input", "Enter");
}

test("the console", { timeout: 600_000 }, async (t) => {
  // Seven of the ten are relays.
  const devnet = await Devnet.start(t, "--validators", "10", "--block-interval", "1s", "--parameter", "minimum_relays=4", "--parameter", "checkpoint_interval=8", "--tolerance", "USD=2,100000,25");
  const errors: string[] = [];
  const context = await openBrowser(t, errors);
  const page = await context.newPage();
  const [, address, watched] = /console +(\S+) +\(validator (\d+)\)/.exec(devnet.greeting)!;
  await visitOnceListening(t, page, address);

  const step = (name: string, run: () => Promise<unknown>) => t.test(name, async () => {
    try {
      await run();
    } finally {
      await fitsBothWidths(page, name);
    }
    assert.deepEqual(errors.splice(0), []);
  });

  await step("shows a healthy network", async () => {
    await shows(page, "#verdict", "Healthy");
    await shows(page, "#stake-share", "100.0%");
    await shows(page, "#validator-counts", /^10 present$/);
    await shows(page, "tr[data-stage=attested]", "attested");
    await shows(page, "#final-height", /\d/);
    await shows(page, "#condition dd", /^\d\d:\d\d:\d\d UTC up to date$/);
    await advances(page);
  });

  await step("goes on showing blocks while a link has the focus", async () => {
    const focused = await page.$eval("#block-rows", (rows) => (rows.querySelector("a")!.focus(), document.activeElement!.getAttribute("href")));
    await advances(page);
    assert.equal(await page.getAttribute(":focus", "href"), focused);
  });

  let settledIn: Record<string, string>;
  await step("verifies a receipt, and refuses a doctored one", async () => {
    const client = devnet.client();
    const expired = await client.submit(await devnet.signUntil(1n, trade("late", 500n), 1, 2));
    const { file } = await client.submit(await devnet.sign(trade("<img src=x>", 500n), 1, 2));
    const refusal = await client.submit(await devnet.sign(trade("too many", 2_000_000n), 1, 2));
    assert.match(await drop(page, JSON.stringify({ ...file, quantity: "5000" })), /^Not verified\s+The file's quantity/);
    assert.match(await drop(page, JSON.stringify(refusal.file)), /^Verified: short of securities\s+It did not settle/);
    assert.match(await drop(page, JSON.stringify(expired.file)), /^Verified: expired\s+It did not settle[^]*Moved\s+nothing/);
    assert.match(await drop(page, JSON.stringify(file)), /^Verified: settled[^]*“<img src=x>”[^]*Moved\s+500 of XS0000000017 for 49,750.00 USD/);
    await shows(page, "tr[data-stage=final]", new RegExp(`^${file.height}final.*10${file.block_hash.slice(0, 8)}$`));
    await shows(page, "#wait-figure", /\d s/);
    settledIn = file;
  });

  await step("finds a block by its hash, and by its height", async () => {
    await search(page, settledIn.block_hash.slice(0, 12));
    await shows(page, "#page h2", `Height ${settledIn.height}final`);
    await page.click("text=Next →");
    await shows(page, "#page .facts", "Closing block");
    await shows(page, "#page nav a:focus", "Next →");
    await search(page, "Validator7");
    await shows(page, "#page h2", "validator7");
    await search(page, "999999");
    await shows(page, "#page", /This node has no such final block/);
    await search(page, settledIn.height);
    await shows(page, "#page .facts", "1 settled, 0 refused");
    await shows(page, "#page summary", /^Sealed by (7|8|9|10) validators/);
  });

  await step("goes on to its proposer", async () => {
    await page.click("#page .facts a");
    await shows(page, "#page .facts", /Rolerelay.*present.*supports protocol version 5/);
    await shows(page, "#page .names a", new RegExp(`^${settledIn.height}$`));
  });

  await step("opens a desk's view only with its token", async () => {
    const open = (token: string) => page.fill("#token", token).then(() => page.press("#token", "Enter"));
    const tokenFor = (node: string) => devnet.run("token", "--key", "members/1.key", "--node", node).trim();
    const terms = "--from 1/1 --to 2/1 --isin XS0000000017 --currency USD --amount 497.50 --wait-if-short --no-wait".split(" ");
    const instruct = (command: string, member: number, ref: string, quantity: number) =>
      devnet.run(command, "--key", `members/${member}.key`, "--ref", ref, "--quantity", String(quantity), ...terms);
    instruct("receive", 2, "alleged", 7);
    instruct("deliver", 1, "mistyped", 70);
    instruct("deliver", 1, "short", 2_000_000);
    instruct("receive", 2, "short", 2_000_000);
    await page.click("header >> text=Desk");
    await open(tokenFor(devnet.nodes()[(Number(watched) + 1) % 7]));
    await shows(page, ".problem", /token/i);
    await open(tokenFor(devnet.nodes()[Number(watched)]));
    await shows(page, "#page h2", /\(1\)/);
    await shows(page, ".listing tr", /^allegedRECEIVE by .+ \(2\).*497.50 USD.*not yet instructed by youIt nearly matches mistyped, which has another quantity$/);
    await shows(page, ".listing tr", /^short.*Awaiting securities from you$/);
    await shows(page, ".listing tr", /^1XS0000000017999,500$/);
    await page.fill("#account", "none");
    await page.press("#account", "Enter");
    await shows(page, "#page p", "None.");
    await page.fill("#account", "1/1");
    await page.press("#account", "Enter");
    await shows(page, ".listing tr", /^1USD[\d,]+\.\d\d$/);
    await shows(page, "#page h2 + .card", /^Positions.*which is dated .* UTC: \d+ s ago when this was read/);
  });

  await step("finds a ref, and calls a cancellation no settlement", async () => {
    await page.click(".listing >> text=short");
    await shows(page, "#page .banner", "Verified step: awaiting securities");
    await search(page, "too many");
    await shows(page, "#page .banner", "Verified: short of securities");
    await search(page, "never sent");
    await shows(page, "#page p", "knows no instruction of yours");
    await search(page, `~claim-${"0".repeat(24)}`);
    await shows(page, "#page p", "it may be open or paid");
    devnet.run("deliver", ..."--key members/1.key --ref 7 --from 1/1 --to 3/1 --isin XS0000000017 --quantity 9 --free --no-wait".split(" "));
    devnet.run("cancel", ..."--key members/1.key --ref 8 --target 7".split(" "));
    for (const [ref, verdict] of [["7", /^Verified: cancelled/], ["8", /^Verified: the trade is cancelled/]] as const) {
      await page.fill("#ref", ref);
      await page.press("#ref", "Enter");
      await shows(page, "#page .banner", verdict);
    }
  });

  await step("shows a repo's present leg and a taker's hold, and a ref's newest answer", async () => {
    const as = (member: number, line: string) => devnet.run(...line.split(" "), "--key", `members/${member}.key`);
    const repo = "--ref 901 --from 1/1 --to 4/1 --isin XS0000000017 --quantity 10 --currency USD --amount 99.00 --closing-amount 99.55 --closing-date 2099-01-05 --no-wait";
    const find = () => page.fill("#ref", "901").then(() => page.press("#ref", "Enter"));
    as(1, `deliver ${repo}`);
    await search(page, "901");
    await page.click("text=find the ref 901");
    await shows(page, "#page .banner", "unmatched");
    as(4, `receive ${repo}`);
    while (!(await page.innerText("#page .banner")).includes("repo opened")) await find().then(() => page.waitForResponse("**/GetStatus", { timeout: 500 }).catch(() => t.signal.throwIfAborted()));
    as(4, "pledge --ref P-1 --from 4/1 --taker 1 --isin XS0000000017 --quantity 10");
    as(1, "take --ref P-2 --from 4/1 --to 1/1 --isin XS0000000017 --quantity 10 --hold --no-wait");
    as(1, "coupon --ref C-9 --from 1/1 --isin XS0000000017 --currency USD --amount 0.01 --per 1000 --record-date 2099-01-06 --no-wait");
    as(1, "pay --ref P-4 --from 1/1 --to 4/1 --currency USD --amount 99000000.00 --wait-if-short --no-wait");
    as(1, "void --ref P-3"); // By then the console's node has the block before.
    await page.click("header >> text=Desk");
    await shows(page, ".listing tr", /^901DELIVERfrom .+ \(4\), account 1to your account 1.*99.55 USDdue 2099-01-05never lapsesClosing leg/);
    await shows(page, ".listing tr", /^P-2.*held by you$/);
    await shows(page, "#page .card", /^Pledged to you.*\(4\).*XS000000001710/);
    await shows(page, "#page .card", /^Cash forecast.*1USD.*-8[89],[\d,.]+8[89],/);
    await shows(page, "#page .card", /^Announced payouts.*XS0000000017COUPON0.01 USD for every 1,0002099-01-062099-01-07awaiting date/);
  });

  const [client, seller, buyer] = [devnet.client(), devnet.signer(3), devnet.signer(4)];
  const [from, to, archive] = [{ member: 3n, account: "1" }, { member: 4n, account: "1" }, { node: devnet.nodes()[0], validator: 0 }];
  const verdictOn = ({ file }: { file: object }) => drop(page, JSON.stringify(file));

  await step("verifies an authorisation that is dropped on the desk's page", async () => {
    const verdict = await verdictOn(await client.authorisation(archive, devnet.signer(1), { sender: 1n, ref: settledIn.ref }));
    assert.match(verdict, /^Verified: settled[^]*Signed by\s+.+ \(1\)[^]*Signed by\s+.+ \(2\)/);
  });

  let statement: { file: object };
  await step("verifies a statement, and passes no verdict on what it can't check", async () => {
    assert.match(await drop(page, `${JSON.stringify(settledIn)}\n`.repeat(2)), /^Not verified here\s+This page can’t check/);
    statement = await client.statement(archive, seller, 1n);
    assert.match(await verdictOn(statement), /^Verified: a statement(?![^]*has retired)\s+It has all that .+ \(3\) held[^]*XS0000000017\s+1,000,000/);
  });

  await step("shows the seller's price, if the buyer's was only within the tolerance", async () => {
    const side = (kind: string, amount: bigint) => ({ ...trade("near", 10n), kind, from, to, schedule: { tradeDate: "2027-01-04" }, cash: { currency: "USD", amount } }) as Terms;
    const [, bought] = await Promise.all([client.transfer(side("DELIVER", 10_000n), seller), client.transfer(side("RECEIVE", 10_050n), buyer)]);
    assert.match(await verdictOn(bought), /^Verified: settled[^]*Moved\s+10 of XS0000000017 for 100.00 USD\s+Instructed\s+10 of XS0000000017 for 100.50 USD/);
  });

  await step("shows a part", async () => {
    const terms = { ...trade("part", 1_999_980n), from, to, schedule: { wait: true, partial: true } } as Terms;
    const stop = new AbortController();
    const part = await new Promise<Step>((onStep) => void client.transfer(terms, [seller, buyer], { signal: stop.signal, onStep: (each) => each.progress?.moved.quantity && onStep(each) }).catch(() => {}));
    stop.abort();
    assert.match(await verdictOn(part), /^Verified step: partly settled[^]*Moved\s+999,990 of XS0000000017 for 24,875.00 USD\s+Instructed\s+1,999,980 /);
  });

  await step("shows a coupon, and a holder's share", async () => {
    const coupon = { kind: "COUPON", ref: "C-1", from: { ...from, member: 1n }, securities: { isin: "XS0000000017", quantity: 10n }, cash: { currency: "USD", amount: 3n }, record: 0n } as const;
    const paid = await client.transfer(coupon, devnet.signer(1));
    for await (const { receipt } of client.outcomes(devnet.signer(2), { height: paid.block.height - 1n })) {
      assert.match(await verdictOn(receipt), /INTEREST[^]*Moved\s+3,001.50 USD\s+For holding\s+1,000,500 of/);
      break;
    }
    assert.match(await verdictOn(paid), /Paid\s+12,000.00 USD on 4,000,000 of XS0000000017\s+Rate\s+0.03 USD for every 10 of/);
  });

  await step("judges every shared case by a dropped genesis file", async () => {
    assert.match(await drop(page, cases[0].file!), /another network/);
    assert.match(await drop(page, genesisText), /Using your genesis file/);
    for (const { name, genuine, file, compact } of cases) {
      assert.match(await drop(page, file ?? Buffer.from(compact!, "base64")), genuine ? /^Verified/ : /^Not verified/, name);
    }
  });

  await step("verifies a receipt of format 1, by the files of its time", async () => {
    const recording = unpackRecording();
    const dropOld = (path: string) => drop(page, readFileSync(`${recording}/${path}`));
    assert.match(await dropOld("proofs/last.json"), /^Not verified here[^]*before its migration/);
    await dropOld("devnet/genesis.json");
    assert.match(await dropOld("proofs/last.json"), /^Not verified here[^]*drop handovers.json/);
    await dropOld("devnet/handovers.json");
    assert.match(await dropOld("proofs/last.json"), /^Verified: settled[^]*Moved\s+11 of XS2027000012/);
  });

  const [leaf, list] = [await context.newPage(), await context.newPage()];
  await step("doesn't call a relay's validator a leaf", async () => {
    await leaf.goto(`http://${/admin = "(.*)"/.exec(devnet.read("validators/0/config.toml"))![1]}`);
    await shows(leaf, "#wait-note", "port of a relay’s validator");
  });

  await step("shows a leaf's view, over TLS", async () => {
    await leaf.goto(devnet.nodes()[9]);
    await shows(leaf, "#viewpoint", "leaf");
    // A certificate has a quorum of signers, and may leave out the rest.
    await shows(leaf, "#stake-share", /^≥ (70|80|90|100)\.0%$/);
    await shows(leaf, "#validator-counts", /^(10 present|9 present1 unknown|8 present2 unknown|7 present3 unknown)$/);
  });

  await step("follows an outage of 30 percent", async () => {
    await list.goto(`${address}/#/validators`);
    await shows(list, ".listing tr", /^validator0relaypresent/);
    devnet.obey("kill 30%");
    await shows(list, ".listing tr", /^validator0relayabsent/);
    await shows(page, "#stake-share", "70.0%");
    await shows(page, "#validator-counts", /^7 present3 absent$/);
    await shows(page, "#validator-detail", /: validator0\s\(10.0%\), validator1\s\(10.0%\), validator2\s\(10.0%\)$/);
    await shows(page, "[data-condition=at_risk] #reason", "Only 70.0% of stake is present");
    await advances(page);
  });

  await step("lists the validators", async () => {
    await page.click("header >> text=Validators");
    await shows(page, ".listing tr", /^validator0relayabsent/);
    await shows(page, ".listing tr", /^\d+\.\d+\.\d+\+\S+counts as approved\d+\.0+%validator\d/);
    await shows(page, "#trouble", "Absent: validator0, validator1, validator2.");
  });

  await step("shows when one went", async () => {
    await page.click(".listing >> text=validator0");
    await page.locator(".strip .present + .absent").first().waitFor();
  });

  await step("calls nobody absent on a leaf", async () => {
    await shows(leaf, "#stake-share", "≥ 70.0%");
    await shows(leaf, "#presence-figure", /^≥ /);
    await shows(leaf, "#validator-counts", /^7 present3 unknown$/);
    await leaf.close();
  });

  await step("explains a stall", async () => {
    await page.click("header >> text=Network");
    // A closing height has no iterations to fail, and nor has one that awaits a seal. Only a stall that begins there is tried again.
    for (let tries = 1; ; tries++) {
      devnet.obey("kill 4"); // Validator 3 is the last anchor. Without it, only a collector that happens to be alive counts the stake.
      await shows(page, "#reason", /the rest run in parallel|no quorum/);
      if (await page.locator("[data-condition=emergency] #reason", { hasText: "the rest run in parallel" }).count()) break;
      const [reason, { attested }] = await Promise.all([page.innerText("#reason"), devnet.network(Number(watched), t.signal)]);
      assert.ok(/height \d*[02468] /i.test(reason) || attested?.iteration, `there was no emergency mode before this: ${reason}`);
      assert.ok(tries < 8, "no stall began with emergency mode");
      devnet.obey("restart 4");
      await shows(page, "[data-condition=at_risk] #reason", "Only 70.0% of stake is present");
      await advances(page);
    }
    await shows(page, "#verdict", "Stalled");
    await shows(page, "#reason", /The last block became final \d+ s ago/);
    await shows(page, "#reason", "no quorum");
    const stuck = await finalHeight(page);
    await shows(page, "[data-quorum=no] #stake-share", "60.0%");
    await shows(page, "#last-final", /1\d s ago/);
    assert.equal(await finalHeight(page), stuck);
    await shows(page, "#clock-lag", "stopped");
  });

  await step("sees the chain resume", async () => {
    devnet.obey("restart");
    await shows(page, "#verdict", "Healthy");
    await shows(page, "#stake-share", "100.0%");
    await advances(page);
  });

  await step("says so when its own node is gone, and comes back with it", async () => {
    devnet.obey(`kill ${watched}`);
    await shows(page, "#verdict", "Node unreachable");
    await shows(page, "#clock-lag", "not known");
    const age = async () => Number.parseInt(await page.innerText("#last-final"));
    for (const first = await age(); (await age()) < first + 2; ) await page.waitForTimeout(200);
    await shows(list, ".listing tr", /^validator0relayunknown/);
    await search(list, settledIn.height);
    await shows(list, "#page", "This node is not answering");
    await shows(list, "#trouble", "Node unreachable");
    devnet.obey("restart");
    await shows(list, "#page h2", `Height ${settledIn.height}final`);
    await shows(page, "#verdict", "Healthy");
    await advances(page);
  });

  await step("follows a change of the table, and verifies a receipt by the new one", async () => {
    await Promise.all([page.reload(), list.goto(devnet.nodes()[0])]);
    await shows(page, "#validator-counts", /^10 present$/);
    devnet.run("set-stake", "--ref", "G-1", "--key", "members/1.key", "0=0");
    await shows(list, "#verdict", "Retired");
    await shows(page, "#validator-counts", /^9 present$/);
    await shows(page, "#stake-share", "100.0%");
    const ending = await client.transfer(trade("after the change", 1n), [devnet.signer(1), devnet.signer(2)]);
    assert.ok(ending.block.electorate > 0);
    assert.match(await verdictOn(ending), /^Verified: settled(?![^]*has retired)/);
    assert.match(await verdictOn({ file: settledIn }), /^Verified: settled[^]*has retired/);
    assert.match(await verdictOn(statement), /^Verified: a statement[^]*has retired/);
  });

  await step("fails on an error in the worker", async () => {
    await Promise.all([context.waitForEvent("weberror"), page.workers()[0].evaluate(() => void Promise.reject(new Error("planted")))]);
    assert.match(errors.splice(0).join(), /planted/);
  });

  // Too many to run here, so this step alone doctors the node's answers.
  await step("draws 2,000 validators", async () => {
    const validators = Array.from({ length: 2000 }, (_, i) => ({ name: `v${i}`, stake: String(10n ** 17n / BigInt(i + 5)) }));
    const present = validators.filter((_, i) => i % 8 < 6).reduce((sum, each) => sum + BigInt(each.stake), 0n);
    const presence = { height: 1, validators: Buffer.alloc(250, 0x3f).toString("base64"), roll_call: true };
    await page.route("**/table.json", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), validators } }));
    await page.route("**/overview.json*", async (route) => route.fulfill({
      json: { ...(await (await route.fetch()).json()), presence, stake_present: String(present), stake_total: String(validators.reduce((sum, each) => sum + BigInt(each.stake), 0n)) },
    }));
    await page.reload();
    await shows(page, "#validator-counts", /^1,500 present500 absent$/);
    const strays = await page.$eval("#validator-map", (map) => [...map.querySelectorAll("rect")].map((tile) => tile.getBBox())
      .filter(({ x, y, width, height }) => !(width * height > 0 && x + width <= map.clientWidth + 1 && y + height <= map.clientHeight + 1)).length);
    assert.equal(strays, 0);
    await page.unrouteAll({ behavior: "wait" });
  });
});

test("the console on a network with a business day", { timeout: 300_000 }, async (t) => {
  const devnet = await Devnet.start(t, ..."--validators 1 --block-interval 250ms --round-trips 0s --zone Europe/Brussels --dvp-cutoff 23:59".split(" "));
  const as = (key: string, line: string) => devnet.run(...line.split(" "), "--key", `${key}.key`);
  const errors: string[] = [];
  const page = await (await openBrowser(t, errors)).newPage();
  await visitOnceListening(t, page, /console +(\S+)/.exec(devnet.greeting)![1]);
  const seed = new Uint8Array(32).fill(7);
  const [client, key] = [devnet.client(), ed25519.getPublicKey(seed)];
  await client.transfer({ kind: "ADD_USER", ref: "U-1", by: 2n, key, rights: { name: "anna", role: "instruct", until: 0n, prefix: "", accounts: [], unlimited: false, limits: [] } }, devnet.signer(2));
  const sweep: Terms = { kind: "SWEEP", ref: "W-1", from: { member: 2n, account: "1" }, to: { member: 1n, account: "WITHDRAWALS" }, cash: { currency: "USD", amount: 100n } };
  let ending!: Promise<Ending>;
  await new Promise((onStep, reject) => (ending = client.transfer({ terms: sweep, expiry: 2n ** 62n }, signerFromSeed(2n, userNumber(key), seed), { signal: t.signal, onStep })).catch(reject));

  await t.test("lists trades with the latest times that there can be", async () => {
    as("members/4", "deliver --ref X-1 --from 4/1 --to 2/1 --isin XS0000000017 --quantity 1 --free --due 9999-12-31T23:59:59Z --no-wait");
    await page.click("header >> text=Desk");
    await page.fill("#token", as("members/2", `token --node ${devnet.nodes()[0]}`).trim());
    await page.press("#token", "Enter");
    await shows(page, ".listing tr", /^X-1.*due 9999-12-31 23:59:59 UTC/);
    await shows(page, ".listing tr", /^W-1.*never lapsesawaiting approval/);
  });

  await t.test("does not say that a cancelled sweep moved nothing, and names its user and its approver", async () => {
    as("members/2", "approve W-1");
    as("members/2", "cancel --target W-1");
    assert.match(await drop(page, JSON.stringify((await ending).file)), /^Verified: cancelled\s+The sweep moves nothing from now on. It may have moved cash/);
    const { file } = await client.authorisation({ node: devnet.nodes()[0], validator: 0 }, devnet.signer(2), { sender: 2n, ref: "W-1" });
    assert.match(await drop(page, JSON.stringify(file)), /Signed by\s+.+ \(2\), by its user “anna”\s+Approved by\s+.+ \(2\), with version 0/);
  });
  assert.deepEqual(errors, []);
});

test("the console in emergency mode", { timeout: 180_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "4", "--force-emergency");
  const errors: string[] = [];
  const page = await (await openBrowser(t, errors)).newPage();
  await visitOnceListening(t, page, /console +(\S+)/.exec(devnet.greeting)![1]);
  await shows(page, "#reason", / ([1-9]\d*) of the last \1 blocks of transfers needed emergency mode/);
  await shows(page, "tr[data-stage=final]", "emergency");
  await shows(page, "tr[data-stage=final]", "closing block");
  assert.deepEqual(errors, []);
});
