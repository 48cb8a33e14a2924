// Submitting with failover, over the JSON form of docs/api.md.

import { listedNodes, nodeOf, relayNodes } from "./addresses.js";
import { type Authorisation, verifyAuthorisation } from "./authorisation.js";
import { Followers, putLast } from "./followers.js";
import type { Genesis } from "./genesis.js";
import { MissingHandover } from "./history.js";
import { type Instruction, type Signer, encodeInstruction, sameTerms, sender, validate } from "./instruction.js";
import { type Ending, type Receipt, type Step, type StepName, Verifier } from "./receipt.js";
import { type Question, SharedCalls } from "./sharing.js";
import { type Statement, openProof, openStatement, readList } from "./statement.js";
import { type OpenTrade, parseOpenTrade } from "./trades.js";
import { type Speaker, Trust } from "./trust.js";
import { check, fromBase64, join, toBase64, u32, u64 } from "./wire.js";

/** Post sends a JSON body and gives the answer's. It throws unless the status is 200. If it knows a node by its key and not by its URL, it must pass that key to identified. */
export type Post = (url: string, body: string, signal: AbortSignal, headers?: Record<string, string>, identified?: (key: string) => void) => Promise<string>;

/** An Archive is a node that keeps all history. */
export interface Archive {
  /** As https://host:port. */
  node: string;
  /** Its index in the stake table, or its observerNumber. Don't take the node's word for it: a token for another's index would let it read there as you. */
  validator: number;
}

/** Give a verifier that has your handovers, such as loadVerifier's. With only a genesis, each run starts from there. */
export type ClientOptions = ({ verifier: Verifier } | { genesis: Genesis }) & Connections;

interface Connections {
  /**
   * The text of addresses.csv: the client then uses whichever are the relays, as the table changes.
   * Or a fixed list of https://host:port, such as your own observers. A leaf among them only wastes a try.
   */
  nodes: { addresses: string } | string[];
  /**
   * Those of the nodes that you run, or trust as if you did. Their word needs no proof. With pinnedPost give
   * their keys, in hexadecimal, since any validator could answer at an address. With fetch give their URLs.
   * A query then takes one call, and not a third of stake; we have not measured the wait that this saves. There are none by
   * default, because a node that is believed wrongly can get a payment made twice. See journal/credible-nodes.md.
   */
  own?: string[];
  /** By default fetch, which needs nodes with ordinary certificates. See pinnedPost for the others. */
  post?: Post;
  /** How long an instruction may go unanswered before six nodes have it. By default, long enough for a block to have passed it over. */
  patienceMs?: number;
}

/**
 * Rejected means that credible nodes turned the instruction away in their admission check. That comes
 * with no proof, but it uses up no ref, so correct it and send it again under the same ref.
 */
export class Rejected extends Error {
  override name = "Rejected";

  constructor(readonly field: string, readonly problem: string) {
    super(`${field}: ${problem}`);
  }
}

/** TooOld means that the signing time is older than the refs that the ledger remembers. An archive has the receipt, if there is one. */
export class TooOld extends Error {
  override name = "TooOld";
}

/** Terms without a signing time work until the network first forgets refs, so the mistake may show only long after it was made. */
const adviceOnStamp = ". It has no stamp, which means 1970: give each new instruction `stamp: BigInt(Date.now())`, and keep it for retries";

/** Undecided means that the caller stopped waiting, or that what the nodes say has no proof and they are too few to believe. It may still settle: send it again to find out. */
export class Undecided extends Error {
  override name = "Undecided";
}

/** Behind means that a node's word is older than what the client has verified, and so counts for nothing. */
class Behind extends Error {
  override name = "Behind";
}

/** A Listing is a node's open trades as JSON, which takes less memory than its objects. It is "" if they are over the allowance. */
interface Listing { speaker: Speaker; answer: string }

/** Said is what a node said of one instruction. */
interface Said { status: any; finalHeight?: string }

