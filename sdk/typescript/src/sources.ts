// Reading a member's feed from nodes of which none is trusted.
//
// Every page is proven, so a bad node can only be slow. But a user that is limited to some accounts gets the other outcomes as
// hashes, and nothing proves that a user is limited. So such pages count only once credible nodes have said that it is.
//
// One node is read for as long as it keeps up with the chain. While none
// does, another is called every 0.64 s, and whichever brings news first is kept: a stream that brings no news is closed.

import { canvass } from "./canvass.js";
import { Undecided } from "./errors.js";
import { type Cursor, type FeedPage, openFeed } from "./feed.js";
import type { Signer } from "./instruction.js";
import { type Nodes, answered, graceMs, waitMs } from "./nodes.js";
import type { Detail } from "./page.js";
import { StreamEnded } from "./transport.js";
import { type Speaker, unconfirmed } from "./trust.js";
import { firstUser } from "./users.js";
import { check, fromBase64 } from "./wire.js";

export interface FeedOptions {
  from?: Cursor;
  /** By default "outcomes", which is the quickest to verify. A file of such a receipt has up to 70 KB, so take "receipts" to save many. */
  detail?: Detail;
  /** Go on as blocks become final. Otherwise the feed ends at the newest block. */
  follow?: boolean;
  signal?: AbortSignal;
}

/** An honest page that stops short of the head has so many entries or characters. With less a node could drag a read out for ever. */
const [leastPageEntries, leastPageLength] = [16, 128 << 10];
/** A block takes 0.1 s or more to verify, so a page with nothing in it is passed over if it follows another so closely. */
const skipEmptyMs = 600;
/** A head that is older than this by our clock is no sign of life. */
const staleMs = 10_000;

/** Withheld is why a node is left that has given outcomes as hashes, while too few others have. */
class Withheld extends Error {}

/** A Source is one node's stream. */
interface Source { node: string; call: AbortController; pages: AsyncGenerator<FeedPage>; hasAnswered?: boolean }

/** isLimited is for when a node has withheld outcomes. It asks the others for the user's rights, which even those know that have pruned the history. */
async function isLimited(nodes: Nodes, signer: Signer, withholder: Speaker, signal: AbortSignal): Promise<boolean> {
  const [claim, number] = [`${signer.member} ${signer.keyVersion} is limited`, String(signer.keyVersion)];
  if (nodes.trust.confirms(claim, withholder)) return true;
  const agreeing = await canvass(nodes, signal, async (node, call, identified) => {
    const token = await nodes.token(signer, await nodes.numberOf(node, call));
    const { users: [user] = [] } = await nodes.call(node, "ListUsers", { fromNumber: number }, call, token, identified);
    check(user?.number === number && user.fields?.accounts, "the user is not limited");
  });
  return agreeing.some((speaker) => nodes.trust.confirms(claim, speaker));
}

async function* pagesAt(nodes: Nodes, node: string, signer: Signer, from: Cursor, { detail = "outcomes", follow }: FeedOptions, signal: AbortSignal): AsyncGenerator<FeedPage> {
  const checkFresh = nodes.freshness();
  const request = { fromNumber: from.number?.toString(), fromHeight: from.height?.toString(), fromTimeMs: from.timeMs?.toString(),
    restarts: nodes.verifier.history.confirmedCount || undefined, detail: `DETAIL_${detail.toUpperCase()}`, follow };
  const [speaker, token]: [Speaker, string] = [{ node }, await nodes.token(signer, await nodes.numberOf(node, signal))];
  let verifiedAt = -Infinity;
  for await (const said of nodes.stream(node, "Feed", request, signal, token, (key) => (speaker.key = key))) {
    if (BigInt(said.nextNumber ?? 0) === from.number && performance.now() < verifiedAt + skipEmptyMs) continue;
    const page = await nodes.proven(node, signal, () => openFeed(nodes.verifier, fromBase64(said.finality), fromBase64(said.page), from, detail));
    check(page.member === signer.member && (page.withheld.length === 0 || signer.keyVersion >= firstUser), "the history is another member's, or an outcome is withheld");
    if (page.withheld.length > 0 && !(await isLimited(nodes, signer, speaker, signal))) throw new Withheld();
    check(!nodes.isByRetiredTable(page.head), "its newest block is of a table that has retired");
    check(page.atHead || page.entries >= leastPageEntries || said.page.length >= leastPageLength, "it sends too little at a time");
    check(!follow || page.reached >= (from.number ?? 0n), "it has yet to reach the cursor");
    if (page.atHead && !follow) checkFresh(page.head.height);
    [from, verifiedAt] = [page.next, performance.now()];
    yield page;
  }
}

