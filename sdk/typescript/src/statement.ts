// The proof that a list of a member's positions is true and complete: docs/specification/receipts.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { checkListed } from "./finality.js";
import { readOldState } from "./format1.js";
import { parseObject } from "./json.js";
import { climb, hashLeaf, readPath } from "./merkle.js";
import { checkAnyAccount, checkAsset } from "./names.js";
import { readState } from "./page.js";
import { type Verifier, checkClaims } from "./receipt.js";
import { Reader, check, equal, fromBase64, fromHex, hash, join, saltSize, sized, toHex, u64, varint } from "./wire.js";

/** The quantity is in minor units. */
export interface Position { account: string; asset: string; quantity: bigint }

/** A Statement is the verified list of all that a member held after a final block. */
export interface Statement {
  member: bigint;
  height: bigint;
  timeMs: bigint;
  /** Which stake table has proved it, or which two. */
  electorate: number;
  restsOn: number;
  positions: Position[];
  /** Save this as JSON: `tidewater verify` and verifyStatement check it offline. */
  file: Record<string, unknown>;
}

interface Page { positions?: string; nextSkip?: number }

/** readList reads a list of positions to its end. It keeps at most an allowance of bytes, but the size and the hash are of all. */
export async function readList(first: Page, next: (skip: number) => Promise<Page>, allowance: number): Promise<{ kept: Uint8Array; size: number; hash: Uint8Array }> {
  const [hasher, kept] = [sha256.create(), [] as Uint8Array[]];
  for (let page = first, size = 0; ; page = await next(page.nextSkip!)) {
    const part = fromBase64(page.positions ?? "");
    hasher.update(part);
    size += part.length;
    if (size <= allowance) kept.push(part);
    if (!page.nextSkip) return { kept: join(kept), size, hash: hasher.digest() };
  }
}

/** openProof verifies that a member's list of positions has a hash. */
export function openProof(verifier: Verifier, proof: Uint8Array, listHash: Uint8Array): Pick<Statement, "member" | "height" | "timeMs" | "electorate" | "restsOn"> {
  const { finality, state, salt, height, timeMs, member, path } = Reader.whole(proof, "the proof", (reader) => ({
    finality: reader.sized(), state: verifier.genesis.format === 1 ? readOldState(reader) : readState(reader), salt: reader.take(saltSize),
    height: reader.u64(), timeMs: reader.u64(), member: reader.u64(), path: readPath(reader),
  }));
  const root = climb(hashLeaf(salt, u64(height), u64(timeMs), u64(member), listHash), path);
  const block = verifier.verifyBlock(finality);
  const isInState = typeof state === "function" ? equal(state(root), block.state) : equal(state.holdings, root) && equal(state.hash, block.state);
  check(isInState, "the positions are not exactly those that the chain has for this member");
  // The leaf's height and time are its signers' word, and only those of the block are held to their table's term.
  check(height <= block.height && timeMs <= block.timeMs, "the positions are dated after the block that proves them");
  return { member, height, timeMs, electorate: block.electorate, restsOn: block.restsOn };
}

/** openStatement takes the two parts as the API gives them. */
export function openStatement(verifier: Verifier, proof: Uint8Array, list: Uint8Array): Statement {
  const { member, height, timeMs, electorate, restsOn } = openProof(verifier, proof, hash(list));
  const positions = decodeList(list);
  const file = {
    format: verifier.label("statement"), member: String(member), height: String(height), block_time: new Date(Number(timeMs)).toJSON(), chain_id: toHex(verifier.genesis.chainId),
    positions: positions.map((each) => ({ ...each, quantity: String(each.quantity) })), proof: toHex(proof),
  };
  return { member, height, timeMs, electorate, restsOn, positions, file };
}

/** verifyStatement checks the text of a statement's file, and that it says exactly what its proof does. */
export function verifyStatement(verifier: Verifier, text: string): Statement {
  const { positions, ...claims } = parseObject(text, "the statement");
  verifier.checkLabel(claims.format, "statement");
  check(claims.chain_id === toHex(verifier.genesis.chainId), "the statement is of another network");
  check(Array.isArray(positions), "the statement has no positions");
  const proof = fromHex(claims.proof, "proof");
  const statement = openStatement(verifier, proof, encodeList(positions));
  const { positions: proven, ...others } = statement.file;
  checkClaims(claims, others as Record<string, string>);
  (proven as Record<string, string>[]).forEach((position, i) => checkClaims(positions[i], position));
  checkListed(verifier.verifyBlock(new Reader(proof, "the proof").sized()));
  return statement;
}

function decodeList(list: Uint8Array): Position[] {
  const positions: Position[] = [];
  for (const reader = new Reader(list, "the positions"); !reader.atEnd();) {
    const account = reader.text() || positions.at(-1)?.account;
    check(account, "the first position has no account");
    const [asset, quantity] = [reader.u64().toString(36).toUpperCase(), reader.varint()];
    checkAnyAccount(account);
    checkAsset(asset);
    check(quantity > 0n && quantity < 2n ** 63n, "no position can have such a quantity");
    positions.push({ account, asset, quantity });
  }
  return positions;
}

function encodeList(positions: Record<string, unknown>[]): Uint8Array {
  return join(positions.map((position, i) => {
    const { account, asset, quantity } = position ?? {};
    check(typeof account === "string" && typeof asset === "string" && typeof quantity === "string", "a position is malformed");
    check(/^[0-9A-Z]{1,12}$/.test(asset) && /^[0-9]{1,19}$/.test(quantity), "a position is malformed");
    const code = [...asset].reduce((sum, digit) => sum * 36n + BigInt(parseInt(digit, 36)), 0n);
    return join([sized(account === positions[i - 1]?.account ? "" : account), u64(code), varint(BigInt(quantity))]);
  }));
}
