// The proof that a block is final: docs/specification/receipts.md.

import { type Certificate, type Header, type Quorum, isEmergency, isUnsigned, readCertificate, readHeader, statement, verifyCertificate } from "./certificate.js";
import { type History, epochOf } from "./history.js";
import { type Restart, Unproven } from "./restart.js";
import { maxTime } from "./schedule.js";
import { Invalid, Reader, check, equal, hash, u8 } from "./wire.js";

const maxHeaders = 16_384;

/** FinalBlock is what a finality proof proves. */
export interface FinalBlock {
  height: bigint;
  iteration: number;
  hash: Uint8Array;
  timeMs: bigint;
  /** Which stake table voted on it, or which two. */
  electorate: number;
  /** The latest epoch on whose word the proof rests. A new table can seal an old block, and a restart vouches for its own base. */
  restsOn: number;
  /** The Merkle root of this block's own outcomes. */
  outcomes: Uint8Array;
  /** The hash of the state after this block. */
  state: Uint8Array;
  quorums: Quorum[];
  /** A restart that can't tell whether it keeps this block. The block then counts only under a history that a newer one proves. */
  unlistedIn?: Restart;
}

interface Finality { headers: Header[]; validation: Certificate; seal: Certificate; attestation?: Certificate }

export function verifyFinality(chainId: Uint8Array, history: History, encoded: Uint8Array): FinalBlock {
  const proof = Reader.whole(encoded, "the finality proof", (reader) => ({
    headers: reader.list(maxHeaders, () => readHeader(reader)),
    validation: readCertificate(reader),
    seal: readCertificate(reader),
    attestation: reader.flag() ? readCertificate(reader) : undefined,
  }));
  const { headers } = proof;
  checkChain(headers);
  // Two builds can give one block different results, so a block of transfers stands only with the child that records them.
  history.checkKept(headers[0], ...(headers[0].height % 2n === 1n ? [headers[1]] : []));
  try {
    return verifyKept(chainId, history, proof);
  } catch (error) {
    const restart = history.witnessLostIn(headers.at(-1)!);
    throw restart && error instanceof Invalid ? new Unproven(restart, headers[0].height) : error;
  }
}

function verifyKept(chainId: Uint8Array, history: History, { headers: all, validation, seal, attestation }: Finality): FinalBlock {
  const base = history.baseIn(all);
  const headers = base ? all.slice(0, base.place + 1) : all;
  const [first, last] = [headers[0], headers.at(-1)!];
  check(!attestation || (all.length === 2 && isFirstChild(last)), "the block that records the results can still be replaced");
  check(first.timeMs <= maxTime, "the block is dated after the year 9999");
  // Only the final block's time counts.
  const electorateOf = (header: Header) => history.electorateOf({ ...header, timeMs: first.timeMs });
  // The last first, so that a history that is too short is told all that it lacks.
  for (const header of headers.toReversed()) electorateOf(header);
  check(all.slice(1).every((child, i) => history.hasVotedAfter(all[i], child.electorate)), "a header is not voted on by those whom its parent names");
  let restsOn = base?.epoch ?? epochOf(last.electorate);
  const verify = (certificate: Certificate, kind: Quorum["kind"], header: Header): Quorum[] => {
    if (!isUnsigned(certificate)) return [verifyCertificate(chainId, electorateOf(header), certificate, kind, header)];
    restsOn = Math.max(restsOn, history.checkVouchedFor(certificate, kind, header));
    return [];
  };
  check(!base || equal(seal.statement, statement("seal", all.at(-1)!)), "the block is not sealed");
  const quorums = [...verify(validation, validationKind(first), first), ...(base ? [] : verify(seal, "seal", attestation ? first : last))];
  if (attestation) quorums.push(...verify(attestation, "attest", last));
  const unlistedIn = history.unlistedIn(all);
  if (first.height > history.verifiedHeight) history.verifiedHeight = first.height;
  const { height, iteration, timeMs, electorate } = first;
  return { height, iteration, hash: first.hash, timeMs, electorate, restsOn, outcomes: headers[1].outcomes, state: headers[1].state, quorums, ...(unlistedIn && { unlistedIn }) };
}

/** validationKind says which certificate validates a block: its committee's, or one that stands in for that. */
function validationKind({ height, iteration, contents }: Header): Quorum["kind"] {
  const empty = equal(contents, hash("tidewater/contents", u8(0)));
  if (empty && height % 2n === 0n) return "execute";
  if (!isEmergency(iteration)) return "validate";
  check(empty, "an emergency block is not empty");
  return "request";
}

/** isFirstChild reports whether a block has the lowest iteration that a child of its parent can have. */
function isFirstChild({ height, iteration, parentIteration }: Header): boolean {
  return iteration === 0 || (height % 2n === 0n && iteration === parentIteration);
}

function checkChain(headers: Header[]): void {
  check(headers.length >= 2, "the finality proof has no later block");
  for (let i = 1; i < headers.length; i++) {
    const [parent, child] = [headers[i - 1], headers[i]];
    check(equal(child.parent, parent.hash) && child.height === parent.height + 1n, "the headers do not form a chain");
  }
}

/** checkListed throws Unproven for a block that is older than a restart can vouch for. */
export function checkListed({ unlistedIn, height }: Pick<FinalBlock, "unlistedIn" | "height">): void {
  if (unlistedIn) throw new Unproven(unlistedIn, height, true);
}
