// What a desk calls: docs/api.md.

import { randomBytes } from "@noble/hashes/utils.js";
import { type Authorisation, openAuthorisation } from "./authorisation.js";
import type { Calendar } from "./calendar.js";
import { Desk } from "./desk.js";
import { RefUsed, Undecided } from "./errors.js";
import { type Cursor, type FeedOutcome, type FeedPage, checkKept, checkRestarts } from "./feed.js";
import type { FinalBlock } from "./finality.js";
import { Freshness } from "./freshness.js";
import type { Genesis } from "./genesis.js";
import { type Draft, type Instruction, type Signer, type Terms, checkDraft, complete, inSigningOrder, madeUpAt, madeUpPrefix, outlivesGiveUp, refOf, signingOf, under, validate } from "./instruction.js";
import { findJoint, isAlive, untilStopsJoint, voidCoversJointFrom } from "./joint.js";
import { Listing, type OpenTradePage, type TradeFilter } from "./listing.js";
import { learnNewestBlock } from "./newest.js";
import { type Archive, type Connections, Nodes, againIfBehind, restMs, sleep, waitMs } from "./nodes.js";
import { Order } from "./order.js";
import { type Ending, type Receipt, type Step, Verifier, usedItsRef } from "./receipt.js";
import { type Asset, type Member, parseAsset, parseMember } from "./register.js";
import { type FeedOptions, FeedReader } from "./sources.js";
import { type Statement, openProof, openStatement, readList } from "./statement.js";
import { newestReceipt } from "./steps.js";
import type { OpenTrade } from "./trades.js";
import { firstUser } from "./users.js";
import { check, checkNames, checkRecord, fromBase64, toBase64URL } from "./wire.js";

/** Give a verifier that has your handovers, such as loadVerifier's. With only a genesis, each run starts from there. */
export type ClientOptions = ({ verifier: Verifier } | { genesis: Genesis }) & Connections & {
  /** Keys that need only the role `read`. The client sends and follows their members' instructions with them, so give one if you sign elsewhere. */
  readers?: Signer[];
  /** The ids of the restarts that you accept, beside those that the verifier has. At any other the client stops, with UnconfirmedRestart. */
  confirmedRestarts?: string[];
  /**
   * Reads then answer as of the newest block in reach, however old: call `newest` first to learn how old. That gives answers in a stall, and
   * saves fetching a block. It is off by default, because an answer may then lack what has been confirmed. Turn it on for a dashboard. See journal/fresh-reads.md.
   */
  allowStale?: boolean;
};

export interface TransferOptions {
  /** When to stop waiting, and throw Undecided. By default that is after a minute. */
  signal?: AbortSignal;
  /** It gets the newest step whenever there is a newer one, so it may miss a step that another follows closely. */
  onStep?: (step: Step) => void;
}

const maxRegistered = 1 << 20;
const defaultWaitMs = 60_000;
/** Enough for two checkpoints, with the default parameters. */
const statementWaitMs = 150_000;
/** For all the pages of a statement. The longest has 1,024, and is read twice. */
const statementPagesMs = 30 * 60_000;
/** How much of a node's pages is kept, until the true list is known to be longer. Otherwise one liar could fill the memory. */
const firstAllowance = 32 << 20;

/** An instruction that was signed this recently counts as signed as it is sent. */
const freshSignatureMs = 500;

/** A signature with this time needs a dispatch, which gives the true one. */
const sentLater = 1n;

const wasSignedEarlier = ({ signatures }: Instruction): boolean =>
  signatures[0].signedAt !== sentLater && signatures.every(({ signedAt }) => signedAt < Date.now() - freshSignatureMs);

/** stands is false of a draft's signature that its member's key must replace. One that lacks the key's ref would be out of reach of its void. */
const stands = ({ keyVersion, own }: Instruction["signatures"][number], key?: Signer): boolean =>
  !key || (keyVersion === key.keyVersion && (!key.own || (own?.ref === key.own.ref && own.checked >= key.own.checked)));

/** Client believes proofs. Where there can be none, it believes the desk's own nodes, or nodes with a third of stake,
 * and only as of a block of the present: any other read throws Stale. */