/** An instruction starts at two nodes, so that losing one costs no time. */
const firstCopies = 2;
/** It has gone to four more each time that a block must have passed it over. */
const copiesPerWait = 4;
/** A relay that is cut off looks like one that waits for a block. So the copies go out meanwhile, one by one, but no closer than this. */
const minCopyGapMs = 640;
const maxCopies = 16;
/** Beyond a block interval, for an instruction to reach the proposer and its block to be decided. */
const decisionMs = 1_200;
const waitMs = 10_000;
/** A call returns when all its instructions are done. One that is shared waits less, so that a slow one holds the others up little. */
const sharedWaitMs = 3_000;
/** Open trades are asked about for as long as they stay open, so a call that they share waits longer. An ending may be held up for that long. */
const followingWaitMs = 5_000;
/** New instructions are in a hurry. Open trades take fewer and fuller calls, and never one of theirs. */
const submissionSharing = { gatherMs: 50, maxShared: 64 };
const openTradeSharing = { gatherMs: 500, maxShared: 256 };
/** Beyond waitMs, for the answer to travel. */
const graceMs = 2_000;
/** A node that failed is left alone for this long. */
const restMs = 1_000;
/** For so long a node that has taken an instruction keeps the others' rejection from being the answer. */
const holdMs = 6_000;
const tickMs = 100;
/** A desk may have thousands of open trades, and little happens to one between the ends of its calls. */
const openTickMs = 1_000;
/** A node whose list is older than what the client has verified is asked this often. Honest nodes learn of a block at slightly different times. */
const staleTries = 4;
const lagMs = 300;
/** Enough for two checkpoints, with the default parameters. */
const statementWaitMs = 150_000;
/** For all the pages of a statement. The longest has 1,024, and is read twice. */
const statementPagesMs = 30 * 60_000;
/** Enough for a clock that is a little off. */
const tokenLifeMs = 300_000;
/** Room for a page of any listing, with the longest finality proof. */
export const maxAnswerBytes = 8 << 20;
/** How much of a node's pages is kept, until the true list is known to be longer. Otherwise one liar could fill the memory. */
const firstAllowance = 32 << 20;

const unconfirmed = "unconfirmed: that takes a node of your own, or nodes with a third of stake";

/** Why calls are aborted once another has brought the answer. */
const answered = new Error("the search has ended");

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

const fetchPost: Post = async (url, body, signal, headers) => {
  const response = await fetch(url, { method: "POST", headers: { "Content-Type": "application/json", ...headers }, body, signal });
  const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
  let answer = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    answer += chunk.value;
    if (answer.length > maxAnswerBytes) return reader.cancel().then(() => Promise.reject(new Error("its answer is too long")));
  }
  if (!response.ok) throw new Error(`${response.status} ${answer}`);
  return answer;
};

/** Client believes proofs. Where there can be none, it believes the desk's own nodes, or nodes with a third of stake. */
export class Client {
  readonly verifier: Verifier;
  /** The nodes, in the order to try them with a new instruction. */
  private readonly line: string[] = [];
  private readonly followers = new Followers();
  /** The text of addresses.csv, if the line follows the table, and the epoch that it was made for. */
  private readonly addresses?: string;
  private linedUpFor = -1;
  private searchedAt = -Infinity;
  /** The latest time that awaitTime has proved, with the last epoch that was known then, how often it has asked, and when it last did. */
  private provenTime = { timeMs: 0n, epoch: 0 };
  private timeAsks = 0;
  private askedTimeAt = -Infinity;
  private readonly post: Post;
  private readonly submitting = new SharedCalls<Said>(submissionSharing);
  private readonly following = new SharedCalls<Said>(openTradeSharing);
  private readonly trust: Trust;
  private readonly patienceMs: number;

  constructor(options: ClientOptions) {
    const { nodes, post = fetchPost } = options;
    this.verifier = "verifier" in options ? options.verifier : new Verifier(options.genesis);
    if (Array.isArray(nodes)) this.line.push(...new Set(nodes));
    else this.addresses = nodes.addresses;
    this.followers.lineUp(this.line);
    this.followTable();
    check(this.line.length > 0, "a client needs at least one node");
    for (const node of this.line) check(URL.canParse(node), `${node} is not a URL`);
    this.post = post;
    const listed = this.addresses === undefined ? new Map<number, string>() : listedNodes(this.addresses);
    this.trust = new Trust(options.own ?? [], () => this.verifier.history.latest, (table, validator) => nodeOf(table, listed, validator));
    this.patienceMs = options.patienceMs ?? this.verifier.history.latest.parameters.block_interval_ms + decisionMs;
  }

