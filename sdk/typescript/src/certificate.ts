// Headers, and the certificates of votes on them: docs/specification/receipts.md.

import { drawCommittee } from "./committee.js";
import { signed } from "./keys.js";
import { type Table, checkPercent, statementSize } from "./table.js";
import { Reader, check, equal, hash, hashSize, join, u32, u64, u8 } from "./wire.js";

/** The size of a header up to the change that it may name. */
const fixedHeaderSize = 160;
const signatureSize = 48;
const voteKinds = { validate: 2, attest: 4, seal: 5, request: 6, execute: 7 };

export interface Header {
  hash: Uint8Array;
  height: bigint;
  iteration: number;
  parent: Uint8Array;
  parentIteration: number;
  timeMs: bigint;
  contents: Uint8Array;
  outcomes: Uint8Array;
  state: Uint8Array;
  /** Who votes on this block, and on the next pair of heights. */
  electorate: number;
  next: number;
}

/** An Electorate is one table, or during a change the old and the new. */
export type Electorate = Table[];

export interface Certificate { statement: Uint8Array; signers: Uint8Array; signature: Uint8Array }

/** Quorum describes a certificate that was checked: its signers held this much of the seats, or of all stake. Of two tables, that is the old one's. */
export interface Quorum {
  kind: keyof typeof voteKinds;
  signers: number;
  held: bigint;
  total: bigint;
}

export function readHeader(proof: Reader): Header {
  const fixed = proof.take(fixedHeaderSize);
  const change = proof.flag() ? proof.hash() : undefined;
  check(change?.some((byte) => byte !== 0) ?? true, "a header names a change whose hash is zero");
  return Reader.whole(fixed, "a header", (reader) => ({
    hash: hash("tidewater/header", fixed, ...(change ? [u8(1), change] : [u8(0)])),
    height: reader.u64(),
    iteration: reader.u32(),
    parent: reader.hash(),
    parentIteration: reader.u32(),
    timeMs: reader.u64(),
    contents: reader.hash(),
    outcomes: reader.hash(),
    state: reader.hash(),
    electorate: reader.u32(),
    next: reader.u32(),
  }));
}

export function readCertificate(proof: Reader): Certificate {
  return { statement: proof.take(statementSize), signers: proof.sized(), signature: proof.take(signatureSize) };
}

export function statement(kind: Quorum["kind"], header: Header): Uint8Array {
  const block = kind === "request" ? [new Uint8Array(hashSize), u32(0)] : [header.hash, u32(header.parentIteration)];
  return join([u8(voteKinds[kind]), u64(header.height), u32(header.iteration), ...block, u32(header.electorate)]);
}

/** isUnsigned is true of a certificate that only a restart can vouch for. */
export const isUnsigned = ({ signers, signature }: Certificate): boolean => signers.length === 0 && signature.every((byte) => byte === 0);

/** Iterations in a wave, of which the last is the emergency block. */
const waveLength = 1024;

export const isEmergency = (iteration: number): boolean => iteration % waveLength === waveLength - 1;

/** From protocol version 5, the whole table is the committee of a block that follows an emergency block. */
const isValidatedByAll = (table: Table, header: Header): boolean => table.version >= 5 && isEmergency(header.parentIteration);

export function verifyCertificate(chainId: Uint8Array, tables: Electorate, certificate: Certificate, kind: Quorum["kind"], header: Header): Quorum {
  check(equal(certificate.statement, statement(kind, header)), `the ${kind} certificate is for something else`);
  const [old, newest] = [tables[0], tables.at(-1)!];
  const signers = listSigners(certificate.signers, newest.validators.length);
  const scales = kind === "validate" && !isValidatedByAll(old, header)
    ? [{ weights: drawCommittee(chainId, old, header.height, header.iteration), total: BigInt(old.parameters.committee_seats) }]
    : tables.map((table) => ({ weights: table.validators.map((each) => each.stake), total: table.totalStake }));
  const percent = checkPercent(old.parameters, old.version);
  const [quorum] = scales.map(({ weights, total }) => {
    const held = signers.reduce((sum, signer) => sum + (weights[signer] ?? 0n), 0n);
    if (kind === "execute") check(100n * held >= BigInt(percent) * total, `the execute certificate's signers do not hold ${percent}% of stake`);
    else check(3n * held > 2n * total, `the ${kind} certificate's signers do not hold more than two-thirds`);
    return { kind, signers: signers.length, held, total };
  });
  const message = join(["tidewater/vote", chainId, newest.id, certificate.statement]);
  check(signed(signers.flatMap((signer) => keysOf(signer, old, newest)), message, certificate.signature), `the ${kind} certificate's signature is wrong`);
  return quorum;
}

/** keysOf gives both keys of a validator whose key differs between the tables, since it signs with both. */
function keysOf(signer: number, old: Table, newest: Table): Uint8Array[] {
  const [before, after] = [old.validators.at(signer)?.voteKey, newest.validators[signer].voteKey];
  return before && !equal(before, after) ? [before, after] : [after];
}

export function listSigners(bitmap: Uint8Array, validators: number): number[] {
  check(bitmap.at(-1) !== 0, "a list of signers ends in a zero byte");
  const signers = [];
  for (let index = 0; index < 8 * bitmap.length; index++) {
    if (((bitmap[index >> 3] >> index % 8) & 1) === 0) continue;
    check(index < validators, "a signer is not a validator");
    signers.push(index);
  }
  return signers;
}