export class Client {
  readonly verifier: Verifier;
  private readonly nodes: Nodes;
  private readonly desk: Desk;
  private readonly readers: Signer[];
  private readonly allowStale: boolean;

  constructor(options: ClientOptions) {
    this.verifier = "verifier" in options ? options.verifier : new Verifier(options.genesis);
    check(this.verifier.genesis.format === 2, "the genesis file is of format 1, which serves only to verify old proofs: get the one that `tidewater migrate` has made");
    this.verifier.history.confirm(...(options.confirmedRestarts ?? []));
    this.nodes = new Nodes(this.verifier, options);
    this.readers = options.readers ?? [];
    this.allowStale = options.allowStale ?? false;
    this.desk = new Desk(this.nodes);
  }

  /** fetchHandovers takes in all that a node has. The client does so by itself whenever it needs one. */
  fetchHandovers(node: string, signal = AbortSignal.timeout(waitMs)): Promise<void> {
    return this.nodes.fetchHandovers(node, signal);
  }

  /**
   * transfer signs some terms, or adds to a draft's signatures, and waits for the verified ending of those very terms, through any
   * outage. Read its outcome: a refusal has a receipt too. To call it again is always safe, and gets the first answer.
   * The chain's time can lag, so an instruction that has expired is sent only once a final block is dated after that. One that was
   * signed earlier waits for a block of about the present, so that it can't count as of a time before it was sent.
   */
  async transfer(wanted: Terms | Draft, keys: Signer | Signer[], options: TransferOptions = {}): Promise<Ending> {
    if (!options.signal) checkRecord(options, "options");
    const { signal = AbortSignal.timeout(defaultWaitMs), onStep } = options;
    const [draft, given]: [Draft, Signer[]] = ["terms" in wanted ? wanted : { terms: wanted }, Array.isArray(keys) ? keys : [keys]];
    checkDraft(draft);
    checkNames(options, "options", ["signal", "onStep"]);
    const signers = given.filter(({ member }, i) => i === given.findIndex((each) => each.member === member));
    const keyOf = (member: bigint) => signers.find((each) => each.member === member);
    const fixed = draft.signatures?.some(({ member, own }) => own !== undefined || !keyOf(member)) ?? false;
    const signatures = fixed ? draft.signatures!.filter((signature) => stands(signature, keyOf(signature.member))) : [];
    const instruction = complete({ terms: draft.terms, checked: fixed ? draft.checked : undefined, expiry: draft.expiry, signatures });
    const { terms, expiry } = instruction;
    const toSign = signers.filter(({ member }) => !signatures.some((each) => each.member === member)).map((signer) => signingOf(signer, 0n));
    validate({ ...instruction, signatures: toSign.length > 0 ? inSigningOrder(terms, [...signatures, ...toSign]) : signatures });
    check(!outlivesGiveUp(instruction), "expiry is after the give-up time, so this copy could settle after that: have it signed again with no later expiry");
    const sentAtMs = Date.now();
    if (expiry < sentAtMs && !(await this.nodes.awaitTime(expiry, signal))) {
      throw new Undecided("it has expired by this clock, and was not sent, since no final block is dated that late yet");
    }
    const earliest = BigInt(sentAtMs - this.verifier.history.latest.parameters.clock_tolerance_ms);
    if (toSign.length === 0 && wasSignedEarlier(instruction) && !(await this.nodes.awaitTime(earliest - 1n, signal))) {
      throw new Undecided("it was signed earlier, and was not sent, since the chain's time is behind this clock");
    }
    const [order, freshness] = [new Order(instruction, signers, this.readers, fixed, signal, onStep, sentAtMs), this.beginRead()];
    try {
      return await this.desk.carryOut(order);
    } catch (error) {
      if (!(error instanceof RefUsed) || error.first.status === "final") throw error;
      throw new RefUsed(await newestReceipt(this.nodes, freshness, order.reader!, error.first, signal), terms);
    }
  }

  /** submit is transfer without keys. An old ref may then stay undecided. Unless the client has one of `readers` for it, an open trade must be asked about again and again. */
  submit(instruction: Instruction, signal?: AbortSignal, onStep?: (step: Step) => void): Promise<Ending> {
    return this.transfer(instruction, [], { signal, onStep });
  }

