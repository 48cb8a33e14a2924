// The nodes that a client can ask, and what all its calls share.

import { listedNodes, nodeOf, relayNodes, withoutSlash } from "./addresses.js";
import { drawBatchers } from "./committee.js";
import type { FinalBlock } from "./finality.js";
import { Followers } from "./followers.js";
import { MissingHandover, epochOf } from "./history.js";
import type { Signer } from "./instruction.js";
import type { Verifier } from "./receipt.js";
import { observerNumber, validatorsByKey } from "./table.js";
import { PassedOver, type Post, StreamEnded, boundedStream, fetchStream, messagesOf, postBy, unlessAborted } from "./transport.js";
import { type Speaker, Trust } from "./trust.js";
import { check, fromBase64, join, toBase64URL, u32, u64 } from "./wire.js";

/** An Archive is a node that keeps all history. */
export interface Archive {
  /** As https://host:port. */
  node: string;
  /** Its index in the stake table, or its observerNumber. Don't take the node's word for it: a token for another's index would let it read there as you. */
  validator: number;
}

export interface Connections {
  /**
   * The text of addresses.csv: the client then uses whichever are the relays, as the table changes.
   * Or a fixed list of https://host:port, such as your own observers. A leaf among them only wastes a try.
   * To read your history the client must know a node's number, so give that too, unless pinnedPost tells it.
   */
  nodes: { addresses: string } | (string | Archive)[];
  /**
   * Those of the nodes that you run, or trust as if you did. Their word needs no proof. With pinnedPost give
   * their keys, in hexadecimal, since any validator could answer at an address. With fetch give their URLs.
   * A query then takes one call, and not a third of stake; we have not measured the wait that this saves. There are none by
   * default, because a node that is believed wrongly can falsify the list of open trades. See journal/credible-nodes.md.
   */
  own?: string[];
  /** By default fetch, which needs nodes with ordinary certificates. See pinnedPost for the others. */
  post?: Post;
  /** How long an instruction may go unanswered before six nodes have it. By default, long enough for a block to have passed it over. */
  patienceMs?: number;
}

/** Behind means that a node's word is older than what the client has verified, and so counts for nothing. */
export class Behind extends Error {
  override name = "Behind";
}

/** The longest that a node is asked to wait for a receipt. */
export const waitMs = 10_000;
/** Beyond a call's wait, for the answer to travel. */
export const graceMs = 2_000;
/** A node that failed is left alone for this long. */
export const restMs = 1_000;
export const tickMs = 100;
/** Honest nodes learn of a block within about this long of each other. */
export const lagMs = 300;
/** An instruction has gone to four more nodes each time that a block must have passed it over. */
export const copiesPerWait = 4;
/** A relay that is cut off looks like one that waits for a block. So others are tried meanwhile, one by one, but no closer than this. */
const minGapMs = 640;
/** A shorter block interval is only the least gap: blocks come this far apart while the network can't keep up, and must bring no more copies then. */
const usualGapMs = 2_000;
/** Beyond the gap between blocks, for an instruction to reach the proposer and its block to be decided. */
const decisionMs = 1_200;
/** As many as a backlog starts at. */
const preferredBatchers = 8;
/** Enough for a clock that is a little off. */
const tokenLifeMs = 300_000;

/** Why calls are aborted once another has brought the answer. */
export const answered = new Error("the search has ended");

export const sleep = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));

/** A node whose answer is older than what the client has verified is asked this often. */
const staleTries = 4;

/** againIfBehind allows for honest nodes learning of a block at slightly different times. */
export const againIfBehind = <T>(ask: () => Promise<T>, tries = 1): Promise<T> =>
  ask().catch((error) => {
    if (!(error instanceof Behind) || tries === staleTries) throw error;
    return sleep(lagMs).then(() => againIfBehind(ask, tries + 1));
  });

const urlOf = (node: string, method: string): string => `${withoutSlash(node)}/tidewater.v1.DeskService/${method}`;
/** With the time 0 a node answers a read as of any block, and the client judges that. */
const headersWith = (token?: string, sentAtMs = 0): Record<string, string> =>
  ({ "Tidewater-Bytes-Only": "1", "Tidewater-Sent-At": (sentAtMs / 1000).toFixed(3), ...(token && { Authorization: `Bearer ${token}` }) });

