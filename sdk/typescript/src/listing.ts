// Reading a book of open trades from credible nodes, in bounded memory: docs/specification/api.md.
//
// Only the first page comes from every node, which fixes the listing's height. For each later page the nodes agree on a digest,
// and one of them sends the trades.

import { Undecided } from "./errors.js";
import type { Signer } from "./instruction.js";
import { type Archive, type Nodes, againIfBehind, answered, waitMs } from "./nodes.js";
import { type OpenTrade, digestOf, parseOpenTrade } from "./trades.js";
import { type Speaker, unconfirmed } from "./trust.js";
import { check } from "./wire.js";

/** A TradeFilter chooses among a member's open trades. Nodes find up to 256 refs, whoever has sent them, without reading the book. */
export interface TradeFilter { counterparty?: bigint; refs?: string[] }

/** An OpenTradePage may be empty. All pages of a listing have the same height. */
export interface OpenTradePage { height: bigint; trades: OpenTrade[] }

/** An Offer is one node's page, or only its digest. Equal pages have the same gist. */
interface Offer { from: Archive; gist: string; height: string; trades: Record<string, any>[]; next?: string }

/** For the pages after the first. In JSON a larger one could be over the limit on an answer. */
const pageSize = 4096;

/** A Listing is one reading of a member's open trades. Without a signal, each page has its own time. */
export class Listing {
  private readonly checkFresh: (height?: string) => void;

  constructor(private readonly nodes: Nodes, private readonly at: Archive[], private readonly signer: Signer, private readonly filter: TradeFilter, private readonly signal?: AbortSignal) {
    this.checkFresh = nodes.freshness();
  }

  async *pages(): AsyncGenerator<OpenTradePage> {
    let page = (await this.agree(undefined))[0];
    for (;;) {
      yield { height: BigInt(page.height), trades: page.trades.map(parseOpenTrade) };
      if (!page.next) return;
      page = await this.after(page);
    }
  }

  /** after asks the last page's node for the next at once, so that a page takes one round trip unless that node fails. */
  private async after({ from, next }: Offer): Promise<Offer> {
    const fetch = (node: Archive) => this.ask(node, next, false, this.signal ?? AbortSignal.timeout(3 * waitMs)).then(({ answer }) => answer, () => undefined);
    const [early, offers] = [fetch(from), await this.agree(next)];
    let page = await early;
    for (const offer of offers) if (page?.gist !== offer.gist) page = await fetch(offer.from);
    if (page?.gist !== offers[0].gist) throw new Undecided("the listing broke off, so start it again");
    return page;
  }

  /** agree gives the equal offers of credible nodes. Those of the first page have their trades. */
  private async agree(pageToken: string | undefined): Promise<Offer[]> {
    const said: { speaker: Speaker; answer: Offer }[] = [];
    const [others, patience] = [new AbortController(), this.signal ?? AbortSignal.timeout(3 * waitMs)];
    const hear = async (node: Archive) => {
      said.push(await againIfBehind(() => this.ask(node, pageToken, pageToken !== undefined, AbortSignal.any([patience, others.signal]))));
      const agreed = this.nodes.trust.agreed(said, ({ gist }) => gist);
      if (agreed === undefined) throw new Error(`${said.length} answered`);
      return agreed;
    };
    const agreed = await Promise.any(this.at.map(hear)).catch((failure: AggregateError) => {
      this.nodes.stopped.throwIfAborted();
      throw new Undecided(`${unconfirmed} (${[...failure.errors, ...(patience.aborted ? ["out of time"] : [])].join("; ")})`);
    });
    others.abort(answered);
    return said.map(({ answer }) => answer).filter(({ gist }) => gist === agreed.gist);
  }

  private async ask(from: Archive, pageToken: string | undefined, digestOnly: boolean, signal: AbortSignal): Promise<{ speaker: Speaker; answer: Offer }> {
    const speaker: Speaker = { node: from.node };
    const request = { counterparty: this.filter.counterparty?.toString(), refs: this.filter.refs, ...(pageToken && { pageToken, pageSize, digestOnly }) };
    const page = await this.nodes.call(from.node, "ListOpenTrades", request, signal, await this.nodes.token(this.signer, from.validator), (key) => (speaker.key = key));
    this.checkFresh(page.height);
    const { height = "0", trades = [], nextPageToken: next } = page;
    check(Array.isArray(trades), "the trades are no list");
    // A first page that is the whole listing is true of whichever height the nodes have reached.
    const gist = JSON.stringify([digestOnly ? page.digest : digestOf(trades), next ?? "", next || pageToken ? height : ""]);
    return { speaker, answer: { from, gist, height, trades, next } };
  }
}
