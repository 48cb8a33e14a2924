// The stake tables that a chain has had, as its handovers prove them: docs/specification/receipts.md.

import { type Electorate, type Header, readCertificate, readHeader, verifyCertificate } from "./certificate.js";
import type { Genesis } from "./genesis.js";
import { parseObject } from "./json.js";
import { listOf, objectOf, text } from "./shape.js";
import { type Table, applyChange, readChange } from "./table.js";
import { unlessAborted } from "./transport.js";
import { Invalid, Reader, check, equal, fromBase64, fromHex, toHex } from "./wire.js";

/** MissingHandover means that a proof names a later table than is known. It may be genuine or forged: extend the history, and try again. */
export class MissingHandover extends Invalid {
  override name = "MissingHandover";

  constructor(readonly have: number, readonly need: number) {
    super(`it names the stake table of epoch ${need}, and the handovers known here reach only epoch ${have}`);
  }
}

/** An Entry is a table, with the height and time of the block that handed over to it. */
interface Entry { table: Table; height: bigint; timeMs: bigint; handover?: Uint8Array }

/** A Source is the line of fetches from one node. Of those that were wanted, so many are covered by one that began later and succeeded. */
interface Source { last: Promise<void>; wanted: number; covered: number }

const format = "tidewater handovers 1";
const fileShape = objectOf({ format: text, chain_id: text, handovers: listOf(text) });

/** An electorate is 2n for epoch n alone, and 2n - 1 for it jointly with the one before. */
export const epochOf = (electorate: number): number => Math.ceil(electorate / 2);

/** History only grows. A table that it has seen retire proves nothing about later blocks. */
export class History {
  private readonly entries: Entry[];
  private readonly sources = new Map<string, Source>();
  private lastTurn = Promise.resolve();

  /** The highest height that has been verified as final. An answer that has no proof counts only if it is no older. */
  verifiedHeight = 0n;

  /** onExtend is called after each new handover, or each file or page of them. */
  onExtend?: () => void;

  constructor(private readonly genesis: Genesis) {
    this.entries = [{ table: genesis, height: genesis.predecessor?.height ?? 0n, timeMs: 0n }];
  }

  /** The table in force. */
  get latest(): Table {
    return this.entries.at(-1)!.table;
  }

  /** extend checks handovers, oldest first, and adds those that are new. If one is false, those before it stay. */
  extend(handovers: Uint8Array[]): void {
    Array.from(this.extending(handovers));
  }

  /** extending does the work of extend, and yields before each slow check. */
  private *extending(handovers: Uint8Array[]): Generator<void> {
    const before = this.latest;
    try {
      for (const handover of handovers) yield* this.adding(handover);
    } finally {
      if (this.latest !== before) this.onExtend?.();
    }
  }

  private *adding(handover: Uint8Array): Generator<void> {
    const { change, header, seal } = Reader.whole(handover, "a handover", (reader) => (
      { change: readChange(reader), header: readHeader(reader), seal: readCertificate(reader) }
    ));
    const isKnown = () => this.entries.some(({ table }) => equal(table.id, change.id));
    if (isKnown()) return;
    const last = this.entries.at(-1)!;
    const table = yield* applyChange(last.table, change);
    if (isKnown()) return; // Another node has given it meanwhile.
    check(last === this.entries.at(-1), `another handover follows epoch ${last.table.epoch}`);
    check(header.electorate === 2 * table.epoch - 1, "the handover's block is not voted on by both tables");
    check(header.height > last.height, "the handover's block does not come after the last one's");
    verifyCertificate(this.genesis.chainId, [last.table, table], seal, "seal", header);
    this.entries.push({ table, height: header.height, timeMs: header.timeMs, handover });
    if (this.verifiedHeight > header.height) this.verifiedHeight = header.height; // Only the retired table signed for that, so it was forged.
  }

  /** read extends the history with the text of handovers.json. The file needs no trust, since all of it is checked. */
  read(json: string): void {
    const file = parseObject(json, "the file of handovers");
    fileShape(file, "the file of handovers");
    check(file.format === format && Array.isArray(file.handovers), "this is not a file of handovers");
    check(file.chain_id === toHex(this.genesis.chainId), "the handovers are of another network");
    this.extend(file.handovers.map((each: unknown) => fromHex(each, "a handover")));
  }

  /** write gives the text of handovers.json. */
  write(): string {
    const handovers = this.entries.slice(1).map((each) => toHex(each.handover!));
    return `${JSON.stringify({ format, chain_id: toHex(this.genesis.chainId), handovers }, undefined, 2)}\n`;
  }

  /**
   * fetch extends the history with all that a node has. ask makes one ListHandovers call, in JSON. Fetches from one source wait for
   * each other, so a liar gets no more turns at the slow checks than any other. One that succeeds does for all that were waiting.
   */
  fetch(from: string, ask: (request: string) => Promise<string>, signal: AbortSignal): Promise<void> {
    const source = this.sources.get(from) ?? { last: Promise.resolve(), wanted: 0, covered: 0 };
    this.sources.set(from, source);
    const number = ++source.wanted;
    const run = async () => {
      if (number <= source.covered) return;
      signal.throwIfAborted();
      const { wanted } = source;
      await this.fetchPages(ask);
      source.covered = wanted;
    };
    return unlessAborted((source.last = source.last.then(run, run)), signal);
  }

  private async fetchPages(ask: (request: string) => Promise<string>): Promise<void> {
    for (let had; had !== this.latest;) {
      had = this.latest;
      const page = JSON.parse(await ask(JSON.stringify({ afterEpoch: had.epoch })));
      const handovers = (page.handovers ?? []).map(({ proof }: { proof: string }) => fromBase64(proof));
      for (const _ of this.extending(handovers)) await this.nextTurn();
      if (!page.more) return;
    }
  }

  /** nextTurn lets the thread do all else that is due. Fetches take turns, so it does that after every slow check. */
  private nextTurn(): Promise<void> {
    return (this.lastTurn = this.lastTurn.then(() => new Promise((resolve) => setTimeout(resolve))));
  }

  /** electorateOf gives the table that votes on a header, or the two. It throws unless the header is within their term. */
  electorateOf({ electorate, height, timeMs }: Header): Electorate {
    const epoch = epochOf(electorate);
    if (epoch > this.latest.epoch) throw new MissingHandover(this.latest.epoch, epoch);
    const place = this.entries.findIndex(({ table }) => table.epoch === epoch);
    check(place >= 0, `the table of epoch ${epoch} was never in force`);
    const voting = this.entries.slice(place - (electorate % 2), place + 1);
    const successor = this.entries.at(place + 1);
    check(voting[0].height === 0n || height > voting[0].height, `the table of epoch ${epoch} was not yet in force at height ${height}`);
    check(!successor || (height < successor.height && timeMs <= successor.timeMs), `the table of epoch ${epoch} had retired before this block`);
    return voting.map(({ table }) => table);
  }
}