/** Nodes follows the stake table, and makes the calls. */
export class Nodes {
  /** The nodes, in the order to try them with a new instruction. */
  readonly line: string[] = [];
  readonly followers = new Followers();
  readonly trust: Trust;
  /** It aborts at a restart, since that may undo anything that the client has been told. */
  readonly stopped: AbortSignal;
  readonly patienceMs: number;
  /** The same for an instruction, of which each copy costs every relay. */
  readonly sendingPatienceMs: number;
  /** How long after one node the next is tried, while none answers. */
  readonly gapMs: number;
  private readonly post: Post;
  /** The text of addresses.csv, if the line follows the table, and the epoch that it was made for. */
  private readonly addresses?: string;
  private linedUpFor = -1;
  private readonly listed = new Map<number, string>();
  private readonly standbys = new Map<number, string>();
  private readonly numbers = new Map<string, number>();
  private readonly nameless = new Set<string>();
  private batchers = new Set<string | undefined>();
  private readonly polls = new Map<string, Promise<boolean>>();
  private hasSifted = false;
  private searchedAt = -Infinity;
  /** The newest block that a node has shown, with the last epoch that was known then, how often one was asked for, and when last. */
  private shown?: { block: FinalBlock; epoch: number };
  private timeAsks = 0;
  private askedTimeAt = -Infinity;

  constructor(readonly verifier: Verifier, { nodes, own = [], post = postBy(fetchStream), patienceMs }: Connections) {
    this.stopped = verifier.history.stopped;
    this.stopped.throwIfAborted();
    if (Array.isArray(nodes)) for (const each of nodes) this.add(each);
    else [this.addresses, this.listed, this.standbys] = [nodes.addresses, listedNodes(nodes.addresses), listedNodes(nodes.addresses, "standby")];
    this.followers.lineUp(this.line);
    this.followTable();
    check(this.line.length > 0, "a client needs at least one node");
    for (const node of this.line) check(URL.canParse(node), `${node} is not a URL`);
    // Every call has a deadline, and is then made anew. So none may outlast its signal, even if the transport ignores that.
    const bounded: Post = (url, body, signal, ...rest) => unlessAborted(post(url, body, signal, ...rest), signal);
    this.post = Object.assign(bounded, { stream: boundedStream(post.stream ?? fetchStream) });
    const named = new Map(Array.isArray(nodes) ? Array.from(this.numbers, ([node, number]) => [number, node]) : []);
    this.trust = new Trust(own.map(withoutSlash), () => verifier.history.latest, (table, validator) => named.get(validator) ?? nodeOf(table, this.listed, validator), this.standbys);
    verifier.history.isDenied = (...question) => this.isDenied(...question);
    this.patienceMs = patienceMs ?? verifier.history.latest.parameters.block_interval_ms + decisionMs;
    this.sendingPatienceMs = patienceMs ?? Math.max(this.patienceMs, usualGapMs + decisionMs);
    this.gapMs = Math.max(minGapMs, this.patienceMs / (copiesPerWait + 1));
  }

  private add(given: string | Archive): void {
    const node = withoutSlash(typeof given === "string" ? given : given.node);
    if (!this.line.includes(node)) this.line.push(node);
    if (typeof given !== "string") this.numbers.set(node, given.validator);
  }

  /** followTable keeps the order of the relays that stay, which says which of them have been slow. */
  followTable(): void {
    const table = this.verifier.history.latest;
    if (this.addresses === undefined || table.epoch === this.linedUpFor) return;
    const relays = relayNodes(table, this.addresses);
    this.linedUpFor = table.epoch;
    if (relays.length === 0) return;
    for (const [relay, standby] of this.standbys) this.numbers.set(standby, relay);
    for (const relay of table.relays) this.numbers.set(nodeOf(table, this.listed, relay) ?? "", relay);
    this.line.splice(0, Infinity, ...new Set([...this.line.filter((node) => relays.includes(node)), ...relays]));
    this.followers.lineUp(relays);
    this.batchers = new Set(drawBatchers(this.verifier.genesis.chainId, table).map((relay) => nodeOf(table, this.listed, relay)));
  }

  /** sendingLine has a few batchers first, unless they have been slow, and so are in the back half of the line. */
  sendingLine(): string[] {
    const first = this.line.slice(0, this.line.length / 2).filter((node) => this.batchers.has(node)).slice(0, preferredBatchers);
    return [...new Set([...first, ...this.line])];
  }