  /** followTable keeps the order of the relays that stay, which says which of them have been slow. */
  private followTable(): void {
    const table = this.verifier.history.latest;
    if (this.addresses === undefined || table.epoch === this.linedUpFor) return;
    const relays = relayNodes(table, this.addresses);
    this.linedUpFor = table.epoch;
    if (relays.length === 0) return;
    this.line.splice(0, Infinity, ...new Set([...this.line.filter((node) => relays.includes(node)), ...relays]));
    this.followers.lineUp(relays);
  }

  /** fetchHandovers takes in all that a node has. The client does so by itself whenever it needs one. */
  async fetchHandovers(node: string, signal = AbortSignal.timeout(waitMs)): Promise<void> {
    await this.verifier.history.fetch(node, (request) => this.post(`${node}/tidewater.v1.DeskService/ListHandovers`, request, signal), signal);
    this.followTable();
  }

  /** search asks any validator whether the table has changed, since a relay that fails may have retired, and so may all the others. */
  private search(): void {
    if (this.addresses === undefined || performance.now() - this.searchedAt < restMs) return;
    this.searchedAt = performance.now();
    const nodes = [...listedNodes(this.addresses).values(), ...this.line];
    this.fetchHandovers(nodes[Math.floor(Math.random() * nodes.length)], AbortSignal.timeout(graceMs)).catch(() => {}); // Another is next.
  }

  /** proven verifies something that a node has sent, with whatever handovers that takes. */
  private async proven<T>(node: string, signal: AbortSignal, verify: () => T): Promise<T> {
    try {
      return verify();
    } catch (error) {
      if (!(error instanceof MissingHandover)) throw error;
    }
    await this.fetchHandovers(node, signal);
    return verify();
  }

  /**
   * freshness gives a check for the height at which an answer without a proof was true. An honest node may have been cut off
   * for an hour, so that must be no lower than what has been verified by now. A handover may yet show that to have been forged.
   */
  private freshness(): (height?: string) => void {
    const { history } = this.verifier;
    const floor = history.verifiedHeight;
    return (height = "0") => {
      if (BigInt(height) < floor && BigInt(height) < history.verifiedHeight) throw new Behind(`it is at height ${height}, behind ${floor}`);
    };
  }

  /**
   * submit waits for the verified ending of these very terms, through any outage, until the signal
   * aborts. Read its outcome: a refusal has a receipt too. Meanwhile onStep gets the newest step
   * whenever there is a newer one, so it may miss a step that another follows closely.
   * The chain's time can lag, so an instruction that has expired is sent only once a final block is dated after that.
   */
  async submit(instruction: Instruction, signal = AbortSignal.timeout(60_000), onStep?: (step: Step) => void): Promise<Ending> {
    validate(instruction);
    this.followTable();
    const { expiry, terms: { schedule } } = instruction;
    const deadline = schedule?.giveUp && schedule.giveUp < expiry ? schedule.giveUp : expiry;
    if (deadline < Date.now()) await this.awaitTime(deadline, signal);
    const checkFresh = this.freshness();
    const encoded = toBase64(encodeInstruction(instruction));
    const ask = (speaker: Speaker, steppedAt: () => bigint, abort: AbortSignal) => this.ask(speaker, instruction, encoded, steppedAt, checkFresh, abort).catch((error) => {
      if (!(error instanceof Rejected) && abort.reason !== answered) this.search();
      throw error;
    });
    return new Search(this.line, this.followers, this.trust, this.patienceMs, ask, signal, onStep).run();
  }

  /** The chain's time, as far as it is proven. A handover voids that, since the table that it retires may have forged it. */
  private get chainTimeMs(): bigint {
    return this.provenTime.epoch === this.verifier.history.latest.epoch ? this.provenTime.timeMs : 0n;
  }

