// The stake tables that a chain has had, as its handovers prove them: docs/specification/receipts.md.

import { type Certificate, type Electorate, type Header, type Quorum, isUnsigned, readCertificate, readHeader, statement, verifyCertificate } from "./certificate.js";
import type { Genesis } from "./genesis.js";
import { parseObject } from "./json.js";
import { checkedHeightBits } from "./instruction.js";
import { GivenUp, type Restart, type RestartTerms, UnconfirmedRestart, Unproven, applyRestart, countApprovals, keeps, restartIn } from "./restart.js";
import { listOf, objectOf, text } from "./shape.js";
import { type Change, type Table, applyChange, readChange } from "./table.js";
import { unlessAborted } from "./transport.js";
import { Invalid, Reader, check, equal, fromBase64, fromHex, toHex } from "./wire.js";

/** MissingHandover means that a proof names a later table than is known. It may be genuine or forged: extend the history, and try again. */
export class MissingHandover extends Invalid {
  override name = "MissingHandover";

  constructor(readonly have: number, readonly need: number, what = `it names the stake table of epoch ${need}`) {
    super(`${what}, and the handovers known here reach only epoch ${have}`);
  }
}

/** OtherBase means that a handover does not follow the latest table. It may lead to a restart that gives that table up. */
class OtherBase extends Invalid {}

/**
 * An Entry is a table, with the height and time of the block that handed over to it. A restart has a cut. So has a change
 * that a restart completes, which has no handover of its own.
 */
interface Entry { table: Table; height: bigint; timeMs: bigint; handover?: Uint8Array; cut?: { terms: RestartTerms; restart: Restart } }

/** A Handover has been read, and not checked. */
interface Handover { bytes: Uint8Array; id: Uint8Array; change: Change; header: Header; seal: Certificate; terms?: RestartTerms }

function readHandover(bytes: Uint8Array): Handover {
  const parts = Reader.whole(bytes, "a handover", (reader) => ({ change: readChange(reader), header: readHeader(reader), seal: readCertificate(reader) }));
  const terms = restartIn(parts.change);
  return { ...parts, bytes, id: (terms ?? parts.change).id, terms };
}

function unlessInvalid<T>(read: () => T): T | undefined {
  try {
    return read();
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
  }
}

const placeOf = (entries: Entry[], id: Uint8Array): number => entries.findIndex(({ table }) => equal(table.id, id));

/** maxRivalBytes bounds what is kept of a node's handovers while its restart is looked for. */
const maxRivalBytes = 64 << 20;

/** A Source is the line of fetches from one node. Of those that were wanted, so many are covered by one that began later and succeeded. */
interface Source { last: Promise<void>; wanted: number; covered: number }

const format = "tidewater handovers 1";
const fileShape = objectOf({ format: text, chain_id: text, handovers: listOf(text) });

/** An electorate is 2n for epoch n alone, and 2n - 1 for it jointly with the one before. */
export const epochOf = (electorate: number): number => Math.ceil(electorate / 2);

/** History only grows, until a restart. A table that it has seen retire proves nothing about later blocks. */
export class History {
  private entries: Entry[];
  private readonly confirmed = new Set<string>();
  private running = new AbortController();
  private readonly sources = new Map<string, Source>();
  private lastTurn = Promise.resolve();

  /** The highest height that has been verified as final. An answer that has no proof counts only if it is no older. */
  verifiedHeight = 0n;

  /** onExtend is called after each new handover, or each file or page of them. */
  onExtend?: () => void;

  /** isDenied is asked before a node's restart is taken, unless that is confirmed. It is given a test of an answer to `request`. */
  isDenied?: (id: string, request: string, shows: (answer: string) => boolean) => Promise<boolean>;

  constructor(private readonly genesis: Genesis) {
    this.entries = [{ table: genesis, height: genesis.predecessor?.height ?? 0n, timeMs: 0n }];
  }

  /** The table in force. */
  get latest(): Table {
    return this.entries.at(-1)!.table;
  }

  /** hasHadOperator says whether a member is an operator in any of the tables. */
  hasHadOperator(member: bigint): boolean {
    return this.entries.some(({ table }) => table.operators.keys.has(member));
  }

  /** The restarts that are known, oldest first. */
  get restarts(): Restart[] {
    return this.cuts.map(({ restart }) => restart);
  }

  /** The epoch of the last of those, or 0. */
  get lastRestart(): number {
    return this.restarts.at(-1)?.epoch ?? 0;
  }

