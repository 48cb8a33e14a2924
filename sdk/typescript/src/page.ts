// A page of a member's history, and what ties it to a block's state hash: docs/specification/receipts.md.

import type { FinalBlock } from "./finality.js";
import { climb, hashLeaf, hashNode, readPath } from "./merkle.js";
import { Reader, check, equal, hash, hashSize, join, saltSize, sized, u64, u8 } from "./wire.js";

const maxEntries = 4096;
const maxEntryOutcomes = 1024;
export const keySize = 16;

export const details = ["keys", "outcomes", "receipts"] as const;

/** A Detail says how much a feed shows: the keys of used refs, outcomes under one proof for the page, or each with the proof of its own block. */
export type Detail = (typeof details)[number];

/** A Mark says how many outcomes a history has, and the height and time of the last one's block. */
export interface Mark { outcomes: bigint; height: bigint; timeMs: bigint }

/** An Entry is some of a member's outcomes in one block. */
export interface Entry {
  from: Mark;
  to: Mark;
  /** The settlement clock's time before the block. */
  clockMs: bigint;
  /** What the entry's hash is of. */
  summary: Uint8Array;
  detail: Detail;
  /** The keys of the refs that the member used, joined. */
  keys?: Uint8Array;
  finality?: Uint8Array;
  /** An item's leaf is empty if only its hash is shown. */
  items: { hash: Uint8Array; leaf: Uint8Array; inclusion?: Uint8Array }[];
}

export interface Page {
  member: bigint;
  /** The history's mark before the page. */
  start: Mark;
  atHead: boolean;
  clockMs: bigint;
  entries: Entry[];
  /** narrow encodes a page that shows one outcome, and only hashes of the others. */
  narrow(entry: number, item: number): Uint8Array;
}

/** readState reads what a block's state hash is the hash of. */
export function readState(reader: Reader): { hash: Uint8Array; holdings: Uint8Array; heads: Uint8Array; clockMs: bigint } {
  const [rest, holdings, days, heads, clockMs] = [reader.hash(), reader.hash(), reader.hash(), reader.hash(), reader.u64()];
  return { hash: hash("tidewater/state 2", rest, holdings, days, heads, u64(clockMs)), holdings, heads, clockMs };
}

/** A Subtree is a perfect tree over so many entries. */
interface Subtree { size: bigint; hash: Uint8Array }

/** readSubtrees reads the fewest subtrees that cover the entries from one index up to another. */
function readSubtrees(reader: Reader, from: bigint, to: bigint): Subtree[] {
  const subtrees: Subtree[] = [];
  for (let size; from < to; from += size) {
    for (size = 1n; from % (2n * size) === 0n && from + 2n * size <= to;) size *= 2n;
    subtrees.push({ size, hash: reader.hash() });
  }
  return subtrees;
}

/** merge gives the fewest subtrees that cover the same entries, of which the first has an index. From 0, those are a mountain range's peaks. */
function merge(index: bigint, subtrees: Subtree[]): Subtree[] {
  const merged: Subtree[] = [];
  for (let next of subtrees) {
    index += next.size;
    while (merged.at(-1)?.size === next.size && index % (2n * next.size) === 0n) next = { size: 2n * next.size, hash: hashNode(merged.pop()!.hash, next.hash) };
    merged.push(next);
  }
  return merged;
}

const hashesOf = (all: { hash: Uint8Array }[]): Uint8Array => join(all.map((each) => each.hash));
const readMark = (reader: Reader): Mark => ({ outcomes: reader.u64(), height: reader.u64(), timeMs: reader.u64() });

