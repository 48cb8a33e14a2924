// Every front end must show both sides of every kind of open trade what then settles.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { OpenTrade } from "../src/index.js";
import { openBrowser, shows, visitOnceListening } from "./browser.js";
import { Devnet, program } from "./devnet.js";

const [bond, otherBond] = ["XS0000000017", "US0378331005"];

/** A Leg moves bonds, or else cash, from one member to another. Cash for bonds goes back. */
interface Leg { ref: string; from: number; to: number; bonds?: number; cents?: number; why: Why; awaited?: number }
type Why = "on hold" | "awaiting cash" | "awaiting securities" | "awaiting a linked trade";
type Row = Record<string, string>;

const dollars = (cents: number): string => (cents / 100).toFixed(2);
const isClaim = ({ ref }: Leg): boolean => ref.startsWith("~claim-");

function rowsOf(csv: string): Row[] {
  const [columns, ...lines] = csv.trim().split(/\r?\n/).map((line) => line.split(","));
  return lines.map((values) => Object.fromEntries(columns.map((column, i) => [column, values[i]])));
}

function inTrades({ ref, from, to, bonds, cents, why, awaited }: Leg, me: number): RegExp {
  const who = awaited === me ? "you" : `member ${awaited}`;
  const reason = { "on hold": `${who} to release`, "awaiting cash": `cash from ${who}`, "awaiting securities": `${bonds} securities from ${who}`, "awaiting a linked trade": "the payout" }[why];
  return new RegExp(`^${reason}.* ${ref} +${from}/\\S+ +${to}/\\S+ ${bonds ? `+${bond} +${bonds} ` : ".*"}${cents ? ` *USD +${dollars(cents)} ` : " *(2\\d{3}-|never)"}`, "m");
}

function inConsole({ ref, from, to, bonds, cents, why, awaited }: Leg, me: number): RegExp {
  const [who, account] = [awaited === me ? "you" : `\\S+ \\(${awaited}\\)`, (member: number): string => (member === me ? "your account" : `\\S+ \\(${member}\\), account`)];
  const reason = { "on hold": `On hold; held by ${who}`, "awaiting cash": `Awaiting cash from ${who}`, "awaiting securities": `Awaiting securities from ${who}`, "awaiting a linked trade": "Awaiting a linked trade" }[why];
  return new RegExp(`^${ref}.*from ${account(from)} \\S+to ${account(to)} .*${bonds ? `${bonds} ${bond}` : ""}${cents ? `${dollars(cents)} USD` : "[a-z]"}.*${reason}$`);
}

function checkStatement(rows: Row[], leg: Leg, me: number): void {
  const shown = rows.filter(({ entry, ref }) => entry === "waiting" && ref === leg.ref).map((row) => [row.direction, row.quantity, row.amount, row.reason, row.at_fault]);
  const atFault = leg.awaited === undefined ? "" : leg.awaited === me ? "us" : "counterparty";
  assert.deepEqual(shown, [[leg.from === me ? "deliver" : "receive", String(leg.bonds ?? dollars(leg.cents!)), leg.cents ? dollars(leg.cents) : "", leg.why, atFault]]);
}

function checkClient(trades: OpenTrade[], leg: Leg): void {
  const { instruction, closing, sellersAmount, step, heldBy } = trades.find(({ instruction }) => instruction.terms.ref === leg.ref)!;
  const { kind, by, from, to, securities, cash, schedule } = instruction.terms as Record<string, any>;
  const [first, second] = kind === "END_PLEDGE" ? [by, from.member] : [from.member, to.member];
  const shown = [...(closing ? [to, from] : [from, to]).map(({ member }) => member), isClaim(leg) ? undefined : securities?.quantity, closing ? schedule.closingAmount : (sellersAmount ?? cash?.amount)];
  assert.deepEqual([...shown.map((figure) => Number(figure ?? 0)), step], [leg.from, leg.to, leg.bonds ?? 0, leg.cents ?? 0, leg.why]);
  assert.equal(Number({ from: first, to: second, both: NaN, neither: 0 }[heldBy]), leg.why === "on hold" ? leg.awaited : 0);
}