  /** awaitTime returns once a final block is proven to be dated after a time. It asks one node after another, without waiting for a silent one. */
  private async awaitTime(timeMs: bigint, signal: AbortSignal): Promise<void> {
    const ask = async (node: string) => {
      const abort = AbortSignal.timeout(waitMs);
      const { blocks: [{ finality }] } = JSON.parse(await this.post(`${node}/tidewater.v1.DeskService/ListBlocks`, JSON.stringify({ mayBeBehind: true }), abort));
      await this.proven(node, abort, () => {
        const block = this.verifier.verifyBlock(fromBase64(finality));
        if (block.timeMs > this.chainTimeMs) this.provenTime = { timeMs: block.timeMs, epoch: this.verifier.history.latest.epoch };
      });
    };
    while (this.chainTimeMs <= timeMs) {
      if (signal.aborted) throw new Undecided("it has expired by this clock, and was not sent, since no final block is dated that late yet");
      if (performance.now() - this.askedTimeAt >= lagMs) {
        this.askedTimeAt = performance.now();
        ask(this.line[this.timeAsks++ % this.line.length]).catch(() => this.search());
      }
      await sleep(tickMs);
    }
  }

  /** authorisation fetches and verifies the proof of who signed the instruction that used a ref. The signer must be a party to it. */
  async authorisation(archive: Archive, signer: Signer, of: { sender: bigint; ref: string }, signal = AbortSignal.timeout(waitMs)): Promise<Authorisation> {
    const request = JSON.stringify({ sender: String(of.sender), ref: of.ref });
    const headers = { Authorization: `Bearer ${await this.token(signer, archive.validator)}` };
    const answer = JSON.parse(await this.post(`${archive.node}/tidewater.v1.DeskService/GetAuthorisation`, request, signal, headers));
    const proof = await this.proven(archive.node, signal, () => verifyAuthorisation(this.verifier, fromBase64(answer.authorisation)));
    const { receipt } = proof;
    const { terms } = receipt.instruction;
    const usedTheRef = receipt.status === "open" || (receipt.outcome !== "ref already used" && receipt.outcome !== "expired");
    check(sender(terms) === of.sender && terms.ref === of.ref && usedTheRef, "the authorisation is of another instruction");
    return proof;
  }

  /**
   * statement fetches the signer's positions from a relay or an observer, and verifies that they are true and complete. It waits until they
   * are of at least the given height. Only checkpoints have proofs, so that takes up to one and a half of their intervals.
   */
  async statement(from: Archive, signer: Signer, atLeastHeight = 1n, given?: AbortSignal): Promise<Statement> {
    const within = (ms: number) => given ?? AbortSignal.timeout(ms); // In AbortSignal.any, Node 20 may collect a timeout before it fires.
    const [waiting, whole] = [within(statementWaitMs), within(statementPagesMs)];
    const ask = async (height: bigint | string, skip: number) => {
      (skip === 0 ? waiting : whole).throwIfAborted();
      const signal = skip === 0 ? waiting : within(3 * waitMs);
      const headers = { Authorization: `Bearer ${await this.token(signer, from.validator)}` };
      return JSON.parse(await this.post(`${from.node}/tidewater.v1.DeskService/GetStatement`, JSON.stringify({ height: String(height), skip }), signal, headers));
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
      checkWanted(await this.proven(from.node, within(statementWaitMs), () => openProof(this.verifier, proof, list.hash)));
      list = await read(list.size);
    }
    const statement = await this.proven(from.node, within(statementWaitMs), () => openStatement(this.verifier, proof, list.kept));
    checkWanted(statement);
    return statement;
  }

  /**
   * openTrades lists the signer's open trades, oldest first, and those that it is asked to match. The list has no proof, so give a node
   * of your own, or relays with a third of stake between them. If they list different trades, as they may just after a block, it throws Undecided.
   * The list is never older than a block that the client has verified.
   */
  async openTrades(at: Archive | Archive[], signer: Signer, counterparty?: bigint, signal = AbortSignal.timeout(3 * waitMs)): Promise<OpenTrade[]> {
    const checkFresh = this.freshness();
    for (let allowance = firstAllowance; ; allowance *= 4) {
      const trades = await this.agreedTrades([at].flat(), signal, (node, abort) => this.openTradesAt(node, signer, counterparty, allowance, checkFresh, abort));
      if (trades) return JSON.parse(trades).map(parseOpenTrade);
    }
  }

