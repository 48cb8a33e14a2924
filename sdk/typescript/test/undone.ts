import { cpSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import type { Post } from "../src/transport.js";
import { Devnet, trade } from "./devnet.js";

const flags = ["--validators", "4", "--block-interval", "250ms", "--round-trips", "0s", "--parameter", "checkpoint_interval=8"];

/** undoneTrade settles "kept", takes backups, and settles "undone". Its `restart` goes back to the backups, and gives the restart's id. */
export async function undoneTrade(t: TestContext) {
  let devnet = await Devnet.start(t, ...flags);
  const [homes, backups, keys] = [join(devnet.directory, "validators"), join(devnet.directory, "backups"), [devnet.signer(1), devnet.signer(2)]];
  const kept = await devnet.client().transfer(trade("kept", 1n), keys);
  await devnet.quit();
  cpSync(homes, backups, { recursive: true });
  devnet = await Devnet.resume(t, devnet.directory, ...flags);
  const undone = await devnet.client().transfer(trade("undone", 20n), keys);

  async function restart(): Promise<{ id: string; restarted: Devnet }> {
    await devnet.quit();
    rmSync(homes, { recursive: true });
    renameSync(backups, homes);
    const reports = ["0", "1", "2", "3"].map((number) => (devnet.run("restart", "halt", "--home", `validators/${number}`, "--out", `${number}.halt`), `${number}.halt`));
    devnet.run("restart", "draft", ...reports, "--wait", "0s");
    const [id] = /\b[0-9a-f]{64}\b/.exec(devnet.run("restart", "sign", "restart.json", "--key", "members/1.key"))!;
    devnet.run("restart", "install", "restart.json", "--home", "validators/0");
    return { id, restarted: await Devnet.resume(t, devnet.directory, ...flags) };
  }
  return { devnet, keys, kept, undone, restart };
}

/** acrossResumes keeps the nodes' present addresses good. A devnet that is resumed takes the lowest free ports, which other tests change. */
export function acrossResumes(devnet: Devnet, post: Post): Post {
  const before = devnet.nodes();
  const moved = (url: string): string => url.replace(/^https:\/\/[^/]+/, (node) => devnet.nodes()[before.indexOf(node)] ?? node);
  const following: Post = (url, ...rest) => post(moved(url), ...rest);
  following.stream = (url, ...rest) => post.stream!(moved(url), ...rest);
  return following;
}
