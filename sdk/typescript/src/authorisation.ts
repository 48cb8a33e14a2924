// The proof of who signed an instruction: docs/receipts.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { type Instruction, type Signature, encodeTerms, readSignatures, signedMessage } from "./instruction.js";
import { parseObject } from "./json.js";
import { type Receipt, type Verifier, checkClaims, climb } from "./receipt.js";
import { Reader, check, equal, fromHex, hash, hashSize, join, textOf, toHex, u8, varint } from "./wire.js";

/** An Authorisation has been verified. It may still be of a refusal, or of someone else's instruction. */
export interface Authorisation {
  receipt: Receipt;
  /** The receipt's instruction, with its signatures. */
  signed: Instruction;
  /** The key that made each signature. Its member may have replaced it since. */
  keys: Uint8Array[];
  /** JSON.stringify this to get a file that any verifier reads. */
  file: Record<string, string>;
}

const format = "tidewater authorisation 1";
const compactPrefix = join([format, u8(0)]);
const maxSigners = 16;
const saltSize = 16;
const maxPathSteps = 10;

const isCompact = (bytes: Uint8Array): boolean => equal(bytes.subarray(0, compactPrefix.length), compactPrefix);

/** verifyAuthorisation takes one in either form, offline, and throws Invalid unless all that it says is proven. */
export function verifyAuthorisation(verifier: Verifier, authorisation: Uint8Array | string): Authorisation {
  if (typeof authorisation !== "string" && isCompact(authorisation)) return verifyCompact(verifier, authorisation);
  const file = parseObject(typeof authorisation === "string" ? authorisation : textOf(authorisation, "the authorisation"), "the authorisation");
  const verified = verifyCompact(verifier, fromHex(file.proof, "proof"));
  checkClaims(file, verified.file);
  return verified;
}

function verifyCompact(verifier: Verifier, compact: Uint8Array): Authorisation {
  check(isCompact(compact), "this is not a Tidewater authorisation");
  const parts = Reader.whole(compact.subarray(compactPrefix.length), "the authorisation", (reader) => (
    { receipt: reader.sized(), signatures: reader.sized(), keyReceipts: reader.list(maxSigners, () => reader.sized()) }
  ));
  const receipt = verifier.verifyCompact(parts.receipt);
  const { terms, expiry, signatures: signers } = receipt.instruction;
  check(signers.length > 0, "nobody signs a holder's proceeds, so they have no authorisation");
  check(parts.keyReceipts.length === signers.length, "there must be one key for each signer");
  const signatures = Reader.whole(parts.signatures, "the signatures", (reader) => readSignatures(reader, signers));
  const keys = signatures.map((signer, i) => proveKey(verifier, signer, parts.keyReceipts[i], receipt.block.height));
  const { inclusion: _inclusion, finality: _finality, ...described } = receipt.file;
  const file: Record<string, string> = { ...described, format };
  signatures.forEach((signer, i) => {
    const message = messageOf(verifier.genesis.chainId, receipt.instruction, signer);
    check(ed25519.verify(signer.signature, message, keys[i], { zip215: true }), `member ${signer.member}'s signature is wrong`);
    file[`signer_${i + 1}`] = String(signer.member);
    file[`signer_${i + 1}_key_version`] = String(signer.keyVersion);
    file[`signer_${i + 1}_key`] = toHex(keys[i]);
  });
  return { receipt, signed: { terms, expiry, signatures }, keys, file: { ...file, proof: toHex(compact) } };
}

/** messageOf is what a signature must be of: the instruction itself, or the root that its path leads to. */
function messageOf(chainId: Uint8Array, body: Receipt["instruction"], by: Signature): Uint8Array {
  if (!by.path) return signedMessage(chainId, body, by);
  const { salt, sides, siblings } = Reader.whole(by.path, "a signature's path", (reader) => {
    const [salt, [high, low], siblings] = [reader.take(saltSize), reader.take(2), [reader.take(hashSize)]];
    while (!reader.atEnd() && siblings.length < maxPathSteps) siblings.push(reader.take(hashSize));
    return { salt, sides: BigInt(256 * high + low), siblings };
  });
  const root = climb(hash(u8(0), salt, encodeTerms(body.terms), varint(body.expiry)), { sides, siblings });
  return join(["tidewater group 1\0", chainId, root, varint(by.member), varint(by.keyVersion)]);
}

/**
 * proveKey gives the very version that a signer names, which must have come in by the given height. Any other would let whoever
 * stole an old key sign in its place. A founder's first key is the one in the genesis file: a retired table could sign an admission for it.
 */
function proveKey(verifier: Verifier, { member, keyVersion }: Signature, keyReceipt: Uint8Array, height: bigint): Uint8Array {
  const unproven = `nothing proves version ${keyVersion} of member ${member}'s key`;
  const foundersKey = verifier.genesis.founders.get(member);
  if (foundersKey && keyVersion === 0n) {
    check(keyReceipt.length === 0, `member ${member}'s first key is the one in the genesis file, and no receipt may stand in for that`);
    return foundersKey;
  }
  check(keyReceipt.length > 0, unproven);
  const receipt = verifier.verifyCompact(keyReceipt);
  const { terms, signatures } = receipt.instruction;
  check(receipt.status === "final" && receipt.outcome === "settled" && receipt.block.height <= height, unproven);
  if (terms.kind === "ADMIT" && terms.subject === member && keyVersion === 0n) return terms.key;
  if (terms.kind === "RESTORE_KEY" && terms.subject === member && terms.version === keyVersion) return terms.key;
  check((terms.kind === "REPLACE_KEY" || terms.kind === "REVOKE_KEY") && terms.by === member && signatures[0].keyVersion + 1n === keyVersion, unproven);
  return terms.key;
}
