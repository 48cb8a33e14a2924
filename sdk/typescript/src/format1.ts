// What differs in the proofs of format 1, which verify with the genesis file that their network had before its migration.

import { type Account, type Body, readSigners, readTerms } from "./instruction.js";
import { type Reader, check, hash } from "./wire.js";

/** No ledger took such a stamp. A table that has retired can sign only old blocks, so this keeps it from forging the outcome of a much later instruction. */
const maxStampAheadMs = 33n * 86_400_000n;

export const adviceOnFormat1 = "it is of format 1: verify it with the genesis file that the network had then, which `tidewater migrate` keeps in the directory before-migration";

/** readOldBody gives a body as today's format has it, with its stamp as each signer's time, and the bytes that all signers signed. */
export function readOldBody(reader: Reader): { body: Body; stamp: bigint; signed: Uint8Array } {
  let stamp = 0n;
  const read = reader.record();
  const [terms, expiry, signed] = [readTerms(reader, () => (stamp = reader.varint())), reader.varint(), read()];
  return { body: { terms, checked: 0n, expiry, signatures: readSigners(reader, () => stamp) }, stamp, signed };
}

export function checkStamp(stamp: bigint, blockTimeMs: bigint): void {
  check(stamp <= blockTimeMs + maxStampAheadMs, "the instruction was first signed long after the block's time");
}

/** readOldState reads what a statement shows of a block's state, and gives the state's hash for a root of holdings. */
export function readOldState(reader: Reader): (holdings: Uint8Array) => Uint8Array {
  const rest = reader.hash();
  return (holdings) => hash("tidewater/state", rest, holdings);
}

/** migrated gives a body as a migration leaves it: with another word for "pledge" in ~pledge~. That is the word in like, if it is given. */
export function migrated(body: Body, like?: Body): Body {
  const terms = { ...body.terms };
  const [accounts, others] = [terms, like?.terms] as Partial<Record<"from" | "to", Account>>[];
  for (const side of ["from", "to"] as const) {
    const old = accounts[side];
    const at = (old?.account.indexOf("~pledge~") ?? -1) + 1;
    const standIn = others?.[side]?.account.slice(at, at + "pledge".length) ?? "pledg1";
    if (old && at > 0) accounts[side] = { ...old, account: old.account.replace(/(?<=~)pledge(?=~)/g, () => standIn) };
  }
  return { ...body, terms };
}