  private async agreedTrades(nodes: Archive[], signal: AbortSignal, list: (node: Archive, signal: AbortSignal) => Promise<Listing>): Promise<string> {
    const said: Listing[] = [];
    const others = new AbortController();
    const ask = (node: Archive, tries = 1): Promise<Listing> =>
      list(node, AbortSignal.any([signal, others.signal])).catch((error) => {
        if (!(error instanceof Behind) || tries === staleTries) throw error;
        return sleep(lagMs).then(() => ask(node, tries + 1));
      });
    const hear = async (node: Archive) => {
      said.push(await ask(node));
      const trades = this.trust.agreed(said, (listed) => listed);
      if (trades === undefined) throw new Error(`${said.length} answered`);
      return trades;
    };
    const trades = await Promise.any(nodes.map(hear)).catch((failure: AggregateError) => {
      throw new Undecided(`${unconfirmed} (${failure.errors.join("; ")})`);
    });
    others.abort(answered);
    return trades;
  }

  private async openTradesAt(at: Archive, signer: Signer, counterparty: bigint | undefined, allowance: number, checkFresh: (height?: string) => void, signal: AbortSignal): Promise<Listing> {
    const headers = { Authorization: `Bearer ${await this.token(signer, at.validator)}` };
    const speaker: Speaker = { node: at.node };
    const identified = (key: string) => check((speaker.key ??= key) === key, "another node answers for a later page");
    let listed = "";
    let pageToken: string | undefined;
    do {
      signal.throwIfAborted();
      if (listed.length > allowance) return { speaker, answer: "" };
      const request = JSON.stringify({ counterparty: counterparty?.toString(), pageToken });
      const page = JSON.parse(await this.post(`${at.node}/tidewater.v1.DeskService/ListOpenTrades`, request, signal, headers, identified));
      checkFresh(page.height);
      if (page.trades?.length) listed += (listed && ",") + JSON.stringify(page.trades).slice(1, -1);
      pageToken = page.nextPageToken;
    } while (pageToken);
    return { speaker, answer: `[${listed}]` };
  }

  private async token(signer: Signer, validator: number): Promise<string> {
    const claims = join([u64(signer.member), u64(signer.keyVersion), u32(validator), u64(Date.now() + tokenLifeMs)]);
    const signature = await signer.sign(join(["tidewater token 1\0", this.verifier.genesis.chainId, claims]));
    return toBase64(join([claims, signature])).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  }

  /** send waits for steps after the lowest of the questions' heights, so that it sleeps through no step that is new to one of them. */
  private async send(node: string, questions: Question[], signal: AbortSignal, identified: (key: string) => void): Promise<Said[]> {
    const instructions = questions.map(({ instruction }) => instruction);
    const afterHeight = questions.map((each) => each.afterHeight).reduce((a, b) => (a < b ? a : b));
    const ifShared = afterHeight > 0n ? followingWaitMs : sharedWaitMs;
    const request = JSON.stringify({ instructions, waitMs: instructions.length > 1 ? ifShared : waitMs, stepsAfterHeight: String(afterHeight) });
    const { statuses, finalHeight } = JSON.parse(await this.post(`${node}/tidewater.v1.DeskService/Submit`, request, signal, undefined, identified));
    return instructions.map((_, i) => ({ status: statuses[i], finalHeight }));
  }