  /**
   * void gives the receipt of whatever has used one of the signer's refs, as its sender or a cosigner. If that is of the kind VOID, nothing has settled under the ref, and nothing ever will.
   * From protocol version 5 that covers what the signer has signed together with another sender of that ref. If the ledger says that such an instruction may have entered,
   * void reads the history. It gives that one's receipt if it is open or has moved anything, and throws Undecided if it can't tell.
   */
  async void(signer: Signer, ref: string, signal?: AbortSignal): Promise<Receipt> {
    const beganMs = Date.now();
    const first = await this.transfer({ kind: "VOID", ref, by: signer.member }, signer, { signal }).catch((error: unknown) => {
      if (error instanceof RefUsed) return error.first;
      throw error;
    });
    if (isAlive(first) || !await this.stopJoint(signer, ref, first, beganMs, signal)) return first;
    const history = this.feed(signer, { signal: signal ?? AbortSignal.timeout(defaultWaitMs) });
    return await findJoint(history, signer, ref, this.verifier.history.hasHadOperator(signer.member)) ?? first;
  }

  /** stopJoint stops what a member has signed together with another sender of a ref, and says whether any may have entered.
   * A VOID has done both only if it is of this call: once the ledger has forgotten an earlier one, it lets later signatures in. */
  private async stopJoint(signer: Signer, ref: string, first: Receipt, beganMs: number, signal?: AbortSignal): Promise<boolean> {
    const { terms, signatures } = first.instruction;
    if (terms.kind === "VOID" && signatures[0].signedAt >= beganMs && this.verifier.genesis.version >= voidCoversJointFrom) return first.file.outcome !== "cancelled";
    await this.nodes.recentHeight(signal ?? AbortSignal.timeout(defaultWaitMs)); // An old receipt doesn't show today's version.
    if (this.verifier.history.latest.version < voidCoversJointFrom) return false;
    const own = await this.newRef(signal, signer.keyVersion >= firstUser ? signer : undefined);
    const { outcome } = await this.transfer({ kind: "RESERVE", ref: own, by: signer.member, target: ref, until: untilStopsJoint }, signer, { signal });
    if (outcome === "not open") throw new Undecided("undecided: the ref is not one that this user may use: void it with a key that may");
    if (outcome !== "settled" && outcome !== "not permitted") throw new Undecided(`undecided: the question about the ref was ${outcome}`);
    return outcome !== "settled";
  }

  /** cosigner is `under` for a ref that doesn't rise. It looks for the ref in the signer's history, and vouches for what that proves. */
  async cosigner(signer: Signer, ref: string, signal = AbortSignal.timeout(defaultWaitMs)): Promise<Signer> {
    const checked = await this.desk.checkedOf(signer, ref, signal);
    return under(signer, ref, checked > madeUpAt(ref) ? checked : madeUpAt(ref));
  }

  /** newRef makes up a ref that needs no older history: ~, a final height, a dot and 22 random characters. Keep it until you have its answer.
   * A user that is held to a prefix must give its signer, since its made-up refs end in its number. */
  async newRef(signal = AbortSignal.timeout(defaultWaitMs), user?: Signer): Promise<string> {
    const number = user?.keyVersion.toString(16).padStart(6, "0") ?? "";
    return `${madeUpPrefix(this.verifier.history.checkedAt(await this.nodes.recentHeight(signal)))}.${toBase64URL(randomBytes(16)).slice(number.length)}${number}`;
  }

