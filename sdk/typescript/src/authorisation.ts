// The proof of who signed an instruction: docs/specification/receipts.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { checkListed } from "./finality.js";
import { migrated, readOldBody } from "./format1.js";
import type { Genesis } from "./genesis.js";
import { type Instruction, type Signature, encodeBody, encodeSigned, encodeTerms, messageOf, readSignatures } from "./instruction.js";
import { parseObject } from "./json.js";
import { climb, hashLeaf } from "./merkle.js";
import { type Receipt, type Verifier, checkClaims, isCompact } from "./receipt.js";
import { firstUser, userNumber } from "./users.js";
import { Reader, check, equal, fromHex, hash, hashSize, join, saltSize, startsWith, textOf, toHex, varint } from "./wire.js";

/** An Authorisation has been verified. It may still be of a refusal, or of someone else's instruction. */
export interface Authorisation {
  receipt: Receipt;
  /** The receipt's instruction, with its signatures. */
  signed: Instruction;
  /** The key that made each signature. Its member may have replaced it since. */
  keys: Uint8Array[];
  /** Who has approved the instruction, if it awaited that. Nothing proves that none is left out. */
  approvals: Authorisation[];
  /** JSON.stringify this to get a file that any verifier reads. */
  file: Record<string, string>;
}

const maxSigners = 16;
const maxPathSteps = 12;
const maxApprovals = 32;
/** This opens the signatures of an instruction that was signed for the chain before this one. The whole instruction follows, as it was sent. */
const inherited = "tidewater signed in format 1\0";

/** A Signing is an instruction's signatures, and what each must be of. */
interface Signing { body: Receipt["instruction"]; signatures: Signature[]; messageBy(by: Signature): Uint8Array }

/** verifyAuthorisation takes one in either form, offline, and throws Invalid unless all that it says is proven. */
export function verifyAuthorisation(verifier: Verifier, authorisation: Uint8Array | string): Authorisation {
  const verified = openAuthorisation(verifier, authorisation);
  checkListed(verified.receipt.block);
  return verified;
}

/** openAuthorisation is verifyAuthorisation, but passes one that is older than a restart can vouch for. */
export function openAuthorisation(verifier: Verifier, authorisation: Uint8Array | string): Authorisation {
  if (typeof authorisation !== "string" && isCompact(authorisation)) return verifyCompact(verifier, authorisation);
  const file = parseObject(typeof authorisation === "string" ? authorisation : textOf(authorisation, "the authorisation"), "the authorisation");
  const verified = verifyCompact(verifier, fromHex(file.proof, "proof"));
  checkClaims(file, verified.file);
  return verified;
}

function verifyCompact(verifier: Verifier, compact: Uint8Array, isApproval = false): Authorisation {
  const parts = Reader.whole(verifier.afterLabel(compact, "authorisation"), "the authorisation", (reader) => ({
    receipt: reader.sized(), signatures: reader.sized(), keyReceipts: reader.list(maxSigners, () => reader.sized()),
    approvals: reader.atEnd() ? undefined : reader.list(maxApprovals, () => reader.sized()),
  }));
  check(!isApproval || !parts.approvals, "an approval needs none of its own");
  const receipt = verifier.verifyCompact(parts.receipt);
  const { signatures: signers } = receipt.instruction;
  check(signers.length > 0, "nobody signs a holder's proceeds, so they have no authorisation");
  check(parts.keyReceipts.length === signers.length, "there must be one key for each signer");
  const { body, signatures, messageBy } = readSigning(verifier.genesis, receipt, parts.signatures);
  const keys = signatures.map((signer, i) => proveKey(verifier, signer, parts.keyReceipts[i], receipt.block.height));
  const { inclusion: _inclusion, finality: _finality, ...described } = receipt.file;
  const file: Record<string, string> = { ...described, format: verifier.label("authorisation") };
  signatures.forEach((signer, i) => {
    check(ed25519.verify(signer.signature, messageBy(signer), keys[i].key, { zip215: true }), `member ${signer.member}'s signature is wrong`);
    file[`signer_${i + 1}`] = String(signer.member);
    file[`signer_${i + 1}_key_version`] = String(signer.keyVersion);
    file[`signer_${i + 1}_key`] = toHex(keys[i].key);
    if (signer.own) file[`signer_${i + 1}_ref`] = signer.own.ref;
    if (keys[i].rights) file[`signer_${i + 1}_name`] = keys[i].rights.name;
  });
  const approvals = parts.approvals ? verifyApprovals(verifier, receipt, parts.approvals) : [];
  approvals.forEach((approval, i) => {
    for (const [name, value] of Object.entries(approval.file)) if (name.startsWith("signer_1")) file[name.replace("signer_1", `approver_${i + 1}`)] = value;
    file[`approver_${i + 1}_time`] = approval.file.block_time;
  });
  return { receipt, signed: { ...body, signatures }, keys: keys.map(({ key }) => key), approvals, file: { ...file, proof: toHex(compact) } };
}