  /** How many restarts are confirmed. A client that gives any answer has just those. */
  get confirmedCount(): number {
    return this.confirmed.size;
  }

  /** checkedAt gives the `checked` for a verified height. */
  checkedAt(height: bigint): bigint {
    return height && (BigInt(this.confirmedCount) << checkedHeightBits) + height;
  }

  /** heightOf gives the height up to which a `checked` holds on this chain. One of an earlier chain holds only as far as they are common. */
  heightOf(checked: bigint): bigint {
    const [least, { restarts }] = [BigInt(this.confirmedCount) << checkedHeightBits, this];
    if (checked >= least) return checked - least;
    if (restarts.length < this.confirmedCount) return 0n;
    return restarts.reduce((height, { common }) => (common < height ? common : height), checked % (1n << checkedHeightBits));
  }

  private get cuts(): NonNullable<Entry["cut"]>[] {
    return this.entries.flatMap(({ cut, handover }) => (cut && handover ? [cut] : []));
  }

  /** stopped aborts when the clients that have been made so far must stop, since what they know may be of a chain that was given up. */
  get stopped(): AbortSignal {
    return this.running.signal;
  }

  /**
   * confirm accepts restarts, by the ids that the operators have announced. Until it has those restarts, the history believes no proof.
   * Call it before you make a client, since it stops those that exist.
   */
  confirm(...ids: string[]): void {
    const fresh = ids.map((id) => toHex(fromHex(id, "a restart's id", 32))).filter((id) => !this.confirmed.has(id));
    if (fresh.length === 0) return;
    for (const id of fresh) this.confirmed.add(id);
    this.running.abort(new Error("a restart has been confirmed since this client was made: make a new one"));
    this.running = new AbortController();
    this.stopIfUnconfirmed();
  }

  private stopIfUnconfirmed(): void {
    const unconfirmed = this.restarts.find(({ id }) => !this.confirmed.has(id));
    if (unconfirmed) this.running.abort(new UnconfirmedRestart(unconfirmed));
  }

  /** checkConfirmed throws if a block rests on a restart that is not confirmed, or if a restart that is might give it up. */
  checkConfirmed({ restsOn }: { restsOn: number }): void {
    const { restarts, latest } = this;
    const missing = [...this.confirmed].find((id) => !restarts.some((restart) => restart.id === id));
    const unconfirmed = restarts.find(({ id, epoch }) => epoch <= restsOn && !this.confirmed.has(id));
    if (unconfirmed) throw new UnconfirmedRestart(unconfirmed);
    if (missing) throw new MissingHandover(latest.epoch, latest.epoch + 1, `the restart ${missing} is confirmed`);
  }

  /** extend checks handovers, oldest first, and adds those that are new. If one is false, those before it stay. */
  extend(handovers: Uint8Array[]): void {
    Array.from(this.extending(handovers));
  }

  /** extending does the work of extend, and yields before each slow check. */
  private *extending(handovers: Uint8Array[]): Generator<void> {
    const before = this.latest;
    try {
      for (const [place, bytes] of handovers.entries()) {
        const handover = readHandover(bytes);
        if (placeOf(this.entries, handover.id) >= 0) continue;
        if (!handover.terms && equal(handover.change.base, this.latest.id)) yield* this.adding(this.entries, handover);
        else if (handover.terms || !this.isGivenUp(handover)) yield* this.restarting(handovers.slice(place).map(readHandover));
      }
    } finally {
      if (this.latest !== before) this.onExtend?.();
    }
  }

  private *adding(entries: Entry[], { bytes, id, change, header, seal }: Handover): Generator<void> {
    const last = entries.at(-1)!;
    const table = yield* applyChange(last.table, change);
    if (placeOf(entries, id) >= 0) return; // Another node has given it meanwhile.
    check(last === entries.at(-1), `another handover follows epoch ${last.table.epoch}`);
    check(header.electorate === 2 * table.epoch - 1, "the handover's block is not voted on by both tables");
    check(header.height > last.height, "the handover's block does not come after the last one's");
    verifyCertificate(this.genesis.chainId, [last.table, table], seal, "seal", header);
    entries.push({ table, height: header.height, timeMs: header.timeMs, handover: bytes });
    if (entries === this.entries) this.forgetAbove(header.height); // Only the retired table signed for that, so it was forged.
  }

  private forgetAbove(height: bigint): void {
    if (this.verifiedHeight > height) this.verifiedHeight = height;
  }

