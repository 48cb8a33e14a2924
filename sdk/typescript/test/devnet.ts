import { type ChildProcessWithoutNullStreams, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { Client, type Terms, parseGenesis, relayNodes, sign, signerFromFile } from "../src/index.js";
import { pinnedPost } from "../src/pinned.js";
import { inRepository } from "./files.js";

/** `make build` makes it. */
export const program = inRepository("bin/tidewater");

/** Devnet is a real network of validators, which lives as long as one test. */
export class Devnet {
  private constructor(readonly directory: string, readonly greeting: string, private readonly child: ChildProcessWithoutNullStreams) {}

  static async start(t: TestContext, ...flags: string[]): Promise<Devnet> {
    const directory = mkdtempSync(join(tmpdir(), "tidewater-"));
    const child = spawn(program, ["devnet", "--data", directory, ...flags]);
    const closed = once(child, "close");
    t.after(async () => {
      if (child.exitCode === null) child.stdin.end("quit\n");
      await closed;
      rmSync(directory, { recursive: true });
    });
    let output = "";
    await new Promise<void>((resolve, reject) => {
      closed.then(() => reject(new Error(`the devnet ended:\n${output}`)), reject);
      child.stderr.on("data", (chunk) => (output += chunk));
      child.stdout.on("data", (chunk) => (output += chunk).includes("Commands:") && resolve());
    });
    return new Devnet(directory, output, child);
  }

  obey(command: string): void {
    this.child.stdin.write(`${command}\n`);
  }

  run = (...command: string[]): string => execFileSync(program, command, { cwd: this.directory, encoding: "utf8" });
  read = (path: string): string => readFileSync(join(this.directory, path), "utf8");
  genesis = () => parseGenesis(this.read("genesis.json"));
  nodes = (): string[] => this.read("addresses.csv").match(/https:[^,\s]+/g)!;
  client = (nodes = relayNodes(this.genesis(), this.read("addresses.csv"))): Client => new Client({ genesis: this.genesis(), nodes, post: pinnedPost(this.genesis()) });

  sign = (terms: Terms, ...members: number[]) => this.signUntil(BigInt(Date.now() + 600_000), terms, ...members);

  signUntil(expiry: bigint, terms: Terms, ...members: number[]) {
    const signers = members.map((member) => signerFromFile(this.read(`members/${member}.key`)));
    return sign(this.genesis().chainId, { terms, expiry }, ...signers);
  }
}

/** trade is between two members of a devnet, whose accounts hold a million of the bond. */
export const trade = (ref: string, quantity: bigint): Terms => ({
  kind: "DVP", ref, from: { member: 1n, account: "1" }, to: { member: 2n, account: "1" },
  securities: { isin: "XS0000000017", quantity }, cash: { currency: "USD", amount: 4_975_000n },
});
