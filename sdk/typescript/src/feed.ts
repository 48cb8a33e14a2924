// What a page of a member's feed proves: docs/specification/receipts.md.

import type { FinalBlock } from "./finality.js";
import type { Genesis } from "./genesis.js";
import { type Detail, type Mark, openPage } from "./page.js";
import { type Receipt, type Verifier, receiptByHistory } from "./receipt.js";
import { check } from "./wire.js";

/**
 * A Cursor is a place in a member's history: the first outcome whose number, height and block time are at least these. {} is the start.
 * A restart uses all three again, so `restarts` counts those that the network had had when the cursor was made.
 */
export interface Cursor { number?: bigint; height?: bigint; timeMs?: bigint; restarts?: number }

/** A FeedOutcome is one of a member's outcomes. They are numbered from 0. */
export interface FeedOutcome { number: bigint; receipt: Receipt }

/** A FeedPage is a verified stretch of a member's history, from the cursor that it was opened with. */
export interface FeedPage {
  member: bigint;
  outcomes: FeedOutcome[];
  /** The numbers of outcomes that the node gave only as hashes. A client allows that only to a user, who may be limited to some accounts. */
  withheld: bigint[];
  /** At the detail "keys": those of the refs that the member used at each height, 16 bytes each. */
  keys: { height: bigint; keys: Uint8Array }[];
  /** How many entries it has. Each is up to 1,024 outcomes of one block. */
  entries: number;
  /** How many outcomes the history has by the page's end. That is less than the cursor's number if the node is behind. */
  reached: bigint;
  /** Where to go on from. */
  next: Cursor & { number: bigint };
  /** The block that proves the page, and whether the member has no further outcome up to that. */
  head: FinalBlock;
  atHead: boolean;
  /** No outcome is still to come of a block up to this height or dated before this time, nor one that counts as of a time before this clock's. */
  complete: { height: bigint; timeMs: bigint; clockMs: bigint };
}

const hasPassed = ({ number = 0n, height = 0n, timeMs = 0n }: Cursor, mark: Mark): boolean => mark.outcomes <= number || mark.height < height || mark.timeMs < timeMs;

/** checkKept refuses a cursor that may lie in blocks which a migration gave up, since a history shows those as empty. Only what was kept has a number. */
export function checkKept({ predecessor: old }: Genesis, { number = 0n, height = 0n, timeMs = 0n }: Cursor): void {
  if (!old) return;
  check(number > 0n || height >= old.refsSince || timeMs > old.timeMs,
    `the history before height ${old.refsSince} was given up in a migration: ask from that height, or from a time after ${new Date(Number(old.timeMs)).toJSON()}`);
}

/** checkRestarts refuses a cursor that may be of a chain which a restart has given up, since to read on from it could skip outcomes. */
export function checkRestarts({ restarts: known, confirmedCount: count }: Verifier["history"], { number, height = 0n, timeMs, restarts = 0 }: Cursor): void {
  const isCommon = !number && !timeMs && (height === 0n || (known.length >= count && known.slice(restarts).every(({ common }) => height <= (common | 1n))));
  check(restarts <= count, `the cursor counts ${restarts} restarts of the network, and ${count} are confirmed here`);
  check(restarts === count || isCommon, "the cursor is from before a restart: take back what you have booked from the restart's common height on, or from the start if it mayGoDeeper, and read on from that height. " +
    `If you have chosen the cursor since the last restart, set its \`restarts\` to ${count}`);
}

/** openFeed verifies that a page is true, leaves nothing out from the cursor on, and has the detail. The caller must check its member. */
export function openFeed(verifier: Verifier, finality: Uint8Array, encoded: Uint8Array, from: Cursor, detail: Detail): FeedPage {
  const head = verifier.verifyBlock(finality);
  const page = openPage(encoded, head);
  const [{ member, start, entries, atHead }, { number: first = 0n, height, timeMs }] = [page, from];
  check(hasPassed(from, start) && !(entries.length > 0 && hasPassed(from, entries[0].to)), "the page does not start at the cursor");
  const [last, restarts] = [entries.at(-1), verifier.history.confirmedCount];
  const end = (last?.to ?? start).outcomes;
  const opened: FeedPage = {
    member, outcomes: [], withheld: [], keys: [], entries: entries.length, reached: end, head, atHead,
    next: { number: end > first ? end : first, ...(height !== undefined && { height }), ...(timeMs !== undefined && { timeMs }), ...(restarts > 0 && { restarts }) },
    complete: last && !atHead
      ? { height: last.to.height - 1n, timeMs: last.to.timeMs, clockMs: last.clockMs }
      : { height: head.height, timeMs: head.timeMs, clockMs: page.clockMs },
  };
  entries.forEach((entry, index) => {
    // An outcome from before a migration has no block of its own.
    check(entry.detail === detail || (entry.detail === "outcomes" && detail === "receipts"), "an entry lacks the detail that was asked for");
    if (entry.keys) opened.keys.push({ height: entry.to.height, keys: entry.keys });
    const own = entry.finality && verifier.openBlock(entry.finality);
    check(!own || (own.block.height === entry.to.height && own.block.timeMs === entry.to.timeMs), "an entry has the proof of another block");
    entry.items.forEach(({ leaf, inclusion }, item) => {
      const number = entry.from.outcomes + BigInt(item);
      if (number < first) return;
      if (leaf.length === 0) opened.withheld.push(number);
      else opened.outcomes.push({ number, receipt: own && !own.block.unlistedIn ? own.open(inclusion!) : receiptByHistory(verifier.genesis, head, finality, page, index, item) });
    });
  });
  return opened;
}
