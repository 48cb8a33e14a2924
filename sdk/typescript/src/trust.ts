// Whose word to take when there is no proof: docs/trust.md.

import type { Table } from "./table.js";
import { toHex } from "./wire.js";

/** A Speaker is a node that has answered. It has a key if the connection has proved one, and else its certificate vouches for its URL. */
export interface Speaker {
  node: string;
  key?: string;
}

export const unconfirmed = "unconfirmed: that takes a node of your own, or nodes with a third of stake";

/** Trust weighs nodes. */
export class Trust {
  private readonly relaysOfTables = new WeakMap<Table, Map<string, number[]>>();
  /** The nodes that have made each claim, by their URLs. */
  private readonly claims = new Map<string, Map<string, Speaker>>();

  constructor(
    private readonly own: string[],
    private readonly table: () => Table,
    /** urlOf gives the address at which a validator serves desks, if that is known. */
    private readonly urlOf: (table: Table, validator: number) => string | undefined,
    private readonly standbys = new Map<number, string>(),
  ) {}

  includesOwn(speakers: Speaker[]): boolean {
    return speakers.some(({ node, key }) => this.own.includes(key ?? node));
  }

  lacksOwn(speakers: Speaker[]): boolean {
    return this.own.some((own) => !speakers.some(({ node, key }) => own === (key ?? node)));
  }

  /** credible is true of the desk's own node, and of validators with so much stake that one of them must be honest. */
  credible(speakers: Speaker[]): boolean {
    const table = this.table();
    const named = this.relaysByName(table);
    const spoke = new Set(speakers.flatMap(({ node, key }) => named.get(key ?? node) ?? []));
    const held = [...spoke].reduce((sum, relay) => sum + table.validators[relay].stake, 0n);
    return this.includesOwn(speakers) || 3n * held >= table.totalStake;
  }

  /** confirms notes a node's claim of something that stays true, and reports whether credible nodes have made it. */
  confirms(claim: string, speaker: Speaker): boolean {
    const speakers = (this.claims.get(claim) ?? new Map<string, Speaker>()).set(speaker.node, speaker);
    this.claims.set(claim, speakers);
    return this.credible([...speakers.values()]);
  }

  /** relaysByName gives the relays that have each key and each URL. It is worked out once for a table. */
  private relaysByName(table: Table): Map<string, number[]> {
    if (this.relaysOfTables.has(table)) return this.relaysOfTables.get(table)!;
    const named = new Map<string, number[]>();
    for (const relay of table.relays) {
      for (const name of [toHex(table.validators[relay].networkKey), this.urlOf(table, relay), this.standbys.get(relay)]) {
        if (name !== undefined) named.set(name, [...(named.get(name) ?? []), relay]);
      }
    }
    this.relaysOfTables.set(table, named);
    return named;
  }

  /** agreed returns an answer that credible nodes have all given, and the desk's own before any other. Answers are the same if their gists are. */
  agreed<Answer>(said: { speaker: Speaker; answer: Answer }[], gist: (answer: Answer) => string): Answer | undefined {
    const own = said.find(({ speaker }) => this.includesOwn([speaker]));
    const byGist = new Map<string, typeof said>();
    for (const each of said) byGist.set(gist(each.answer), [...(byGist.get(gist(each.answer)) ?? []), each]);
    return (own ?? [...byGist.values()].find((same) => this.credible(same.map(({ speaker }) => speaker)))?.[0])?.answer;
  }
}