  /** ask gives undefined if the node holds the instruction and has no new receipt, as steppedAt tells by then. It notes the speaker's key. */
  private async ask(speaker: Speaker, instruction: Instruction, encoded: string, steppedAt: () => bigint, checkFresh: (height?: string) => void, signal: AbortSignal): Promise<Receipt | undefined> {
    const [{ node }, afterHeight] = [speaker, steppedAt()];
    const { status, finalHeight } = await (afterHeight > 0n ? this.following : this.submitting).ask(
      node,
      { instruction: encoded, afterHeight, signal, identified: (key) => (speaker.key = key) },
      (questions, abort, identified) => this.send(node, questions, abort, identified),
    );
    if (status.stage === "STAGE_REJECTED" || status.stage === "STAGE_TOO_OLD") checkFresh(finalHeight);
    const advice = instruction.terms.stamp ? "" : adviceOnStamp;
    if (status.stage === "STAGE_REJECTED") {
      const { field, problem } = status.rejection;
      throw new Rejected(field, field === "stamp" ? problem + advice : problem);
    }
    if (status.stage === "STAGE_TOO_OLD") throw new TooOld("too old to say: it can't settle any more, but it may have; ask an archive" + advice);
    // The height has no proof, but a node that lies about it gains no more than by sending no step.
    if (status.stage !== "STAGE_FINAL" && (!status.stepReceipt || status.height === String(steppedAt()))) return undefined;
    check(status.receipt || status.stepReceipt, "the node has pruned the receipt's block");
    const receipt = await this.proven(node, signal, () => this.verifier.verify(fromBase64(status.receipt || status.stepReceipt)));
    check(sameTerms(receipt.instruction.terms, instruction.terms), "the receipt is for other terms");
    return receipt;
  }
}

/** Search is one instruction's tour of the nodes. Sending it again is always safe, so it never asks why one is slow. */
class Search {
  private readonly calls = new Map<string, { speaker: Speaker; call: AbortController }>();
  private readonly restingUntil = new Map<string, number>();
  private readonly rejecting = new Map<string, { speaker: Speaker; answer: Rejected | TooOld }>();
  /** Nodes whose last word was that they took it in. */
  private readonly holding = new Set<string>();
  private readonly startedAt = performance.now();
  private waits = 0;
  private trouble = "no node has answered";
  private resolve!: (result: Ending | Error) => void;
  private ticker?: ReturnType<typeof setInterval>;
  /** The newest step and its height. Once there is one, the wait is no node's fault. */
  private step?: StepName;
  private steppedAt = 0n;
  /** The node that has the extra call about the open trade. It is a steady one if all are. */
  private other = "";
  private ended = false;

  constructor(
    private readonly line: string[],
    private readonly followers: Followers,
    private readonly trust: Trust,
    private readonly patienceMs: number,
    private readonly ask: (speaker: Speaker, steppedAt: () => bigint, signal: AbortSignal) => Promise<Receipt | undefined>,
    private readonly signal: AbortSignal,
    private readonly onStep?: (step: Step) => void,
  ) {}

  async run(): Promise<Ending> {
    const ending = new Promise<Ending | Error>((resolve) => (this.resolve = resolve));
    this.tickEvery(tickMs);
    this.tick();
    const result = await ending;
    clearInterval(this.ticker);
    for (const { call } of this.calls.values()) call.abort(answered);
    if (result instanceof Error) throw result;
    return result;
  }

  private end(result: Ending | Error): void {
    this.ended = true;
    this.resolve(result);
  }

  private tickEvery(ms: number): void {
    clearInterval(this.ticker);
    this.ticker = setInterval(() => this.tick(), ms);
  }

  private tick(): void {
    if (this.signal.aborted) return this.end(new Undecided(`no ending yet: ${this.trouble}`));
    if (this.steppedAt > 0n) return this.follow();
    const waited = performance.now() - this.startedAt;
    if (waited >= (this.waits + 1) * this.patienceMs) this.losePatience();
    this.decide();
    this.widen(this.copiesAfter(waited));
  }

  private copiesAfter(waitedMs: number): number {
    const gapMs = Math.max(minCopyGapMs, this.patienceMs / (copiesPerWait + 1));
    return Math.min(maxCopies, Math.max(firstCopies + copiesPerWait * this.waits, 1 + Math.floor(waitedMs / gapMs)));
  }

  /**
   * losePatience leaves the calls open, but later instructions start elsewhere. Being first with the
   * receipt earns a node nothing, since one that hears the others and is not heard can be that.
   */
  private losePatience(): void {
    this.waits++;
    for (const node of this.calls.keys()) putLast(this.line, node);
  }