  private isGivenUp({ change }: Handover): boolean {
    const [base, restarted] = [this.entries[placeOf(this.entries, change.base)], this.lastRestart];
    return (base ? base.table.epoch : change.epoch) < restarted;
  }

  /** restarting takes the first restart in a list, with the handovers before it. Those may be rivals of the ones that are known. */
  private *restarting(list: Handover[]): Generator<void> {
    const [{ chainId }, earlier, trial] = [this.genesis, this.restarts.at(-1), [...this.entries]];
    const goBackTo = ({ epoch, base }: Change) => {
      const place = placeOf(trial, base);
      if (place < 0 || !handover) throw new OtherBase(`the handover to epoch ${epoch} does not follow epoch ${this.latest.epoch}`);
      check(trial.splice(place + 1).every(({ cut }) => !cut), "that table has been restarted, and there is no second restart of a table");
    };
    const handover = list.find(({ terms }) => terms);
    for (const each of list) {
      if (placeOf(trial, each.id) < 0) goBackTo(each.change);
      if (each === handover) break;
      if (placeOf(trial, each.id) < 0) yield* this.adding(trial, each);
    }
    const { bytes, header, seal } = handover!;
    const terms = handover!.terms!;
    check(equal(header.hash, terms.base.hash) && equal(seal.statement, statement("seal", header)) && isUnsigned(seal), "the restart's header or its seal is not that of its base");
    // Handovers before an earlier restart can't be dropped, so they stay even if their blocks don't.
    const sinceLastRestart = trial.slice(trial.findLastIndex(({ cut }) => cut) + 1);
    check(sinceLastRestart.every(({ height }) => height <= header.height + 1n), "the restart's base is below a handover that it keeps");
    const onward = [...trial];
    for (const each of terms.dropped) yield* this.adding(onward, { ...each, bytes, id: each.change.id });
    const { restart, started, table } = yield* applyRestart(this.genesis, trial.at(-1)!.table, onward.at(-1)!.table, earlier?.epoch ?? 0, terms);
    if (placeOf(this.entries, terms.id) >= 0) return; // Another node has given it meanwhile.
    check(this.restarts.at(-1) === earlier, "another restart has come meanwhile");
    const { id, operators } = this.latest;
    check(placeOf(onward, id) >= 0 || this.confirmed.has(restart.id) || countApprovals(chainId, operators, terms) >= Math.max(1, operators.threshold),
      `the restart ${restart.id} gives up later handovers, and the operators whom those appoint have not signed it`);
    const place = { height: header.height, timeMs: header.timeMs, cut: { terms, restart } };
    this.entries = [...trial, ...(started ? [{ ...place, table: started }] : []), { ...place, table, handover: bytes }];
    this.forgetAbove(restart.common);
    this.stopIfUnconfirmed();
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
    const handovers = this.entries.flatMap(({ handover }) => (handover ? [toHex(handover)] : []));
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
    const listAfter = async (afterEpoch: number): Promise<{ handovers: Uint8Array[]; more?: boolean }> => {
      const { handovers = [], more } = JSON.parse(await ask(JSON.stringify({ afterEpoch })));
      return { handovers: handovers.map(({ proof }: { proof: string }) => fromBase64(proof)), more };
    };
    const take = async (handovers: Uint8Array[]) => {
      for (const bytes of handovers) await this.checkNotDenied(bytes);
      for (const _ of this.extending(handovers)) await this.nextTurn();
    };
    for (let had; had !== this.latest;) {
      had = this.latest;
      const page = await listAfter(had.epoch);
      try {
        await take(page.handovers);
        if (!page.more) return;
      } catch (error) {
        const rivals = error instanceof OtherBase && (await this.findRestart(listAfter));
        if (!rivals) throw error;
        await take(rivals);
      }
    }
  }

  /** checkNotDenied throws for a restart that credible nodes have not taken. Only they can tell whether the ledger still takes its signers' word. */
  private async checkNotDenied(bytes: Uint8Array): Promise<void> {
    const terms = unlessInvalid(() => readHandover(bytes).terms); // The handovers before a malformed one still count.
    if (!terms || placeOf(this.entries, terms.id) >= 0 || this.confirmed.has(toHex(terms.id))) return;
    const id = toHex(terms.id);
    const shows = (answer: string) => (JSON.parse(answer).handovers ?? []).slice(0, 1).some(({ proof }: { proof: string }) => equal(readHandover(fromBase64(proof)).id, terms.id));
    if (!(await this.isDenied?.(id, JSON.stringify({ afterEpoch: terms.epoch - 1 }), shows))) return;
    throw new Error(`it shows the restart ${id}, which nodes with a third of stake have not taken. If the operators have announced this very id, confirm it`);
  }