  /** feed gives the signer's history page by page, each proven to be true and to leave nothing out. It looks for an archive if it must.
   * Unless it follows, it ends at a fresh block, or throws Stale after the pages that there are. */
  async *feed(signer: Signer, options: FeedOptions = {}): AsyncGenerator<FeedPage> {
    if (!options.signal) checkRecord(options, "options");
    checkNames(options, "options", ["from", "detail", "follow", "signal"]);
    checkRecord(options.from ?? {}, "from");
    checkNames(options.from ?? {}, "a cursor", ["number", "height", "timeMs", "restarts"]);
    checkKept(this.verifier.genesis, options.from ?? {});
    const [freshness, { history }] = [this.beginRead(), this.verifier];
    if (!options.follow || history.restarts.length < history.confirmedCount) await learnNewestBlock(this.nodes, options.signal ?? AbortSignal.timeout(defaultWaitMs));
    checkRestarts(history, options.from ?? {});
    const last = yield* new FeedReader(this.nodes, signer, options).pages();
    await freshness.reach(options.signal);
    if (this.allowStale || last.head.timeMs >= this.nodes.chainTimeMs) return;
    yield* new FeedReader(this.nodes, signer, { ...options, from: last.next }).pages();
  }

  private beginRead(): Freshness {
    return new Freshness(this.nodes, this.allowStale);
  }

  /** newest gives the newest final block in reach, however old. No later read is older. */
  async newest(signal = AbortSignal.timeout(waitMs)): Promise<FinalBlock> {
    await this.nodes.recentHeight(signal);
    return this.nodes.newest ?? this.newest(signal); // A handover has voided it meanwhile.
  }

  /** freshAt waits for a fresh block from some nodes, and gives the check of their answers' heights. */
  private async freshAt(nodes: string[], signal: AbortSignal): Promise<(height?: string) => void> {
    await this.beginRead().reach(signal, nodes);
    return this.nodes.freshness();
  }

  /** freshHeight gives the least height of which a read may be true. */
  private async freshHeight(node: string, signal?: AbortSignal): Promise<bigint> {
    await this.beginRead().reach(signal, [node]);
    return this.allowStale ? 1n : this.verifier.history.verifiedHeight;
  }

  /** outcomes follows the feed receipt by receipt. To resume after one, start from its `next`. */
  async *outcomes(signer: Signer, from: Cursor, signal?: AbortSignal): AsyncGenerator<FeedOutcome & { next: Cursor }> {
    for await (const page of this.feed(signer, { from, detail: "receipts", follow: true, signal })) {
      for (const outcome of page.outcomes) yield { ...outcome, next: { ...page.next, number: outcome.number + 1n } };
    }
  }

  /** assets lists the register's bonds and currencies, or only one. It needs no key, and is only that node's word. */
  async assets(node: string, asset?: string, signal = AbortSignal.timeout(3 * waitMs)): Promise<Asset[]> {
    return (await this.listRegister(node, "ListAssets", "assets", { asset }, signal)).map(parseAsset);
  }

  /** members is like assets. */
  async members(node: string, signal = AbortSignal.timeout(3 * waitMs)): Promise<Member[]> {
    return (await this.listRegister(node, "ListMembers", "members", {}, signal)).map(parseMember);
  }

  /** calendar gives the genesis file's, with the holidays and cut-offs that a node says the operators have set since. */
  async calendar(node: string, signal = AbortSignal.timeout(3 * waitMs)): Promise<Calendar> {
    const checkFresh = await this.freshAt([node], signal);
    const { holidays = [], cutOffs = [] } = await this.callNotBehind(node, "ListHolidays", {}, checkFresh, signal);
    return this.verifier.genesis.calendar.with(holidays, cutOffs);
  }

  private callNotBehind(node: string, method: string, request: object, checkFresh: (height?: string) => void, signal: AbortSignal): Promise<any> {
    return againIfBehind(async () => {
      const page = await this.nodes.call(node, method, request, signal);
      checkFresh(page.height);
      return page;
    });
  }

  private async listRegister(node: string, method: string, field: string, request: object, signal: AbortSignal): Promise<Record<string, any>[]> {
    const checkFresh = await this.freshAt([node], signal);
    let rows: Record<string, any>[] = [];
    for (let skip: number | undefined = 0; skip !== undefined;) {
      const page = await this.callNotBehind(node, method, { ...request, skip }, checkFresh, signal);
      check((rows = rows.concat(page[field] ?? [])).length <= maxRegistered, "the node lists more than the register can hold");
      skip = page.nextSkip || undefined;
    }
    return rows;
  }

