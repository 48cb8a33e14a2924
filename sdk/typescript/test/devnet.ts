import { type ChildProcessWithoutNullStreams, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, type Terms, parseGenesis, relayNodes, sign, signerFromFile } from "../src/index.js";
import { pinnedPost } from "../src/pinned.js";
import { inRepository, temporaryDirectory } from "./files.js";

/** `make build` makes it. */
export const program = inRepository("bin/tidewater");

/** Devnet is a real network of validators, which lives as long as one test. */
export class Devnet {
  private constructor(readonly directory: string, readonly greeting: string, private readonly child: ChildProcessWithoutNullStreams) {}

  static start = (t: TestContext, ...flags: string[]) => Devnet.resume(t, temporaryDirectory(), ...flags);

  static async resume(t: TestContext, directory: string, ...flags: string[]): Promise<Devnet> {
    const child = spawn(program, ["devnet", "--data", directory, ...flags]);
    const closed = once(child, "close");
    t.after(async () => {
      if (child.exitCode === null) child.stdin.end("quit\n");
      await closed;
    });
    let output = "";
    await new Promise<void>((resolve, reject) => {
      closed.then(() => reject(new Error(`the devnet ended:\n${output}`)), reject);
      child.stderr.on("data", (chunk) => (output += chunk));
      child.stdout.on("data", (chunk) => (output += chunk).includes("Commands:") && resolve());
    });
    return new Devnet(directory, output, child);
  }

  async quit(): Promise<void> {
    this.child.stdin.end("quit\n");
    await once(this.child, "close");
  }

  obey(command: string): void {
    this.child.stdin.write(`${command}\n`);
  }

  run = (...command: string[]): string => execFileSync(program, command, { cwd: this.directory, encoding: "utf8" });
  read = (path: string): string => readFileSync(join(this.directory, path), "utf8");
  signer = (member: number) => signerFromFile(this.read(`members/${member}.key`));
  /** verify throws unless Go accepts a proof's file. */
  verify = (file: object) => execFileSync(program, ["verify", "-"], { cwd: this.directory, input: JSON.stringify(file) });
  genesis = () => parseGenesis(this.read("genesis.json"));
  nodes = (): string[] => this.read("addresses.csv").match(/https:[^,\s]+/g)!;
  client = (nodes = relayNodes(this.genesis(), this.read("addresses.csv"))): Client => new Client({ genesis: this.genesis(), nodes, post: pinnedPost(this.genesis()) });

  sign = (terms: Terms, ...members: number[]) => this.signUntil(BigInt(Date.now() + 600_000), terms, ...members);

  signUntil(expiry: bigint, terms: Terms, ...members: number[]) {
    return sign(this.genesis().chainId, { terms, expiry }, ...members.map(this.signer));
  }

  /** network is a node's own answer to GetNetwork, and empty while the node is starting. */
  async network(validator: number, signal: AbortSignal): Promise<{ final?: unknown; attested?: { iteration?: number } }> {
    const [post, url] = [pinnedPost(this.genesis()), `${this.nodes()[validator]}/tidewater.v1.DeskService/GetNetwork`];
    const unlessStarting = (error: NodeJS.ErrnoException) => (error.code === "ECONNREFUSED" ? "{}" : Promise.reject(error));
    return JSON.parse(await post(url, "{}", signal).catch(unlessStarting));
  }

  /** A quorum needs only some ledger nodes, and each answers private calls only once it has seen the chain move. */
  async awaitCurrent(validator: number, signal: AbortSignal): Promise<void> {
    while (!(await this.network(validator, signal)).final) await setTimeout(50);
  }
}

/** trade is between two members of a devnet, whose accounts hold a million of the bond. */
export const trade = (ref: string, quantity: bigint): Terms => ({
  kind: "DVP", ref, from: { member: 1n, account: "1" }, to: { member: 2n, account: "1" },
  securities: { isin: "XS0000000017", quantity }, cash: { currency: "USD", amount: 4_975_000n },
});
