import assert from "node:assert/strict";
import { ed25519 } from "@noble/curves/ed25519.js";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { Client, type Ending, Invalid, type OpenTrade, Rejected, type Step, type Terms, Undecided, Verifier, askAgent, openKeyFile, relayNodes, sign, signerFromFile, signerFromSeed, verifyAuthorisation, verifyStatement } from "../src/index.js";
import { loadVerifier, observerNumber, pinnedPost } from "../src/pinned.js";
import { Devnet, program, trade } from "./devnet.js";
import { genesis as otherGenesis, inRepository } from "./files.js";

test("on a real network", { timeout: 180_000 }, async (t) => {
  const devnet = await Devnet.start(t, "--validators", "12", "--parameter", "minimum_relays=8", "--block-interval", "500ms", "--round-trips", "0s", "--observers", "1", "--day", "3s", "--parameter", "checkpoint_interval=8");
  const client = devnet.client();
  const first = await client.submit(await devnet.sign(trade("T-1", 500n), 1, 2));

  await t.test("a trade settles, and Go verifies the receipt's file", () => {
    assert.equal(first.outcome, "settled");
    devnet.verify(first.file);
  });

  await t.test("a retry gets the first receipt, and a refusal its own", async () => {
    const terms = [trade("T-1", 500n), trade("T-2", 2_000_000n)];
    const [retry, ...refused] = await Promise.all(terms.map(async (each) => client.submit(await devnet.sign(each, 1, 2))));
    assert.deepEqual(retry.instruction, first.instruction);
    assert.deepEqual(refused.map((receipt) => receipt.outcome), ["short of securities"]);
  });

  await t.test("a T+1 trade is held, released, and settles on its date", async () => {
    const { calendar } = devnet.genesis();
    const tradeDate = calendar.dateAt(BigInt(Date.now()));
    const schedule = { tradeDate, due: calendar.start(calendar.addBusinessDays(tradeDate, 1)), wait: true, hold: true };
    const dated = await devnet.sign({ ...trade("D-1", 5n), schedule }, 1, 2);
    let ending!: Promise<Ending>;
    const step = await new Promise<Step>((resolve) => (ending = client.submit(dated, t.signal, resolve)));
    assert.deepEqual([step.step, step.progress?.heldBy, step.file.status, step.file.outcome], ["on hold", "from", "open", undefined]);
    devnet.verify(step.file);
    const relays = devnet.genesis().relays.map((validator) => ({ node: devnet.nodes()[validator], validator }));
    const buyer = signerFromFile(devnet.read("members/2.key"));
    let open: OpenTrade[] = [];
    while (open.length === 0) open = await client.openTrades(relays, buyer).catch((error) => (assert.ok(error instanceof Undecided && !t.signal.aborted), [])); // Some may be a block behind.
    assert.deepEqual(open.map((each) => [each.instruction.terms.ref, each.step, each.heldBy]), [["D-1", "on hold", "from"]]);
    assert.equal((await client.submit(await devnet.sign({ kind: "RELEASE", ref: "D-2", by: 1n, target: "D-1" }, 1))).outcome, "settled");
    const { outcome, block, progress } = await ending;
    assert.deepEqual([outcome, block.timeMs >= schedule.due, progress?.moved.quantity], ["settled", true, 5n]);
  });

  await t.test("an agent pays for locked bonds, and Go verifies the receipt's file", async () => {
    writeFileSync(`${devnet.directory}/accounts.csv`, "member,account,key\n1,3/1,\n2,4/1,members/4.key\n");
    const flags = "agent agent --key members/3.key --accounts accounts.csv --cash-genesis genesis.json --listen 127.0.0.1:0";
    const agent = spawn(program, flags.split(" "), { cwd: devnet.directory });
    try {
      let log = "";
      const url = await new Promise<string>((resolve) => agent.stderr.on("data", (chunk) => /http:\S+\s/.exec((log += chunk))?.forEach((found) => resolve(found.trim()))));
      const deal = { from: { member: 1n, account: "1" }, to: { member: 2n, account: "1" }, securities: { isin: "XS0000000017", quantity: 1n } };
      const lock = await askAgent(url, { ...deal, commonRef: "L" }, { agent: 3n, currency: "USD", amount: 7n });
      const sides = (["DELIVER_FREE", "RECEIVE_FREE"] as const).map((kind, i) => devnet.sign({ kind, ref: "L-1", ...deal, lock, schedule: { commonRef: "L" } }, 1 + i));
      for (const { outcome, file } of await Promise.all(sides.map(async (side) => client.submit(await side)))) {
        assert.deepEqual([outcome, file.outside_amount], ["settled", "7"]);
        devnet.verify(file);
      }
      const late = await client.submit(await devnet.sign({ kind: "UNLOCK", ref: "L-2", by: 1n, target: "L-1", secret: lock.returnHash }, 1));
      assert.equal(late.outcome, "not open");
      devnet.verify(late.file);
    } finally {
      agent.kill();
    }
  });

  await t.test("nothing is taken over without a mandate", async () => {
    const route = { kind: "TAKE_OVER", by: 1n, from: { member: 2n, account: "1" }, to: { member: 1n, account: "1" } } as const;
    for (const leg of [{ ref: "TO-1", securities: { isin: "XS0000000017", quantity: 1n } }, { ref: "TO-2", cash: { currency: "USD", amount: 1n } }]) {
      const { outcome, file } = await client.submit(await devnet.sign({ ...route, ...leg }, 1));
      assert.equal(outcome, "not permitted");
      devnet.verify(file);
    }
  });

  await t.test("an account is opened and paid, and pays a coupon", async () => {
    const from = { member: 1n, account: "Paying agent/USD" };
    const cash = (amount: bigint) => ({ currency: "USD", amount });
    const endingOf = async (terms: Terms, member: number) => client.submit(await devnet.sign(terms, member));
    const payment = { kind: "PAY", from: { member: 2n, account: "1" }, to: from, cash: cash(5000n) } as const;
    assert.equal((await endingOf({ ...payment, ref: "P-1" }, 2)).outcome, "unknown account");
    assert.equal((await endingOf({ kind: "OPEN", ref: "A-1", to: from, unsolicited: false }, 1)).outcome, "settled");
    assert.equal((await endingOf({ ...payment, ref: "P-2" }, 2)).outcome, "settled");
    const securities = { isin: "XS0000000017", quantity: 1000n };
    const { outcome, progress } = await endingOf({ kind: "COUPON", ref: "C-1", from, securities, cash: cash(1n), record: 0n }, 1);
    assert.deepEqual([outcome, progress!.total.quantity, progress!.total.amount + progress!.moved.amount], ["settled", 4_000_000n, 4000n]);
  });

  await t.test("a listing's closing blocks verify too", async () => {
    const [relay] = relayNodes(devnet.genesis(), devnet.read("addresses.csv"));
    const answer = await pinnedPost(devnet.genesis())(`${relay}/tidewater.v1.DeskService/ListBlocks`, '{"fromHeight":"1","limit":2}', t.signal);
    const verifier = new Verifier(devnet.genesis());
    const [transfers, closing] = JSON.parse(answer).blocks.map(({ finality }: { finality: string }) => verifier.verifyBlock(Buffer.from(finality, "base64")));
    assert.deepEqual([transfers.height, closing.height, closing.quorums[0].kind], [1n, 2n, "execute"]);
  });

  await t.test("a member's observer serves it, once its key is pinned", async () => {
    const [, key, address] = /observer +(\w+)@(\S+)/.exec(devnet.greeting)!;
    const node = `https://${address}`;
    await assert.rejects(pinnedPost(devnet.genesis())(node, "{}", t.signal), /nor one of your observers/);
    const atRelay = `${devnet.nodes()[0]}/tidewater.v1.DeskService/GetNetwork`;
    await assert.rejects(pinnedPost(devnet.genesis(), [key])(atRelay, "{}", t.signal), /no observer of yours/);
    await pinnedPost(devnet.genesis(), [key], { alsoRelays: true })(atRelay, "{}", t.signal);
    const own = new Client({ genesis: devnet.genesis(), nodes: [node], post: pinnedPost(devnet.genesis(), [key]) });
    assert.equal((await own.submit(await devnet.sign(trade("O-1", 1n), 1, 2))).outcome, "settled");
    const ask = () => own.authorisation({ node, validator: observerNumber(key) }, signerFromFile(devnet.read("members/1.key")), { sender: 1n, ref: "O-1" });
    // It answers private calls only once it has seen a block that is newer than its start.
    for (let turn = 0; !(await ask().catch(() => undefined)); turn++) {
      assert.ok(turn < 10 || (await ask()));
      await own.submit(await devnet.sign(trade(`O-wait-${turn}`, 1n), 1, 2));
    }
    const beside = new Client({ genesis: devnet.genesis(), nodes: [...devnet.nodes(), node], post: pinnedPost(devnet.genesis(), [key]) });
    await assert.rejects(beside.feed({ ...devnet.signer(1), keyVersion: 7n }, { signal: AbortSignal.timeout(60_000) }).next(), /no node in reach gives the history/);
  });

  await t.test("the README's example gets the same answer twice", () => {
    const example = /```ts\n([^`]+)```/.exec(readFileSync(inRepository("sdk/typescript/README.md"), "utf8"))![1].replaceAll("devnet/", `${devnet.directory}/`).replace("T-1.json", `${devnet.directory}/E-1.json`).replace("T-1", "E-1");
    const run = () => execFileSync(process.execPath, ["--input-type=module"], { input: example, cwd: inRepository("sdk/typescript"), encoding: "utf8" });
    assert.equal(/^settled at height \d+n\n$/.exec(run())![0], run());
  });

  await t.test("a key file that Go has encrypted opens only with its passphrase", async () => {
    writeFileSync(`${devnet.directory}/passphrase`, "correct horse battery\n");
    const key = devnet.run("keygen", "member", "--member", "5", "--out", "5.key", "--passphrase-file", "passphrase").trim();
    const signer = await openKeyFile(devnet.read("5.key"), "correct horse battery");
    assert.ok(signer.member === 5n && ed25519.verify(await signer.sign(Buffer.of(1)), Buffer.of(1), Buffer.from(key, "hex")));
    await assert.rejects(openKeyFile(devnet.read("5.key"), "wrong"), /the passphrase is wrong/);
    await assert.rejects(openKeyFile(devnet.read("5.key")), /is encrypted/);
  });

  await t.test("nodes take the fullest envelopes of a costly kind", async () => {
    const [signer, until] = [devnet.signer(4), BigInt(Date.now() + 5_000)];
    const endings = await Promise.all(Array.from({ length: 500 }, (_, i) => client.transfer({ kind: "RESERVE", ref: `R-${i}`, by: 4n, target: `draft ${i}`, until }, signer)));
    assert.equal(new Set(endings.map(({ instruction }) => instruction.terms.ref)).size, 500);
  });

  await t.test("a wrong signature is rejected", async () => {
    const signed = await devnet.sign(trade("T-3", 1n), 1, 2);
    await assert.rejects(client.submit({ ...signed, terms: trade("T-3", 2n) }), Rejected);
  });

  await t.test("one small relay's word is not enough, and all relays' word is, however they are listed", async () => {
    const genesis = devnet.genesis();
    const forged = { ...(await devnet.sign(trade("T-4", 1n), 1, 2)), terms: trade("T-4", 2n) };
    const smallest = genesis.relays.reduce((a, b) => (genesis.validators[b].stake < genesis.validators[a].stake ? b : a));
    const ask = (nodes: string[] | { addresses: string }) => new Client({ genesis, nodes, post: pinnedPost(genesis) }).submit(forged, t.signal);
    await Promise.all([assert.rejects(ask([devnet.nodes()[smallest]]), Undecided), assert.rejects(ask({ addresses: devnet.read("addresses.csv") }), Rejected)]);
  });

  await t.test("the relays are exactly the nodes that take submissions", async () => {
    const post = pinnedPost(devnet.genesis());
    const takes = (node: string) => post(`${node}/tidewater.v1.DeskService/Submit`, '{"instructions":["AA=="]}', t.signal, { "Tidewater-Sent-At": "1" }).then(() => true, () => false);
    const relays = relayNodes(devnet.genesis(), devnet.read("addresses.csv"));
    assert.deepEqual(await Promise.all(devnet.nodes().map(takes)), devnet.nodes().map((node) => relays.includes(node)));
  });

  await t.test("a node of another network is told nothing", async () => {
    await assert.rejects(pinnedPost(otherGenesis)(devnet.nodes()[0], "{}", t.signal), /not a validator of this network/);
  });

  await t.test("a party learns who signed, even with a key that was replaced since, and Go agrees", async () => {
    const [buyer, outsider] = [2, 4].map((member) => signerFromFile(devnet.read(`members/${member}.key`)));
    const seeds = [1, 2].map((fill) => new Uint8Array(32).fill(fill));
    const [original, second] = [signerFromFile(devnet.read("members/3.key")), signerFromSeed(3n, 1n, seeds[0])];
    const [chainId, expiry] = [devnet.genesis().chainId, BigInt(Date.now() + 600_000)];
    const replacement = (version: number) => ({ kind: "REPLACE_KEY", ref: `key-${version}`, by: 3n, key: ed25519.getPublicKey(seeds[version - 1]) } as const);
    await client.submit(await sign(chainId, { terms: replacement(1), expiry }, original));
    const terms = { ...trade("T-5", 1n), from: { member: 3n, account: "1" } };
    await client.submit(await sign(chainId, { terms, expiry }, second, buyer));
    await client.submit(await sign(chainId, { terms: replacement(2), expiry }, second));

    const archive = { node: devnet.nodes()[0], validator: 0 };
    const proof = await client.authorisation(archive, buyer, { sender: 3n, ref: "T-5" });
    assert.deepEqual([proof.file.signer_1, proof.file.signer_1_key_version, proof.keys[0]], ["3", "1", replacement(1).key]);
    devnet.verify(proof.file);
    assert.deepEqual(verifyAuthorisation(client.verifier, JSON.stringify(proof.file)).signed, proof.signed);

    const signature = Buffer.from(proof.signed.signatures[0].signature).toString("hex");
    const forged = proof.file.proof.replace(signature, Buffer.from(await original.sign(new Uint8Array())).toString("hex"));
    for (const change of [{ proof: forged }, { signer_1: "1" }]) {
      assert.throws(() => verifyAuthorisation(client.verifier, JSON.stringify({ ...proof.file, ...change })), Invalid);
    }
    await assert.rejects(client.authorisation(archive, outsider, { sender: 3n, ref: "T-5" }), /404/);
  });

  await t.test("a statement is proven, Go agrees, and no position can be changed or left out", async () => {
    const buyer = signerFromFile(devnet.read("members/2.key"));
    const { positions, file } = await client.statement({ node: devnet.nodes()[0], validator: 0 }, buyer, first.block.height);
    assert.ok(positions.some(({ asset, quantity }) => asset === "XS0000000017" && quantity >= 1_000_500n));
    devnet.verify(file);
    assert.deepEqual(verifyStatement(client.verifier, JSON.stringify(file)).positions, positions);
    const [head, ...others] = file.positions as Record<string, string>[];
    for (const change of [{ member: "1" }, { positions: others }, { positions: [{ ...head, quantity: "1" }, ...others] }, { positions: [{ ...head, note: "pledged" }, ...others] }]) {
      assert.throws(() => verifyStatement(client.verifier, JSON.stringify({ ...file, ...change })), Invalid);
    }
  });

  await t.test("a relay that has replaced its keys is known again, and Go verifies old and new receipts with the file that is saved", async () => {
    const [genesis, handovers] = [`${devnet.directory}/genesis.json`, `${devnet.directory}/ours.json`];
    execFileSync(program, ["rotate-keys", "--home", `${devnet.directory}/validators/1`, "--genesis", genesis], { stdio: "pipe" });
    const verifier = loadVerifier(genesis, handovers);
    const receipt = await new Client({ verifier, nodes: [devnet.nodes()[1]], post: pinnedPost(verifier) }).submit(await devnet.sign(trade("T-6", 1n), 1, 2));
    const input = [first, receipt].map(({ file }) => JSON.stringify(file)).join("\n");
    const { status, stdout } = spawnSync(program, ["verify", "--quiet", "--genesis", genesis, "--handovers", handovers, "-"], { input, encoding: "utf8" });
    assert.match(`${status} ${stdout}`, /^4 [^]*has retired[^]*\n2 verified\n$/);
  });

  await t.test("a trade settles while the first two nodes are frozen and dead", async () => {
    devnet.obey("pause 0");
    const [frozen, ...others] = devnet.nodes();
    const receipt = await devnet.client([frozen, "https://127.0.0.1:1", ...others]).submit(await devnet.sign(trade("T-4", 1n), 1, 2));
    assert.equal(receipt.outcome, "settled");
  });
});