function readEntry(reader: Reader): Entry {
  const read = reader.record();
  const [from, to, clockMs, leavesHash, keysHash] = [readMark(reader), readMark(reader), reader.u64(), reader.hash(), reader.hash()];
  const entry: Entry = { from, to, clockMs, summary: read(), detail: details[reader.u8() - 1], items: [] };
  const count = to.outcomes - from.outcomes;
  check(entry.detail && count > 0n && count <= maxEntryOutcomes, "no history has such an entry");
  if (entry.detail === "keys") {
    entry.keys = reader.take(keySize * Number(reader.varint()));
    check(equal(hash(entry.keys), keysHash), "the keys are not their entry's");
    return entry;
  }
  if (entry.detail === "receipts") entry.finality = reader.sized();
  entry.items = Array.from({ length: Number(count) }, () => {
    const [inclusion, leaf] = [reader.record(), reader.sized()];
    if (leaf.length === 0) return { leaf, hash: reader.hash() };
    check(leaf.length > saltSize, "a leaf is too short"); // Otherwise two bytes of a page could claim hundreds of memory.
    if (entry.finality) readPath(reader);
    return { leaf, hash: hashLeaf(leaf), inclusion: entry.finality && inclusion() };
  });
  check(equal(hash(hashesOf(entry.items)), leavesHash), "the outcomes are not their entry's");
  return entry;
}

/** openPage throws unless a page is under a block's state hash, and has no later height or time: a retired table could sign for those. */
export function openPage(encoded: Uint8Array, block: FinalBlock): Page {
  return Reader.whole(encoded, "the page", (reader) => {
    const { state, salt, member, mark, size, path, heading, first, before, entries } = readEntries(reader);
    const end = first + BigInt(entries.length);
    check(end === size || (end < size && end > first), "the page's entries don't fit its head");
    const [within, after] = [entries.map(({ summary }) => ({ size: 1n, hash: hashLeaf(summary) })), readSubtrees(reader, end, size)];
    const root = merge(0n, [...before, ...within, ...after]).reduce<Uint8Array>((soFar, peak) => hash(u8(2), soFar, peak.hash), new Uint8Array(hashSize));
    const head = hashLeaf(salt, ...[member, mark.outcomes, mark.height, mark.timeMs, size].map(u64), root);
    check(equal(climb(head, path), state.heads) && equal(state.hash, block.state), "the page is not of the history that the chain has for this member");
    const marks = [mark, ...entries.flatMap(({ from, to }) => [from, to])];
    const isLater = marks.some(({ height, timeMs }) => height > block.height || timeMs > block.timeMs) || [state, ...entries].some(({ clockMs }) => clockMs > block.timeMs);
    check(!isLater, "the page is dated after the block that proves it");

    const narrow = (entry: number, item: number) => {
      const [{ summary, items }, index] = [entries[entry], first + BigInt(entry)];
      return join([
        heading, u64(index), hashesOf(merge(0n, [...before, ...within.slice(0, entry)])),
        u8(1), summary, u8(details.indexOf("outcomes") + 1), ...items.flatMap((each, i) => (i === item ? [sized(each.leaf)] : [u8(0), each.hash])),
        hashesOf(merge(index + 1n, [...within.slice(entry + 1), ...after])),
      ]);
    };
    return { member, start: entries[0]?.from ?? mark, atHead: end === size, clockMs: state.clockMs, entries, narrow };
  });
}

/** readEntries reads a page up to the end of its entries. */
function readEntries(reader: Reader) {
  const read = reader.record();
  const [state, salt, member, mark, size, path] = [readState(reader), reader.take(saltSize), reader.u64(), readMark(reader), reader.u64(), readPath(reader)];
  const [heading, first] = [read(), reader.u64()];
  const before = readSubtrees(reader, 0n, first);
  const entries = reader.list(maxEntries, () => readEntry(reader));
  return { state, salt, member, mark, size, path, heading, first, before, entries };
}

/** claimedHeight gives the height of a page's first entry. It checks nothing. */
export function claimedHeight(encoded: Uint8Array): bigint | undefined {
  return Reader.whole(encoded, "the page", (reader) => {
    const { entries } = readEntries(reader);
    reader.take(reader.remaining);
    return entries.at(0)?.to.height;
  });
}