  /** authorisation fetches and verifies the proof of who signed the instruction that used a ref. The signer must be a party to it. */
  async authorisation(archive: Archive, signer: Signer, of: { sender: bigint; ref: string }, signal = AbortSignal.timeout(waitMs)): Promise<Authorisation> {
    const token = await this.nodes.token(signer, archive.validator);
    const answer = await this.nodes.call(archive.node, "GetAuthorisation", { sender: String(of.sender), ref: of.ref }, signal, token, undefined, this.beginRead().askedMs);
    const proof = await this.nodes.proven(archive.node, signal, () => openAuthorisation(this.verifier, fromBase64(answer.authorisation)));
    const { receipt } = proof;
    check(refOf(receipt.instruction, of.sender) === of.ref && usedItsRef(this.verifier.genesis, receipt), "the authorisation is of another instruction");
    return proof;
  }

  /**
   * statement fetches the signer's positions from a relay or an observer, and verifies that they are true and complete. It waits until they
   * are of at least the given height, or else of a fresh block. Only checkpoints have proofs, so that takes up to one and a half of their intervals.
   * With the height 1 it takes the node's newest, however old.
   */
  async statement(from: Archive, signer: Signer, least?: bigint, given?: AbortSignal): Promise<Statement> {
    const atLeastHeight = least ?? (await this.freshHeight(from.node, given));
    const within = (ms: number) => given ?? AbortSignal.timeout(ms); // In AbortSignal.any, Node 20 may collect a timeout before it fires.
    const [waiting, whole] = [within(statementWaitMs), within(statementPagesMs)];
    const ask = async (height: bigint | string, skip: number) => {
      (skip === 0 ? waiting : whole).throwIfAborted();
      const signal = skip === 0 ? waiting : within(3 * waitMs);
      return this.nodes.call(from.node, "GetStatement", { height: String(height), skip }, signal, await this.nodes.token(signer, from.validator));
    };
    let first = await ask(atLeastHeight, 0);
    while (BigInt(first.height ?? 0) === 0n) {
      await sleep(restMs);
      first = await ask(atLeastHeight, 0);
    }
    const proof = fromBase64(first.proof);
    const read = (allowance: number) => readList(first, (skip) => ask(first.height, skip), allowance);
    const checkWanted = ({ member, height }: { member: bigint; height: bigint }) =>
      check(member === signer.member && height >= atLeastHeight, "the statement is another member's, or older than was asked for");
    let list = await read(firstAllowance);
    if (list.size > firstAllowance) { // So long a list is kept only once it has been found true.
      checkWanted(await this.nodes.proven(from.node, within(statementWaitMs), () => openProof(this.verifier, proof, list.hash)));
      list = await read(list.size);
    }
    const statement = await this.nodes.proven(from.node, within(statementWaitMs), () => openStatement(this.verifier, proof, list.kept));
    checkWanted(statement);
    if (!this.nodes.isByRetiredTable(statement)) return statement;
    waiting.throwIfAborted();
    await sleep(restMs); // That table's keys may have been stolen since. The next checkpoint has a newer proof.
    return this.statement(from, signer, statement.height + 1n, waiting);
  }

  /**
   * openTrades lists the signer's open trades, oldest first, and those that it is asked to match. The list has no proof, so give a node
   * of your own, or relays with a third of stake between them. If they list different trades, as they may just after a block, it throws Undecided.
   */
  async openTrades(at: Archive | Archive[], signer: Signer, counterparty?: bigint, signal?: AbortSignal): Promise<OpenTrade[]> {
    const pages: OpenTrade[][] = [];
    for await (const { trades } of this.openTradePages(at, signer, { counterparty }, signal)) pages.push(trades);
    return pages.flat();
  }

  /** openTradePages is openTrades a page at a time, for a book of any size. Other members can add to it. */
  async *openTradePages(at: Archive | Archive[], signer: Signer, filter: TradeFilter = {}, signal?: AbortSignal): AsyncGenerator<OpenTradePage> {
    checkNames(filter, "a filter", ["counterparty", "refs"]);
    await this.beginRead().reach(signal, [at].flat().map(({ node }) => node));
    yield* new Listing(this.nodes, [at].flat(), signer, filter, signal).pages();
  }
}
