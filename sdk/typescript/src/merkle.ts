// Merkle paths: docs/receipts.md.

import { type Reader, check, hash, u8 } from "./wire.js";

const maxPathSteps = 30;

export interface Path { sides: bigint; siblings: Uint8Array[] }

export const readPath = (reader: Reader): Path => ({ sides: reader.varint(), siblings: reader.list(maxPathSteps, () => reader.hash()) });

export const hashLeaf = (...contents: Uint8Array[]): Uint8Array => hash(u8(0), ...contents);
export const hashNode = (left: Uint8Array, right: Uint8Array): Uint8Array => hash(u8(1), left, right);

/** climb follows a Merkle path from a leaf's hash to the root that it claims. */
export function climb(leafHash: Uint8Array, { sides, siblings }: Path): Uint8Array {
  check(sides >> BigInt(siblings.length) === 0n, "the path has more sides than steps");
  return siblings.reduce((below, sibling, step) => ((Number(sides) >> step) & 1 ? hashNode(sibling, below) : hashNode(below, sibling)), leafHash);
}
