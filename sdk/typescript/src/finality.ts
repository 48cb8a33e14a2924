// The proof that a block is final: docs/receipts.md.

import { drawCommittee } from "./committee.js";
import type { Genesis } from "./genesis.js";
import type { VoteKeys } from "./keys.js";
import { Reader, check, equal, hash, hashSize, join, u32, u64, u8 } from "./wire.js";

/** Iterations in a wave, of which the last is the emergency block. */
const waveLength = 1024;

const maxHeaders = 16_384;
const statementSize = 53;
const signatureSize = 48;
const voteKinds = { validate: 2, attest: 4, seal: 5, request: 6, execute: 7 };

interface Header {
  hash: Uint8Array;
  height: bigint;
  iteration: number;
  parent: Uint8Array;
  parentIteration: number;
  timeMs: bigint;
  contents: Uint8Array;
  outcomes: Uint8Array;
  state: Uint8Array;
  electorate: number;
  next: number;
}

interface Certificate { statement: Uint8Array; signers: Uint8Array; signature: Uint8Array }

/** Quorum describes a certificate that was checked: its signers held this much of the seats, or of all stake. */
export interface Quorum {
  kind: keyof typeof voteKinds;
  signers: number;
  held: bigint;
  total: bigint;
}

/** FinalBlock is what a finality proof proves. */
export interface FinalBlock {
  height: bigint;
  iteration: number;
  hash: Uint8Array;
  timeMs: bigint;
  /** The Merkle root of this block's own outcomes. */
  outcomes: Uint8Array;
  quorums: Quorum[];
}

function readHeader(proof: Reader): Header {
  const bytes = proof.take(160);
  const change = proof.flag() ? [u8(1), proof.hash()] : [u8(0)];
  return Reader.whole(bytes, "a header", (reader) => ({
    hash: hash("tidewater/header", bytes, ...change),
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

function readCertificate(proof: Reader): Certificate {
  return { statement: proof.take(statementSize), signers: proof.sized(), signature: proof.take(signatureSize) };
}

export function verifyFinality(genesis: Genesis, keys: VoteKeys, proof: Uint8Array): FinalBlock {
  const { headers, validation, seal, attestation } = Reader.whole(proof, "the finality proof", (reader) => ({
    headers: reader.list(maxHeaders, () => readHeader(reader)),
    validation: readCertificate(reader),
    seal: readCertificate(reader),
    attestation: reader.flag() ? readCertificate(reader) : undefined,
  }));
  checkChain(headers);
  const [first, last] = [headers[0], headers.at(-1)!];
  const verify = (certificate: Certificate, kind: Quorum["kind"], header: Header) =>
    verifyCertificate(genesis, keys, certificate, kind, header);
  const quorums = [verify(validation, validationKind(first), first), verify(seal, "seal", attestation ? first : last)];
  if (attestation) quorums.push(verify(attestation, "attest", last));
  return { height: first.height, iteration: first.iteration, hash: first.hash, timeMs: first.timeMs, outcomes: headers[1].outcomes, quorums };
}

/** validationKind says which certificate validates a block: its committee's, or one that stands in for that. */
function validationKind({ height, iteration, contents }: Header): Quorum["kind"] {
  const empty = equal(contents, hash("tidewater/contents", u8(0)));
  if (empty && height % 2n === 0n) return "execute";
  if (iteration % waveLength !== waveLength - 1) return "validate";
  check(empty, "an emergency block is not empty");
  return "request";
}

function checkChain(headers: Header[]): void {
  check(headers.length >= 2, "the finality proof has no later block");
  for (let i = 1; i < headers.length; i++) {
    const [parent, child] = [headers[i - 1], headers[i]];
    check(equal(child.parent, parent.hash) && child.height === parent.height + 1n, "the headers do not form a chain");
  }
}

function statement(kind: Quorum["kind"], header: Header): Uint8Array {
  const block = kind === "request" ? [new Uint8Array(hashSize), u32(0)] : [header.hash, u32(header.parentIteration)];
  return join([u8(voteKinds[kind]), u64(header.height), u32(header.iteration), ...block, u32(header.electorate)]);
}

function verifyCertificate(genesis: Genesis, keys: VoteKeys, certificate: Certificate, kind: Quorum["kind"], header: Header): Quorum {
  check(equal(certificate.statement, statement(kind, header)), `the ${kind} certificate is for something else`);
  check(header.electorate === 0, "the table is not known");
  const signers = listSigners(certificate.signers, genesis.validators.length);
  const [weights, total] = kind === "validate"
    ? [drawCommittee(genesis, header.height, header.iteration), BigInt(genesis.committeeSeats)]
    : [genesis.validators.map((each) => each.stake), genesis.totalStake];
  const held = signers.reduce((sum, signer) => sum + weights[signer], 0n);
  const [thirds, share] = kind === "execute" ? [1n, "a third"] : [2n, "two-thirds"];
  check(3n * held > thirds * total, `the ${kind} certificate's signers do not hold more than ${share}`);
  const message = join(["tidewater/vote", genesis.chainId, genesis.chainId, certificate.statement]);
  check(keys.signed(signers, message, certificate.signature), `the ${kind} certificate's signature is wrong`);
  return { kind, signers: signers.length, held, total };
}

function listSigners(bitmap: Uint8Array, validators: number): number[] {
  check(bitmap.at(-1) !== 0, "a list of signers ends in a zero byte");
  const signers = [];
  for (let index = 0; index < 8 * bitmap.length; index++) {
    if (((bitmap[index >> 3] >> index % 8) & 1) === 0) continue;
    check(index < validators, "a signer is not a validator");
    signers.push(index);
  }
  return signers;
}