/** checkGateway reads the last status. A claim is shown as a trade of no bonds, whose receiver pays. */
function checkGateway(status: string, leg: Leg, me: number): void {
  const delivers = (leg.from === me) !== isClaim(leg);
  const [ours, theirs] = { "on hold": ["PREA", "PRCY"], "awaiting cash": ["MONY", "CMON"], "awaiting securities": ["LACK", "CLAC"], "awaiting a linked trade": ["CLAI", "CLAI"] }[leg.why];
  for (const part of [`<Cd>${leg.awaited === me ? ours : theirs}<`, `<SctiesMvmntTp>${delivers ? "DELI" : "RECE"}<`, `<FaceAmt>${leg.bonds ?? 0}<`,
    leg.cents ? `>${dollars(leg.cents)}</Amt><CdtDbtInd>${delivers ? "CRDT" : "DBIT"}<` : "<Pmt>FREE<"]) assert.ok(status.includes(part), `${status} lacks ${part}`);
}

function checkMovements(rows: Row[], leg: Leg, me: number): void {
  const sign = leg.to === me ? 1 : -1;
  const gain = (asset: string): number => rows.filter((row) => row.entry === "movement" && row.ref === leg.ref && row.asset === asset).reduce((sum, row) => sum + Number(row.quantity), 0);
  assert.deepEqual([gain(bond), Math.round(100 * gain("USD"))], [0 + sign * (leg.bonds ?? 0), 0 + (leg.bonds ? -sign : sign) * (leg.cents ?? 0)], `${leg.ref}, for member ${me}`);
}

/** startGateway gives a function that reads all its replies. */
function startGateway(t: TestContext, devnet: Devnet, member: number, key = `members/${member}.key`): () => string[] {
  const today = devnet.genesis().calendar.dateAt(BigInt(Date.now()));
  const child = spawn(program, ["iso20022", "gateway", `g${member}`, "--key", key, "--replay-from", today], { cwd: devnet.directory, stdio: "ignore" });
  const [closed, outbox] = [once(child, "close"), join(devnet.directory, `g${member}/outbox`)];
  t.after(() => (child.kill(), closed));
  return () => (existsSync(outbox) ? readdirSync(outbox).sort() : []).map((name) => devnet.read(`g${member}/outbox/${name}`).replace(/>\s+</g, "><"));
}

/** cashNotices gives the account, amount and direction of each camt.054 of a kind. */
function cashNotices(replies: string[], kind: string): string[] {
  const notice = new RegExp(`camt\\.054.*?<Acct><Id><Othr><Id>([^<]+)<.*?<Amt Ccy="USD">([^<]+)</Amt><CdtDbtInd>(\\w+)<.*<Prtry><Cd>${kind}<`);
  return replies.flatMap((reply) => notice.exec(reply)?.slice(1).join(" ") ?? []).sort();
}

/** cashMovements gives the same from a statement. */
function cashMovements(rows: Row[], kind: string): string[] {
  return rows.filter((row) => row.entry === "movement" && row.kind === kind && row.asset === "USD")
    .map(({ account, quantity }) => `${account} ${quantity.replace("-", "")} ${quantity.startsWith("-") ? "DBIT" : "CRDT"}`).sort();
}

interface Controls { as: (member: number, line: string) => string; until: (isDone: () => boolean) => Promise<void> }

function controlsOf(t: TestContext, devnet: Devnet): Controls {
  return {
    as: (member, line) => devnet.run(...line.replace(/ --|$/, ` --key members/${member}.key$&`).split(" ")),
    until: async (isDone) => { while (!isDone()) await setTimeout(100, undefined, { signal: t.signal }); },
  };
}

/** openDesks gives a function that opens a member's page of the console, and gives one that waits for a row there. */
async function openDesks(t: TestContext, devnet: Devnet, errors: string[]): Promise<(member: number) => Promise<(row: RegExp) => Promise<void>>> {
  const browser = await openBrowser(t, errors);
  return async (member) => {
    const page = await browser.newPage();
    await visitOnceListening(t, page, /console +(\S+)/.exec(devnet.greeting)![1]);
    await page.click("header >> text=Desk");
    await page.fill("#token", controlsOf(t, devnet).as(member, `token --node ${devnet.nodes()[0]}`).trim());
    await page.press("#token", "Enter");
    return (row) => shows(page, ".listing tr", row);
  };
}

