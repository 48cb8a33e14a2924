// Makes the reads of TestEveryReadIsFreshOrFails, in cmd/tidewater. Each line of input names a call, a node, the least count that it must show, and a time limit.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { type Archive, Client, parseGenesis, signerFromFile } from "../src/index.js";
import { observerNumber, pinnedPost } from "../src/pinned.js";

const trueNow = Date.now;
Date.now = () => trueNow() - 120_000; // The nodes' clocks are right.

const [directory, observerKey, ...urls] = process.argv.slice(2);
const read = (path: string) => readFileSync(`${directory}/${path}`, "utf8");
const [genesis, signer] = [parseGenesis(read("genesis.json")), signerFromFile(read("members/1.key"))];
const seller = signerFromFile(read("members/3.key"));
const keys = [...JSON.parse(read("genesis.json")).validators.slice(2).map((each: any) => each.network_key), observerKey];
const nodes: Archive[] = urls.map((node, i) => ({ node, validator: i < 2 ? 2 + i : observerNumber(observerKey) }));
const clients = nodes.map((node, i) => new Client({ genesis, nodes: [node], own: [keys[i]], post: pinnedPost(genesis, i < 2 ? [] : [observerKey]) }));

const calls: Record<string, (client: Client, at: Archive, least: number, signal: AbortSignal) => Promise<number>> = {
  async feed(client, _, least, signal) {
    let complete = 0n;
    for await (const page of client.feed(signer, { from: { height: BigInt(least) }, signal })) complete = page.complete.height;
    return Number(complete);
  },
  void: async (client, _, least, signal) => ((await client.void(seller, `E-${String(least).padStart(6, "0")}`, signal)).status === "final" ? least : 0),
  openTrades: async (client, at, _, signal) => (await client.openTrades(at, signer, undefined, signal)).length,
  assets: async (client, at, _, signal) => (await client.assets(at.node, undefined, signal)).length - 2,
  members: async (client, at, _, signal) => (await client.members(at.node, signal)).length - 4,
  calendar: async (client, at, _, signal) => ((await client.calendar(at.node, signal)) as any).rules.holidays.length,
};

for await (const line of createInterface(process.stdin)) {
  const [name, target, least, timeoutMs] = line.split(" ");
  calls[name](clients[Number(target)], nodes[Number(target)], Number(least), AbortSignal.timeout(Number(timeoutMs)))
    .then((count) => ({ name, count }), (error) => ({ name, failure: String(error) }))
    .then((answer) => console.log(JSON.stringify(answer)));
}