/** A FeedReader reads one feed. */
export class FeedReader {
  private last?: FeedPage;
  private readonly sources = new Map<string, Source>();
  /** The pages that have come, at most one from each source. */
  private readonly arrived: { source: Source; page: FeedPage }[] = [];
  /** The nodes that have been called in this round. */
  private readonly tried = new Set<string>();
  /** Why each node has failed, since the last news. */
  private readonly failures = new Map<string, unknown>();
  /** When another node is to be called, unless a page earns more time. */
  private deadline = 0;
  private wake = (): void => {};

  constructor(private readonly nodes: Nodes, private readonly signer: Signer, private readonly options: FeedOptions) {}

  /** pages waits through any outage, and returns the last page. It throws if the signal aborts, or if all nodes have failed and most have refused. */
  async *pages(): AsyncGenerator<FeedPage, FeedPage> {
    const { signal, follow } = this.options;
    try {
      for (; ; signal?.throwIfAborted()) {
        this.nodes.stopped.throwIfAborted();
        const next = this.arrived.shift();
        if (!next) await this.wait();
        else if (!this.takeIfNews(next.page)) this.close(next.source);
        else {
          const isLast = next.page.atHead && !follow;
          if (!isLast) void this.pull(next.source);
          yield next.page;
          if (isLast) return next.page;
        }
      }
    } finally {
      for (const source of this.sources.values()) this.close(source);
    }
  }

  private async wait(): Promise<void> {
    this.checkHope();
    if (performance.now() >= this.deadline) this.callAnother();
    const timer = setTimeout(() => this.wake(), Math.min(this.deadline - performance.now(), skipEmptyMs));
    await new Promise<void>((resolve) => (this.wake = resolve));
    clearTimeout(timer);
  }

  private checkHope(): void {
    const { line } = this.nodes;
    if (!line.every((node) => this.failures.has(node))) return;
    const refusals = [...this.failures.values()].filter((each) => each instanceof StreamEnded && ["not_found", "unauthenticated"].includes(each.code!));
    if (2 * refusals.length >= line.length) throw new Error(`no node in reach gives the history: ${(refusals[0] as Error).message}`);
    const withholders = [...this.failures.values()].filter((each) => each instanceof Withheld).length;
    if (refusals.length + withholders >= line.length) throw new Undecided(`that this key may read only some accounts is ${unconfirmed}`);
  }

  private callAnother(): void {
    this.deadline = performance.now() + this.nodes.gapMs;
    const node = this.nodes.line.find((each) => !this.tried.has(each) && !this.sources.has(each));
    if (!node) return this.tried.clear();
    const call = new AbortController();
    const source = { node, call, pages: pagesAt(this.nodes, node, this.signer, this.last?.next ?? this.options.from ?? {}, this.options, call.signal) };
    this.tried.add(node);
    this.sources.set(node, source);
    void this.pull(source);
  }

  private async pull(source: Source): Promise<void> {
    const timer = setTimeout(() => source.call.abort(new Error("it has sent nothing in time")), waitMs + graceMs + this.nodes.patienceMs);
    try {
      this.arrived.push({ source, page: (await source.pages.next()).value });
      this.failures.delete(source.node);
      source.hasAnswered = true;
    } catch (error) {
      if (source.call.signal.reason === answered) return;
      // A stream ends with its token. Only a new one shows whether the key is refused.
      if (!(source.hasAnswered && error instanceof StreamEnded && error.code === "unauthenticated")) this.failures.set(source.node, error);
      this.close(source);
      this.nodes.search();
      if (this.sources.size === 0) this.deadline = 0;
    } finally {
      clearTimeout(timer);
      this.wake();
    }
  }

  private close({ node, call }: Source): void {
    call.abort(answered);
    this.sources.delete(node);
  }

  /** takeIfNews lets a new head earn only as much time as the chain took to get there. So a node can't fall behind little by little. */
  private takeIfNews(page: FeedPage): boolean {
    const { last } = this;
    if (last && page.next.number <= last.next.number && page.complete.height <= last.complete.height) return false;
    let earnedMs = page.atHead && last?.atHead ? Number(page.head.timeMs - last.head.timeMs) : Infinity;
    if (page.atHead && page.head.timeMs < Date.now() - staleMs) earnedMs = 0;
    this.deadline = Math.min(performance.now() + this.nodes.patienceMs, this.deadline + earnedMs);
    // The source may have started from an earlier cursor.
    page.outcomes = page.outcomes.filter(({ number }) => number >= (last?.next.number ?? 0n));
    this.last = page;
    this.failures.clear();
    return true;
  }
}
