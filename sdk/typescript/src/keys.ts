// The validators' aggregate signatures: docs/specification/receipts.md.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import type { Validator } from "./table.js";
import { check } from "./wire.js";

const { G1, G2, shortSignatures, fields: { Fp, Fp2 } } = bls12_381;
type Key = typeof G2.Point.BASE;

const voteTag = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const possessionTag = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

function verifies(signature: Uint8Array, message: Uint8Array, key: () => Key, tag: string): boolean {
  try {
    const point = G1.Point.fromBytes(signature);
    return !point.is0() && shortSignatures.verify(point, shortSignatures.hash(message, tag), key());
  } catch {
    return false; // Not a point, not in its subgroup, or the identity.
  }
}

/**
 * unpack is G2.Point.fromBytes without the subgroup check, which is three quarters of
 * its cost. checkPossession makes that check, and each sum of keys gets it again.
 */
function unpack(key: Uint8Array): Key {
  const high = bytesToNumberBE(key.subarray(0, 48));
  const x = Fp2.create({ c0: bytesToNumberBE(key.subarray(48)), c1: BigInt.asUintN(381, high) });
  const y = Fp2.sqrt(Fp2.add(Fp2.pow(x, 3n), G2.Point.CURVE().b));
  const isLarger = 2n * (y.c1 || y.c0) > Fp.ORDER;
  const wantsLarger = (key[0] & 0x20) !== 0;
  return G2.Point.fromAffine({ x, y: isLarger === wantsLarger ? y : Fp2.neg(y) });
}

/** Each key is unpacked when it is first needed, which is most of what a first receipt costs. Tables share the keys that they have in common. */
const points = new WeakMap<Uint8Array, Key>();

function point(key: Uint8Array): Key {
  if (!points.has(key)) points.set(key, unpack(key));
  return points.get(key)!;
}

/** signed reports whether a signature is the sum of all the keys' signatures. */
export function signed(keys: Uint8Array[], message: Uint8Array, signature: Uint8Array): boolean {
  return verifies(signature, message, () => keys.reduce((sum, key) => sum.add(point(key)), G2.Point.ZERO), voteTag);
}

export function checkPossession({ name, voteKey, proofOfPossession }: Pick<Validator, "name" | "voteKey" | "proofOfPossession">): void {
  const proven = verifies(proofOfPossession, voteKey, () => G2.Point.fromBytes(voteKey), possessionTag);
  check(proven, `validator ${name} has not proved that it holds its vote key`);
}
