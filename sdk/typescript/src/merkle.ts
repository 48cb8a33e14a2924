// Merkle paths: docs/specification/receipts.md.

import { Reader, check, hash, join, list, u8, varint } from "./wire.js";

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

interface TreeNode { hash: Uint8Array; parent?: TreeNode & { left: TreeNode; right: TreeNode } }

function pair(left: TreeNode, right: TreeNode): TreeNode {
  left.parent = right.parent = { hash: hashNode(left.hash, right.hash), left, right };
  return left.parent;
}

/** A PartialTree is what some leaves show of a tree, with the other hashes that lead to its root. The right root proves neither their places nor the count. */
export class PartialTree {
  readonly root: Uint8Array;
  private readonly leaves: TreeNode[];

  static whole = (hashes: Uint8Array[]): PartialTree => new PartialTree(hashes.length, [...hashes.keys()], hashes, new Reader(new Uint8Array(), "a tree"));

  /** The places ascend. The other hashes come level by level, from left to right. */
  constructor(count: number, places: number[], hashes: Uint8Array[], others: Reader) {
    const fits = (place: number, i: number) => Number.isInteger(place) && place > (places[i - 1] ?? -1) && place < count;
    check(count <= 2 ** maxPathSteps && places.length > 0 && places.every(fits), "the proof doesn't fit its leaves");
    let level = (this.leaves = hashes.map((each): TreeNode => ({ hash: each })));
    for (; count > 1; count = Math.ceil(count / 2)) {
      const [above, placesAbove] = [[] as TreeNode[], [] as number[]];
      for (let i = 0; i < level.length; i++) {
        const [node, place] = [level[i], places[i]];
        placesAbove.push(place >> 1);
        if (place % 2 === 1) above.push(pair({ hash: others.hash() }, node));
        else if (place + 1 >= count) above.push(node);
        else above.push(pair(node, places[i + 1] === place + 1 ? level[++i] : { hash: others.hash() }));
      }
      [level, places] = [above, placesAbove];
    }
    this.root = level[0].hash;
  }

  /** encodePath gives the path of the i-th of the leaves. */
  encodePath(i: number): Uint8Array {
    const siblings: Uint8Array[] = [];
    let sides = 0;
    for (let node = this.leaves[i]; node.parent; node = node.parent) {
      const { left, right } = node.parent;
      if (node === right) sides |= 1 << siblings.length;
      siblings.push(node === right ? left.hash : right.hash);
    }
    return join([varint(sides), list(siblings, (each) => [each])]);
  }
}
