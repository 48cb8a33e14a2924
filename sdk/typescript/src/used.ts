// The refs that a member has used, as its history proves them.

import type { Signer } from "./instruction.js";
import type { Nodes } from "./nodes.js";
import { keySize } from "./page.js";
import { FeedReader } from "./sources.js";
import { hash, u64, u8 } from "./wire.js";

const keyWords = keySize / 4;

const wordsOf = (keys: Uint8Array): Uint32Array => new Uint32Array(new Uint8Array(keys).buffer);

/** A KeyTable gives the heights at which each key was used, in 32 to 64 bytes a key. A Map would take twice that, and hold only 16 million. */
export class KeyTable {
  private words = new Uint32Array(keyWords);
  /** 0 in a slot that is free. */
  private heights = new Float64Array(1);
  private count = 0;

  /** add takes any number of keys, joined. */
  add(keys: Uint8Array, height: bigint): void {
    const words = wordsOf(keys);
    for (this.count += words.length / keyWords; 4 * this.count > 3 * this.heights.length;) this.grow();
    for (let at = 0; at < words.length; at += keyWords) this.place(words, at, Number(height));
  }

  /** find gives the heights in ascending order. Only before a migration could a ref have more than one. */
  find(key: Uint8Array): bigint[] {
    const [words, found] = [wordsOf(key), [] as number[]];
    for (let slot = words[0] % this.heights.length; this.heights[slot] > 0; slot = (slot + 1) % this.heights.length) {
      if (words.every((word, i) => word === this.words[slot * keyWords + i])) found.push(this.heights[slot]);
    }
    return found.sort((a, b) => a - b).map(BigInt);
  }

  private place(words: Uint32Array, at: number, height: number): void {
    let slot = words[at] % this.heights.length;
    while (this.heights[slot] > 0) slot = (slot + 1) % this.heights.length;
    for (let i = 0; i < keyWords; i++) this.words[slot * keyWords + i] = words[at + i];
    this.heights[slot] = height;
  }

  private grow(): void {
    const { words, heights } = this;
    [this.words, this.heights] = [new Uint32Array(2 * words.length), new Float64Array(2 * heights.length)];
    heights.forEach((height, slot) => height > 0 && this.place(words, slot * keyWords, height));
  }
}

interface Waiter { wanted(): boolean; resolve(): void; reject(error: unknown): void }

/** UsedRefs reads the member's keys when somebody first waits for them, and then follows the chain, so that new refs need no further call. */
export class UsedRefs {
  private readonly table = new KeyTable();
  /** The number of the next outcome, and the height up to which the table is complete. */
  private next = 0n;
  private complete = 0n;
  private state: "idle" | "reading" | "following" = "idle";
  /** That of the newest read. */
  private signal?: AbortSignal;
  private readonly waiters: Waiter[] = [];

  constructor(private readonly nodes: Nodes, private readonly member: bigint) {}

  /** find gives the heights at which a ref is known to have been used, and the `checked` that is proven of it. It asks no node. */
  find(ref: string): { uses: bigint[]; checked: bigint } {
    const uses = this.table.find(hash(u8(0), u64(this.member), ref).subarray(0, keySize));
    return { uses, checked: this.nodes.verifier.history.checkedAt(uses.length > 0 ? uses[0] - 1n : this.complete) };
  }

  /**
   * catchUp returns once the keys have been read to the head, and has them followed until the signal aborts. Any relay can claim
   * that a ref needs the history, so a read that has yet to catch up ends as soon as nobody wants it.
   */
  async catchUp(signer: Signer, signal: AbortSignal, wanted: () => boolean): Promise<void> {
    if (this.signal !== signal || this.state === "idle") void this.read(signer, (this.signal = signal));
    if (this.state === "reading") await new Promise<void>((resolve, reject) => this.waiters.push({ wanted, resolve, reject }));
  }

  private async read(signer: Signer, signal: AbortSignal): Promise<void> {
    this.state = "reading";
    try {
      for await (const page of new FeedReader(this.nodes, signer, { from: { number: this.next }, detail: "keys", follow: true, signal }).pages()) {
        signal.throwIfAborted();
        for (const { keys, height } of page.keys) this.table.add(keys, height);
        [this.next, this.complete] = [page.next.number, page.complete.height];
        if (page.atHead) this.state = "following";
        if (page.atHead) for (const { resolve } of this.waiters.splice(0)) resolve();
        if (this.state === "reading" && !this.waiters.some(({ wanted }) => wanted())) throw new Error("nobody needs the history any more");
      }
    } catch (error) {
      if (signal !== this.signal) return; // Another read has taken over.
      this.state = "idle";
      for (const { reject } of this.waiters.splice(0)) reject(error);
    }
  }
}