  /** findRestart gives the handovers that a node has and this history lacks, if they lead to a restart. */
  private async findRestart(listAfter: (epoch: number) => Promise<{ handovers: Uint8Array[]; more?: boolean }>): Promise<Uint8Array[] | undefined> {
    const unknown: Uint8Array[] = [];
    for (let after = this.lastRestart, size = 0; size < maxRivalBytes;) {
      const { handovers, more } = await listAfter(after);
      for (const { bytes, id, change, terms } of handovers.map(readHandover)) {
        check(change.epoch > after, "the handovers are out of order");
        after = change.epoch;
        if (placeOf(this.entries, id) >= 0) continue;
        unknown.push(bytes);
        size += bytes.length;
        if (terms) return unknown;
      }
      if (!more || handovers.length === 0) break;
    }
    return undefined;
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
    check(electorate % 2 === 0 || this.entries[place].cut?.terms.epoch !== epoch, `the table of epoch ${epoch} never voted jointly`);
    const voting = this.entries.slice(place - (electorate % 2), place + 1);
    const successor = this.entries.at(place + 1);
    check(voting[0].height === 0n || height > voting[0].height, `the table of epoch ${epoch} was not yet in force at height ${height}`);
    // Before a restart it is checkKept that bounds the height, since a header that is given up may still bear witness to its parent.
    check(!successor || ((successor.cut || height < successor.height) && timeMs <= successor.timeMs), `the table of epoch ${epoch} had retired before this block`);
    return voting.map(({ table }) => table);
  }

  /** checkKept throws if a restart has given up any of some blocks. */
  checkKept(...headers: Header[]): void {
    for (const { terms, restart } of this.cuts) {
      const lost = headers.find((header) => !keeps(terms, header));
      if (!lost) continue;
      // A key that the ledger has revoked may have signed it.
      throw this.confirmed.has(restart.id) ? new GivenUp(restart, lost.height) : new Unproven(restart, lost.height, false, true);
    }
  }

  /** witnessLostIn gives the first restart that has given up a proof's last header, if any has. */
  witnessLostIn(last: Header): Restart | undefined {
    return this.cuts.find(({ terms }) => !keeps(terms, last))?.restart;
  }

  /** baseIn gives the place of a restart's base among a proof's headers, if they lead on from it to a table that the restart has dropped. The proof then ends there. */
  baseIn(headers: Header[]): { place: number; epoch: number } | undefined {
    const { electorate } = headers.at(-1)!;
    if (this.entries.some(({ table, cut }) => table.epoch === epochOf(electorate) && (electorate % 2 === 0 || cut?.terms.epoch !== table.epoch))) return undefined;
    const places = this.cuts.map(({ terms }) => ({ place: headers.findIndex(({ hash }) => equal(hash, terms.base.hash)), epoch: terms.epoch }));
    return places.find(({ place, epoch }) => electorate < 2 * epoch && place > 0 && place < headers.length - 1);
  }

  /** unlistedIn gives the first restart that can't tell whether it keeps the block that some headers prove. */
  unlistedIn(headers: Header[]): Restart | undefined {
    const isKept = (header: Header) => !this.witnessLostIn(header);
    return this.restarts.find(({ mayGoDeeper, epoch, common }) => mayGoDeeper && !headers.some((each) => epochOf(each.electorate) >= epoch || (each.height > common && isKept(each))));
  }

  /** hasVotedAfter reports whether an electorate has ever had the vote on a block's children. */
  hasVotedAfter(parent: Header, electorate: number): boolean {
    return electorate === (parent.height % 2n === 0n ? parent.next : parent.electorate) ||
      this.cuts.some(({ terms }) => electorate === 2 * terms.epoch && equal(parent.hash, terms.base.hash));
  }

  /** checkVouchedFor throws unless a certificate without signers is of a restart's base. It gives the first such restart's epoch. */
  checkVouchedFor(certificate: Certificate, kind: Quorum["kind"], header: Header): number {
    check(["seal", "execute"].includes(kind) && equal(certificate.statement, statement(kind, header)), `the ${kind} certificate has no signers`);
    const cut = this.cuts.find(({ terms }) => equal(terms.base.hash, header.hash));
    if (cut) return cut.terms.epoch;
    throw new MissingHandover(this.latest.epoch, this.latest.epoch + 1, "only a restart can vouch for it");
  }
}