test("one view of a trade", { timeout: 600_000 }, async (t) => {
  const devnet = await Devnet.start(t, ..."--validators 1 --block-interval 250ms --round-trips 0s --parameter checkpoint_interval=8 --tolerance USD=2,100000,25".split(" "));
  const { as, until } = controlsOf(t, devnet);
  const replies: Record<number, () => string[]> = { 1: startGateway(t, devnet, 1), 2: startGateway(t, devnet, 2), 3: startGateway(t, devnet, 3) };
  const [free, cash] = [`--from 2/1 --to 3/1 --isin ${bond} --quantity 7`, "--currency USD --amount"];
  for (const [member, account] of [[1, "POOR"], [2, "POOR"], [2, "EMPTY"]] as const) as(member, `open --ref O-${account} --account ${member}/${account}`);
  as(2, `pledge --ref P --from 2/1 --taker 3 --isin ${bond} --quantity 50`);
  as(2, `transfer --ref M --from 2/1 --to 2/POOR --isin ${bond} --quantity 7`);
  as(1, `issue --ref I --to 1/1 --isin ${otherBond} --quantity 20`);

  let repo = "";
  for (let seconds = 2; !as(2, "trades").includes("to close the repo"); seconds *= 2) { // It must open before it is due to close.
    const closes = new Date(Date.now() + 1000 * seconds).toISOString();
    repo = `CLOSING-${seconds}`;
    try {
      as(2, `transfer --key members/3.key --ref ${repo} ${free.replace("2/1", "2/POOR")} ${cash} 0.70 --closing-due ${closes} --closing-amount 0.90 --no-wait`);
    } catch (error) {
      if (seconds > 30) throw error;
    }
  }
  await until(() => as(2, "trades").includes("cash from you"));
  as(1, `coupon --ref COUPON --from 1/POOR --isin ${bond} ${cash} 0.30 --per 10 --wait-if-short --no-wait`);
  as(1, `repay --ref REPAY --from 1/POOR --isin ${otherBond} ${cash} 0.30 --per 10 --operator 1 --wait-if-short --no-wait`);

  const legs: Leg[] = [
    { ref: repo, from: 3, to: 2, bonds: 7, cents: 90, why: "awaiting cash", awaited: 2 },
    { ref: /~claim-\w+/.exec(as(2, "trades"))![0], from: 3, to: 2, cents: 21, why: "awaiting a linked trade" },
  ];
  const [dated, closing] = ["--trade-date 2026-01-05", "--closing-date 2099-01-05 --closing-amount 0.90"];
  const held: [Partial<Leg> & { ref: string }, ...[number, string][]][] = [
    [{ ref: "FREE", bonds: 7 }, [2, `transfer ${free}`]],
    [{ ref: "CASH", cents: 70 }, [2, `pay --from 2/1 --to 3/1 ${cash} 0.70`]],
    [{ ref: "BOTH", bonds: 7, cents: 70 }, [2, `transfer --key members/3.key ${free} ${cash} 0.70`]],
    [{ ref: "NEAR", bonds: 7, cents: 70 }, [3, `receive ${free} ${cash} 0.68 ${dated}`], [2, `deliver ${free} ${cash} 0.70 ${dated}`]],
    [{ ref: "SIDES", bonds: 7 }, [2, `deliver --free ${free}`], [3, `receive --free ${free}`]],
    [{ ref: "OPENING", bonds: 7, cents: 70 }, [3, `receive ${free} ${cash} 0.70 ${closing}`], [2, `deliver ${free} ${cash} 0.70 ${closing}`]],
    [{ ref: "TAKE", bonds: 7 }, [3, `take ${free}`]],
  ];
  for (const [leg, ...lines] of held) {
    lines.forEach(([member, line], i) => as(member, `${line} --ref ${leg.ref} --no-wait --hold=${i === 0}`));
    legs.push({ from: 2, to: 3, why: "on hold", awaited: lines[0][0], ...leg });
  }
  for (const [member, side] of [[2, "deliver"], [3, "receive"]] as const) as(member, `${side} --ref SHORT ${free.replace("2/1", "2/EMPTY")} ${cash} 0.70 --wait-if-short --no-wait`);
  legs.push({ ref: "SHORT", from: 2, to: 3, bonds: 7, cents: 70, why: "awaiting securities", awaited: 2 });

  const [errors, archive] = [[] as string[], { node: devnet.nodes()[0], validator: 0 }];
  const deskOf = await openDesks(t, devnet, errors);

  for (const me of [2, 3]) {
    await until(() => replies[me]().some((reply) => /<Cd>(LACK|CLAC)</.test(reply)));
    const [listed, rows, trades, onDesk] = [as(me, "trades"), rowsOf(as(me, "statement")), await devnet.client().openTrades(archive, devnet.signer(me)), await deskOf(me)];
    for (const leg of legs) {
      await t.test(`${leg.ref}, for member ${me}`, async () => {
        assert.match(listed, inTrades(leg, me));
        checkStatement(rows, leg, me);
        checkClient(trades, leg);
        await onDesk(inConsole(leg, me));
        // A gateway gives no status for a payment, or for what its member has not signed. It knows a cosigned trade as NONREF.
        if (["CASH", me === 2 ? "TAKE" : "FREE"].includes(leg.ref)) return;
        const name = (me === 3 && { BOTH: "sese.024.*>NONREF<", [repo]: "sese.034.*>NONREF<" }[leg.ref]) || `<AcctOwnrTxId>${leg.ref}<`;
        checkGateway(replies[me]().filter((reply) => new RegExp(name).test(reply)).at(-1) ?? "", leg, me);
      });
    }
  }

  await t.test("an issuer's payouts are rates", async () => {
    const [listed, rows, trades, onDesk] = [as(1, "trades"), rowsOf(as(1, "statement")), await devnet.client().openTrades(archive, devnet.signer(1)), await deskOf(1)];
    for (const ref of ["COUPON", "REPAY"]) {
      assert.match(listed, new RegExp(`^cash from you +${ref} +1/POOR .* USD +0.30 per 10 `, "m"));
      assert.deepEqual(rows.filter((row) => row.ref === ref).map((row) => [row.entry, row.direction, row.amount, row.reason, row.at_fault]), [["waiting", "deliver", "", "awaiting cash", "us"]]);
      const { instruction, step } = trades.find(({ instruction }) => instruction.terms.ref === ref)!;
      const terms = instruction.terms as Record<string, any>;
      assert.deepEqual([terms.cash.amount, terms.securities.quantity, step], [30n, 10n, "awaiting cash"]);
      await onDesk(new RegExp(`^${ref}.*0.30 USD for every 10 .*Awaiting cash from you$`));
    }
  });

  await t.test("that is what settles", async () => {
    const before = Number(/final height (\d+)/.exec(as(2, "trades"))![1]);
    as(1, `fund --ref F --to 1/POOR ${cash} 9000000`);
    await until(() => as(1, "trades").startsWith("0 open"));
    as(2, `transfer --ref N --from 2/1 --to 2/EMPTY --isin ${bond} --quantity 7`);
    for (const { ref, awaited } of legs.filter(({ why }) => why === "on hold")) as(awaited!, `release --ref R-${ref} --target ${ref}`);
    await until(() => as(2, "trades").startsWith("1 open")); // OPENING has yet to close.
    const since = (member: number): Row[] => rowsOf(as(member, "statement")).filter(({ height }) => Number(height) > before);
    for (const me of [2, 3]) {
      const rows = since(me);
      for (const leg of legs) checkMovements(rows, leg, me);
    }
    const proceeds = (member: number, kind: string): string[] => since(member).filter((row) => row.kind === kind && row.asset === "USD").map(({ quantity }) => quantity);
    assert.ok(proceeds(2, "INTEREST").includes("1.50"), "the coupon on the 50 that were pledged");
    assert.deepEqual(proceeds(1, "PRINCIPAL"), ["0.60"]);
  });

  await t.test("gateways report the payouts as statements do, to the issuer and to holders", async () => {
    const reported = new Set<string>();
    for (const me of [1, 2, 3]) {
      as(1, `fund --ref LAST-${me} --to ${me}/1 ${cash} 0.01`);
      await until(() => cashNotices(replies[me](), "FUND").includes("1 0.01 CRDT"));
      const rows = rowsOf(as(me, "statement"));
      for (const kind of ["COUPON", "INTEREST", "REPAY", "PRINCIPAL", "CLAIM"]) {
        const notices = cashNotices(replies[me](), kind);
        assert.deepEqual(notices, cashMovements(rows, kind), `${kind}, for member ${me}`);
        if (notices.length > 0) reported.add(kind);
      }
    }
    assert.equal(reported.size, 5);
  });
  assert.deepEqual(errors, []);
});

