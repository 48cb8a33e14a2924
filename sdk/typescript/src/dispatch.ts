// The signature that says when an envelope was sent, and to which relay: docs/specification/ledger.md.

import type { Copy } from "./calls.js";
import type { Nodes } from "./nodes.js";
import { fromBase64, hash, join, toBase64, u8, varint } from "./wire.js";

/** Each copy gives the time of the first, or a desk with a fast clock would wait afresh for each. But relays give a much older time less room. */
const freshMs = 10_000n;

/** dispatch gives a copy's envelope as it is sent to a node. If the key fails, the envelope goes bare, which is valid too. */
export async function dispatch(nodes: Nodes, node: string, { order, envelope }: Copy, signal: AbortSignal): Promise<string> {
  const signer = order.dispatcher!;
  const [bytes, first, newest] = [fromBase64(envelope.encoded), envelope.sentAtMs, nodes.chainTimeMs];
  const sending = join([signer.member, signer.keyVersion, newest - first > freshMs ? newest : first, await nodes.addressOf(node, signal)].map(varint));
  try {
    const signature = await signer.sign(join(["tidewater dispatch 2\0", nodes.verifier.genesis.chainId, hash(bytes), sending]));
    return toBase64(join([u8(0), u8(0), sending, signature, bytes]));
  } catch {
    return envelope.encoded;
  }
}
