// Many instructions under one signature by each signer: docs/specification/encoding.md.

import { ctr } from "@noble/ciphers/aes.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Body, type Signer, encodeBody, encodeSigned, fieldsOf, messageOf } from "./instruction.js";
import { PartialTree, hashLeaf } from "./merkle.js";
import { join, list, saltSize, u8, varint } from "./wire.js";

/** An envelope's load is its size and its instructions' execution costs. This leaves room for the largest seal. */
const maxLoad = 500_000;
const maxCount = 4096;

/** executionCost is in bytes: docs/specification/network.md. */
function executionCost({ terms }: Body): number {
  if (!terms.schedule && ["FOP", "DVP", "PAY"].includes(terms.kind)) return 48;
  return ("from" in terms && "to" in terms && !fieldsOf(terms).lock) || ["CANCEL", "HOLD", "RELEASE", "MODIFY", "VOID", "OPEN"].includes(terms.kind) ? 160 : 1200;
}

/** seal makes as few envelopes as it can of bodies that all name the same signers, at the same time. The keys are in those signers' order. */
export async function seal(chainId: Uint8Array, bodies: Body[], keys: Signer[], newSeed = (): Uint8Array => randomBytes(saltSize)): Promise<{ bytes: Uint8Array; count: number }[]> {
  const signAll = (what: "instruction" | "envelope", contents: Uint8Array) => Promise.all(keys.map((key, i) => key.sign(messageOf(chainId, what, contents, bodies[0].signatures[i]))));
  const sealMany = async (some: Uint8Array[]) => {
    const seed = newSeed();
    const salts = ctr(seed, new Uint8Array(saltSize)).encrypt(new Uint8Array(saltSize * some.length));
    const { root } = PartialTree.whole(some.map((body, i) => hashLeaf(salts.subarray(i * saltSize, (i + 1) * saltSize), body)));
    return join([u8(0), list(some, (body) => [varint(body.length), body]), seed, ...(await signAll("envelope", root))]);
  };
  const [encoded, envelopes] = [bodies.map(encodeBody), []] as [Uint8Array[], { bytes: Uint8Array; count: number }[]];
  // A petition goes alone.
  const loadOf = (i: number) => (bodies[i].terms.kind === "PETITION" ? maxLoad : 3 + encoded[i].length + executionCost(bodies[i]));
  for (let [first, end] = [0, 0]; first < bodies.length; first = end) {
    for (let load = 0; end < bodies.length && end - first < maxCount && load + loadOf(end) <= maxLoad; end++) load += loadOf(end);
    const bytes = end - first > 1 ? await sealMany(encoded.slice(first, end)) : join([encoded[first], ...(await signAll("instruction", encodeSigned(bodies[first])))]);
    envelopes.push({ bytes, count: end - first });
  }
  return envelopes;
}