  async call(node: string, method: string, request: object, signal: AbortSignal, token?: string, identified?: (key: string) => void, sentAtMs?: number): Promise<any> {
    this.stopped.throwIfAborted();
    // With this a node neither takes nor says anything across a restart that one of the two has yet to meet.
    const { lastRestart } = this.verifier.history;
    const restart = { "Tidewater-Restart": String(lastRestart) };
    const post = (headers: Record<string, string>) => this.post(urlOf(node, method), JSON.stringify(request), signal, { ...headers, ...restart }, identified);
    // A node of release 0.2 takes only whole seconds, and then waits a block. It runs only protocol versions that need no time.
    const undated = (error: unknown) => (String(error).includes("must be a time in Unix seconds") ? post({ ...headersWith(token), "Tidewater-Sent-At": "" }) : Promise.reject(error));
    return post(headersWith(token, sentAtMs)).catch(undated).then(JSON.parse, async (error) => {
      if (String(error).includes("Tidewater-Restart")) await this.fetchHandovers(node, signal);
      return this.verifier.history.lastRestart === lastRestart ? this.fail(node, error) : this.call(node, method, request, signal, token, identified, sentAtMs);
    });
  }

  async *stream(node: string, method: string, request: object, signal: AbortSignal, token: string, identified: (key: string) => void): AsyncGenerator<any, never> {
    try {
      return yield* messagesOf(this.post.stream!, urlOf(node, method), request, signal, headersWith(token), identified);
    } catch (error) {
      this.fail(node, error);
    }
  }

  /** fail takes a node out of the line if the transport passes it over. Only a call shows that, so at the first it calls all the others. */
  private fail(node: string, error: unknown): never {
    if (error instanceof PassedOver && this.line.includes(node) && this.line.length > 1) {
      this.line.splice(this.line.indexOf(node), 1);
      this.followers.lineUp(this.line);
      const others = this.hasSifted ? [] : [...this.line];
      this.hasSifted = true;
      for (const other of others) this.call(other, "GetNetwork", {}, AbortSignal.timeout(waitMs)).catch(() => {});
    }
    throw error;
  }

  async token(signer: Signer, validator: number): Promise<string> {
    const claims = join([u64(signer.member), u64(signer.keyVersion), u32(validator), u64(Date.now() + tokenLifeMs)]);
    return toBase64URL(join([claims, await signer.sign(join(["tidewater token 1\0", this.verifier.genesis.chainId, claims]))]));
  }

  /** numberOf gives the number that a node's tokens must name. It never takes the node's word for that. */
  async numberOf(node: string, signal: AbortSignal): Promise<number> {
    const identified = (key: string) => this.numbers.set(node, validatorsByKey(this.verifier.history.latest).get(key) ?? observerNumber(key));
    if (!this.numbers.has(node)) await this.call(node, "GetNetwork", {}, signal, undefined, identified);
    if (!this.numbers.has(node)) throw new StreamEnded("unauthenticated", `to read your history at ${node}, list it as { node, validator }`);
    return this.numbers.get(node)!;
  }

  /** addressOf gives how a dispatch names a node: one more than a relay's index, or 0 for an observer or a node that can't be told. */
  async addressOf(node: string, signal: AbortSignal): Promise<number> {
    if (this.nameless.has(node)) return 0;
    const number = await this.numberOf(node, signal).catch((error) => {
      if (!(error instanceof StreamEnded)) throw error;
      this.nameless.add(node);
      return Infinity;
    });
    return number < this.verifier.history.latest.validators.length ? number + 1 : 0;
  }

  async fetchHandovers(node: string, signal: AbortSignal): Promise<void> {
    await this.verifier.history.fetch(node, (request) => this.post(urlOf(node, "ListHandovers"), request, signal), signal);
    this.stopped.throwIfAborted();
    this.followTable();
  }