  /**
   * follow adds steady nodes while all that are to send the ending may be withholding it. It adds one other in any case,
   * since the table may have changed, and only a node that sends a newer receipt would show that.
   */
  private follow(): void {
    const credible = () => this.trust.credible([...this.calls.values()].map(({ speaker }) => speaker));
    const { steady, inTurn } = this.followers;
    for (const node of this.free(steady)) {
      if (this.calls.size >= firstCopies && credible()) break;
      void this.call(node);
    }
    if ([...this.calls.keys()].some((node) => node === this.other || !steady.includes(node))) return;
    const spare = this.free(inTurn);
    this.other = spare.find((node) => !steady.includes(node)) ?? spare[0] ?? "";
    if (this.other) void this.call(this.other);
  }

  private free(nodes: string[]): string[] {
    const now = performance.now();
    return nodes.filter((node) => !this.calls.has(node) && (this.restingUntil.get(node) ?? 0) <= now);
  }

  private widen(copies: number): void {
    for (const node of this.free(this.line).slice(0, Math.max(0, copies - this.calls.size))) void this.call(node);
  }

  private async call(node: string): Promise<void> {
    const call = new AbortController();
    const deadline = setTimeout(() => call.abort(), waitMs + graceMs);
    const speaker: Speaker = { node };
    this.calls.set(node, { speaker, call });
    const askedAt = performance.now();
    try {
      const receipt = await this.ask(speaker, () => this.steppedAt, call.signal);
      if (receipt?.status === "final") return this.end(receipt);
      if (receipt) this.takeStep(receipt);
      this.holding.add(node);
      this.rejecting.delete(node);
      if (this.step) this.keep(node, this.step, askedAt);
      else this.setAside(node, "it is not final");
    } catch (error) {
      if (this.ended) return;
      this.holding.delete(node);
      if (error instanceof Rejected || error instanceof TooOld) this.rejecting.set(node, { speaker, answer: error });
      if (this.step) this.followers.failed(node);
      this.setAside(node, String(error));
    } finally {
      clearTimeout(deadline);
      this.calls.delete(node);
      if (node === this.other) this.other = "";
      this.decide();
      if (this.steppedAt > 0n && !this.ended) this.tick();
    }
  }

  private takeStep(step: Step): void {
    if (step.block.height <= this.steppedAt || this.ended) return;
    [this.step, this.steppedAt] = [step.step, step.block.height];
    this.tickEvery(openTickMs);
    this.onStep?.(step);
  }

  /** keep leaves a node that has answered about an open trade where it is in the line. Otherwise the silent ones would collect at the front. */
  private keep(node: string, step: StepName, askedAt: number): void {
    this.noteTrouble(node, step);
    this.restingUntil.set(node, askedAt + restMs); // One that has waited needs no rest as well.
    this.followers.answered(node);
  }

  private setAside(node: string, trouble: string): void {
    this.noteTrouble(node, trouble);
    this.restingUntil.set(node, performance.now() + restMs);
    putLast(this.line, node);
  }

  private noteTrouble(node: string, trouble: string): void {
    // A rejection says more than a node that is down.
    if (this.rejecting.size === 0 || this.rejecting.has(node)) this.trouble = `${node}: ${trouble}`;
  }

  /**
   * decide ends the search with a credible rejection. But a node that holds the instruction, or has yet to answer, may be about
   * to settle it. It has that chance for holdMs, or liars could hold the answer back for ever by saying nothing.
   */
  private decide(): void {
    const awaited = [...this.calls.keys()].some((each) => !this.rejecting.has(each)) || this.holding.size > 0;
    if (this.rejecting.size === 0 || this.steppedAt > 0n || (awaited && performance.now() < this.startedAt + holdMs)) return;
    // Too old is the safer answer, so it goes first: a rejection would suggest that it never settled.
    const said = [...this.rejecting.values()].sort((a, b) => Number(b.answer instanceof TooOld) - Number(a.answer instanceof TooOld));
    // Honest nodes may differ on the figures in a reason, such as heights.
    const reason = this.trust.agreed(said, (each) => String(each).replace(/\d+/g, "#"));
    const { speaker, answer } = said.at(-1)!;
    if (reason) this.end(reason);
    else if (this.line.every((node) => this.rejecting.has(node))) this.end(new Undecided(`${unconfirmed}; ${speaker.node} says ${JSON.stringify(answer.message)}`));
  }
}