test("one view of a sweep and a withdrawal", { timeout: 600_000 }, async (t) => {
  const devnet = await Devnet.start(t, ..."--validators 1 --block-interval 250ms --round-trips 0s --parameter checkpoint_interval=8 --day 10s --dvp-cutoff 16:00".split(" "));
  const [{ as, until }, agent, owner] = [controlsOf(t, devnet), 1, 2];
  const publicKey = devnet.run(..."keygen user --plain --member 2 --out anna.key".split(" ")).trim();
  as(owner, `user add --ref U-1 --name anna --role instruct --public-key ${publicKey}`); // It has no limit, so its withdrawal needs approval.
  mkdirSync(join(devnet.directory, "g2/inbox"), { recursive: true });
  const message = readFileSync(new URL("../../../../docs/examples/withdraw.camt.050.xml", import.meta.url), "utf8");
  writeFileSync(join(devnet.directory, "g2/inbox/out.xml"), message.replace("M002", "M001"));
  const replies: Record<number, () => string[]> = { [agent]: startGateway(t, devnet, agent), [owner]: startGateway(t, devnet, owner, "anna.key") };
  const statuses = (): string[] => replies[owner]().flatMap((reply) => /camt\.025.*>OUT-1<.*?<Sts><Prtry>(\w+)</.exec(reply)?.[1] ?? []);
  as(owner, "open --ref O --account 2/SWEPT");
  as(owner, "sweep --ref SWEEP --from 2/SWEPT --currency USD --keep 0.30 --no-wait");
  as(owner, "hold --target SWEEP");
  as(agent, "fund --ref F --to 2/SWEPT --currency USD --amount 1.00");
  await until(() => statuses().length > 0);
  assert.deepEqual(statuses(), ["PENDING"]);

  const errors: string[] = [];
  const deskOf = await openDesks(t, devnet, errors);
  for (const me of [agent, owner]) {
    const [listed, rows, onDesk] = [as(me, "trades"), rowsOf(as(me, "statement")), await deskOf(me)];
    const trades = await devnet.client().openTrades({ node: devnet.nodes()[0], validator: 0 }, devnet.signer(me));
    const sweep: Leg = { ref: "SWEEP", from: owner, to: agent, cents: 30, why: "on hold", awaited: owner };
    assert.match(listed, new RegExp(`^${me === owner ? "you" : "member 2"} to release +SWEEP +2/SWEPT +1/WITHDRAWALS +USD +all but 0.30 `, "m"));
    checkClient(trades, sweep);
    await onDesk(new RegExp(`^SWEEP.*from .*SWEPTto .*WITHDRAWALS.*all but 0.30 USD.*held by ${me === owner ? "you" : "\\S+ \\(2\\)"}$`));
    // What a sweep will move is not known yet, and the agent learns of no withdrawal that awaits approval.
    assert.deepEqual(rows.filter(({ entry }) => entry === "waiting").map((row) => [row.ref, row.direction, row.amount, row.reason, row.at_fault].join()).sort(),
      me === owner ? ["OUT-1,deliver,250.00,awaiting approval,", "SWEEP,deliver,0.00,on hold,us"] : ["SWEEP,receive,0.00,on hold,counterparty"]);
    assert.deepEqual(trades.filter(({ step }) => step === "awaiting approval").map(({ instruction: { terms } }) => "cash" in terms && terms.cash?.amount), me === owner ? [25000n] : []);
    assert.equal(/^approval .* OUT-1 +2\/1 +1\/WITHDRAWALS +USD +250.00 /m.test(listed), me === owner);
    if (me === owner) await onDesk(/^OUT-1.*from your account 1to .*WITHDRAWALS.*250.00 USD.*approval/);
  }

  as(owner, "approve OUT-1");
  as(owner, "release --ref R-SWEEP --target SWEEP");
  for (const [me, kind, moved] of [[owner, "ASK_WITHDRAWAL", "1 250.00 DBIT"], [agent, "ASK_WITHDRAWAL", "WITHDRAWALS 250.00 CRDT"],
    [owner, "SWEEP", "SWEPT 0.70 DBIT"], [agent, "SWEEP", "WITHDRAWALS 0.70 CRDT"]] as const) {
    await until(() => cashNotices(replies[me](), kind).length > 0);
    assert.deepEqual([cashNotices(replies[me](), kind), cashMovements(rowsOf(as(me, "statement")), kind)], [[moved], [moved]]);
  }
  assert.deepEqual(statuses(), ["PENDING", "SETTLED"]);
  assert.deepEqual(errors, []);
});