  /** isDenied reports whether credible nodes lack a restart, and no credible ones have it. Callers share one round of questions. */
  private isDenied(id: string, request: string, shows: (answer: string) => boolean): Promise<boolean> {
    const poll = async () => {
      const [taken, lacking, signal]: [Speaker[], Speaker[], AbortSignal] = [[], [], AbortSignal.timeout(graceMs)];
      await new Promise<unknown>((enough) => {
        const ask = async (node: string) => {
          const speaker: Speaker = { node };
          const answer = await this.post(urlOf(node, "ListHandovers"), request, signal, {}, (key) => (speaker.key = key));
          (shows(answer) ? taken : lacking).push(speaker);
          if (this.trust.credible(taken)) enough(undefined);
        };
        Promise.allSettled(this.line.map(ask)).then(enough);
      });
      return !this.trust.credible(taken) && this.trust.credible(lacking);
    };
    if (!this.polls.has(id)) this.polls.set(id, poll().finally(() => this.polls.delete(id)));
    return this.polls.get(id)!;
  }

  /** search asks any validator whether the table has changed, since a relay that fails may have retired, and so may all the others. */
  search(): void {
    if (this.addresses === undefined || performance.now() - this.searchedAt < restMs) return;
    this.searchedAt = performance.now();
    const nodes = [...this.listed.values(), ...this.line];
    this.fetchHandovers(nodes[Math.floor(Math.random() * nodes.length)], AbortSignal.timeout(graceMs)).catch(() => {}); // Another is next.
  }

  /** proven verifies something that a node has sent, with whatever handovers that takes. */
  async proven<T>(node: string, signal: AbortSignal, verify: () => T): Promise<T> {
    this.stopped.throwIfAborted();
    try {
      return verify();
    } catch (error) {
      if (!(error instanceof MissingHandover)) throw error;
    }
    await this.fetchHandovers(node, signal);
    return verify();
  }

  /** isByRetiredTable is true of a proof whose signers' keys may have been stolen since, and could then prove any past at all. */
  isByRetiredTable({ electorate }: { electorate: number }): boolean {
    return epochOf(electorate) < this.verifier.history.latest.epoch;
  }

  /**
   * freshness gives a check for the height at which an answer without a proof was true. An honest node may have been cut off
   * for an hour, so that must be no lower than what has been verified by now. A handover may yet show that to have been forged.
   */
  freshness(): (height?: string | bigint) => void {
    const { history } = this.verifier;
    const floor = history.verifiedHeight;
    return (height = "0") => {
      if (BigInt(height) < floor && BigInt(height) < history.verifiedHeight) throw new Behind(`it is at height ${height}, behind ${floor}`);
    };
  }

  /** The newest block that a node has shown. A handover voids that, since the table that it retires may have forged it. */
  get newest(): FinalBlock | undefined {
    return this.shown?.epoch === this.verifier.history.latest.epoch ? this.shown.block : undefined;
  }

  /** The chain's time, as far as it is proven. */
  get chainTimeMs(): bigint {
    return this.newest?.timeMs ?? 0n;
  }

  /** learnNewest verifies a node's newest block. Given a time, the node first waits until that is fresh. */
  async learnNewest(node: string, signal: AbortSignal, request: object, askedMs?: number): Promise<void> {
    const { blocks: [{ finality }] } = await this.call(node, "ListBlocks", request, signal, undefined, undefined, askedMs);
    await this.proven(node, signal, () => {
      const block = this.verifier.verifyBlock(fromBase64(finality));
      if (block.timeMs > this.chainTimeMs) this.shown = { block, epoch: this.verifier.history.latest.epoch };
    });
  }

  /** awaitTime reports whether a final block was proven to be dated after a time. It asks one node after another, without waiting for a silent one. */
  async awaitTime(timeMs: bigint, signal: AbortSignal): Promise<boolean> {
    this.stopped.throwIfAborted();
    const ask = (node: string) => this.learnNewest(node, AbortSignal.timeout(waitMs), { mayBeBehind: true });
    while (this.chainTimeMs <= timeMs) {
      this.stopped.throwIfAborted();
      if (signal.aborted) return false;
      if (performance.now() - this.askedTimeAt >= lagMs) {
        this.askedTimeAt = performance.now();
        ask(this.line[this.timeAsks++ % this.line.length]).catch(() => this.search());
      }
      await sleep(tickMs);
    }
    return true;
  }

  /** recentHeight gives the highest verified height, once that is of a new block, or some nodes have had time to show theirs. */
  async recentHeight(signal: AbortSignal): Promise<bigint> {
    if (!(await this.awaitTime(0n, signal))) throw signal.reason;
    await this.awaitTime(BigInt(Math.round(Date.now() - 2 * this.patienceMs)), AbortSignal.timeout(graceMs));
    return this.verifier.history.verifiedHeight;
  }
}