function verifyApprovals(verifier: Verifier, { instruction: { terms } }: Receipt, compact: Uint8Array[]): Authorisation[] {
  check(compact.length > 0 && terms.kind !== "APPROVE", "approvals are announced, but none follows or none is needed");
  const approvals = compact.map((each) => verifyCompact(verifier, each, true));
  const approves = ({ file }: Authorisation) => file.outcome === "settled" && file.terms_hash === toHex(hash(encodeTerms(terms)));
  check(approvals.every(approves) && new Set(approvals.map(({ file }) => `${file.sender} ${file.ref}`)).size === approvals.length, "an approval is of other terms, or is repeated");
  return approvals;
}

function readSigning({ format, chainId, predecessor }: Genesis, receipt: Receipt, bytes: Uint8Array): Signing {
  if (predecessor && startsWith(bytes, inherited)) return readOldSigning(predecessor.chainId, receipt, bytes.subarray(inherited.length));
  if (format === 1) return readOldSigning(chainId, receipt, join([oldBodyOf(receipt), bytes]));
  return {
    body: receipt.instruction,
    signatures: Reader.whole(bytes, "the signatures", (reader) => readSignatures(reader, receipt.instruction.signatures)),
    messageBy: (by) => (by.path
      ? messageOf(chainId, "envelope", rootOf(encodeBody(receipt.instruction), by.path), by)
      : messageOf(chainId, "instruction", encodeSigned(receipt.instruction), by)),
  };
}

function oldBodyOf({ file }: Receipt): Uint8Array {
  const reader = new Reader(new Reader(fromHex(file.inclusion, "inclusion"), "the inclusion").sized().subarray(1 + saltSize), "the leaf");
  const read = reader.record();
  readOldBody(reader);
  return read();
}

function readOldSigning(chainId: Uint8Array, receipt: Receipt, instruction: Uint8Array): Signing {
  return Reader.whole(instruction, "the signatures", (reader) => {
    const { body, signed } = readOldBody(reader);
    const signatures = readSignatures(reader, body.signatures);
    check(equal(encodeBody(migrated(body, receipt.instruction)), encodeBody(receipt.instruction)), "the signatures are of another instruction than the receipt's");
    const messageBy = (by: Signature) =>
      join([`tidewater ${by.path ? "group" : "instruction"} 1\0`, chainId, by.path ? rootOf(signed, by.path) : signed, varint(by.member), varint(by.keyVersion)]);
    return { body, signatures, messageBy };
  });
}

/** rootOf gives the root that a signature's path leads to. */
function rootOf(signed: Uint8Array, path: Uint8Array): Uint8Array {
  const { salt, sides, siblings } = Reader.whole(path, "a signature's path", (reader) => {
    const [salt, [high, low], siblings] = [reader.take(saltSize), reader.take(2), [reader.take(hashSize)]];
    while (!reader.atEnd() && siblings.length < maxPathSteps) siblings.push(reader.take(hashSize));
    return { salt, sides: BigInt(256 * high + low), siblings };
  });
  return climb(hashLeaf(salt, signed), { sides, siblings });
}

/**
 * proveKey gives the very version that a signer names, which must have come in by the given height. Any other would let whoever
 * stole an old key sign in its place. A founder's first key is the one in the genesis file: a retired table could sign an admission for it.
 */
function proveKey(verifier: Verifier, { member, keyVersion }: Signature, keyReceipt: Uint8Array, height: bigint): { key: Uint8Array; rights?: { name: string } } {
  const unproven = `nothing proves version ${keyVersion} of member ${member}'s key`;
  const { founders, predecessor } = verifier.genesis;
  const inGenesis = (keyVersion === 0n && founders.get(member)) || predecessor?.keys.find((each) => each.member === member && each.version === keyVersion)?.key;
  if (inGenesis) {
    check(keyReceipt.length === 0, `member ${member}'s key is the one in the genesis file, and no receipt may stand in for that`);
    return { key: inGenesis };
  }
  check(keyReceipt.length > 0, unproven);
  const receipt = verifier.verifyCompact(keyReceipt);
  const { terms, signatures } = receipt.instruction;
  check(receipt.status === "final" && receipt.outcome === "settled" && receipt.block.height <= height, unproven);
  if (terms.kind === "ADD_USER" && terms.by === member && userNumber(terms.key) === keyVersion) return terms;
  check(keyVersion < firstUser, unproven);
  if (terms.kind === "ADMIT" && terms.subject === member && keyVersion === 0n) return terms;
  if (terms.kind === "RESTORE_KEY" && terms.subject === member && terms.version === keyVersion) return terms;
  check((terms.kind === "REPLACE_KEY" || terms.kind === "REVOKE_KEY") && terms.by === member && signatures[0].keyVersion + 1n === keyVersion, unproven);
  return terms;
}
