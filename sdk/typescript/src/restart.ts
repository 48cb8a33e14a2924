// A restart is a handover that the operators sign in place of the old table, and that may give blocks up: docs/specification/receipts.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { type Certificate, type Header, listSigners, readCertificate, readHeader } from "./certificate.js";
import type { Genesis } from "./genesis.js";
import { signed } from "./keys.js";
import { type Change, type Operators, type Table, amendStakes, applyChange, maxOperators, maxValidators, readChange, readStakes } from "./table.js";
import { Invalid, Reader, check, equal, hash, join, toHex, u32, u64, u8 } from "./wire.js";

/** A Restart has been checked. Its id is what the operators announce, and what a desk's owner confirms. */
export interface Restart {
  id: string;
  epoch: number;
  timeMs: bigint;
  /** Every block up to the height `common` stands. Above `base` none of the old table does. Between them, only those of the kept chain do. */
  common: bigint;
  base: bigint;
  /** Unless this is true, validators with over a third of stake vouch that no receipt is undone. */
  restsOnOperatorsAlone: boolean;
  /** The operators say that receipts are undone. */
  declaresLoss: boolean;
  /** It could not tell how far back a lost chain had parted. `common` is then only where its list ends, and a receipt of a lower block is Unproven. */
  mayGoDeeper: boolean;
}

/** GivenUp means that a proof is of a chain that a restart has given up. What it says did not happen, unless another proof shows it. */
export class GivenUp extends Invalid {
  override name = "GivenUp";

  constructor(readonly restart: Restart, readonly height: bigint) {
    super(`its block, of height ${height}, was given up in the restart ${restart.id}`);
  }
}

/** Unproven means that a restart may have kept what a proof says, or undone it. A party to it finds out by asking a node again. */
export class Unproven extends Invalid {
  override name = "Unproven";

  /**
   * If it is unlisted, its signatures are sound. Otherwise nothing in it has been checked: it rests on later blocks, which are lost,
   * or a restart that is not confirmed would give it up.
   */
  constructor(readonly restart: Restart, readonly height: bigint, readonly isUnlisted = false, readonly isUnconfirmed = false) {
    const why = isUnlisted ? "it may be of the chain that was lost, since it is older than the blocks that are listed in" : "only a later block proves it, and that was lost in";
    super(isUnconfirmed ? `its proof is of height ${height}, and may have been undone by the restart ${restart.id}, which you have not confirmed` :
      `it is of height ${height}, and ${why} the restart ${restart.id}: a party to it finds out whether it stands by asking again`);
  }
}

/** UnconfirmedRestart stops a client for good. Confirm the restart's id, and make a new one. What was outstanding may have settled: send it again. */
export class UnconfirmedRestart extends Invalid {
  override name = "UnconfirmedRestart";

  constructor(readonly restart: Restart) {
    super(`the network has been restarted, which ${restart.declaresLoss ? "undoes" : "may undo"} receipts above height ${restart.common}. ` +
      `If the operators have announced this very id, confirm it: tidewater restart confirm ${restart.id}`);
  }
}

/** Halts are the votes of some validators that they sign no more, and that their tip is this. */
interface Halts { vote: Uint8Array; epoch: number; height: bigint; iteration: number; parentIteration: number; signers: Uint8Array; signature: Uint8Array }

/** RestartTerms are a restart as it is encoded. */
export interface RestartTerms {
  id: Uint8Array;
  epoch: number;
  /** The id of the table that it replaces. */
  from: Uint8Array;
  timeMs: bigint;
  base: Header;
  /** The hashes of the blocks just below the base, lowest first. */
  kept: Uint8Array[];
  /** The blocks that it declares lost. One whose hash is zeros is only a mark. */
  lost: { height: bigint; block: Uint8Array }[];
  /** The change that was running at the base. */
  started?: Change;
  stakes: [number, bigint][];
  halts: Halts[];
  /** The handovers that followed the base, if they changed keys. The last gives the new table its rows, and names the operators who sign. */
  dropped: { change: Change; header: Header; seal: Certificate }[];
  approvals: { member: bigint; signature: Uint8Array }[];
}

const kindOfRestart = 7;
const [maxKept, maxLost, maxDropped, maxEpoch] = [60_000, 1024, 4096, 2 ** 31 - 1];

/** restartIn reads a change's one amendment, if that is a restart. */
export function restartIn({ epoch, base: from, amendments }: Change): RestartTerms | undefined {
  if (amendments.length !== 1 || amendments[0][0] !== kindOfRestart) return undefined;
  const readApprovals = (reader: Reader) => {
    const list = reader.list(maxOperators, () => ({ member: reader.u64(), signature: reader.take(64) }));
    check(list.every(({ member }, i) => i === 0 || member > list[i - 1].member), "an approval is repeated or out of order");
    return list;
  };
  const { timeMs, after, terms, approvals, endorsements } = Reader.whole(amendments[0].subarray(1), "a restart", (reader) => ({
    timeMs: reader.u64(), after: reader.u64(), terms: reader.sized(),
    approvals: readApprovals(reader), endorsements: reader.remaining > 0 ? readApprovals(reader) : undefined,
  }));
  check(after === 0n, "a restart follows no amendment");
  check(endorsements?.length !== 0, "an empty list of endorsements is left out"); // Only a ledger can check them.
  return Reader.whole(terms, "a restart", (reader) => {
    const [base, kept, lost] = [readHeader(reader), reader.list(maxKept, () => reader.hash()), reader.list(maxLost, () => ({ height: reader.u64(), block: reader.hash() }))];
    const [started, stakes] = [reader.flag() ? readChange(reader) : undefined, readStakes(reader)];
    reader.list(maxValidators, () => reader.take(16)); // the nonces of new signing records
    const halts = reader.list(maxValidators, () => readHalts(reader));
    const hasDropped = reader.remaining > 0;
    const dropped = hasDropped ? reader.list(maxDropped, () => ({ change: readChange(reader), header: readHeader(reader), seal: readCertificate(reader) })) : [];
    check(hasDropped === dropped.length > 0, "an empty list of dropped handovers is left out");
    const id = hash("tidewater/restart", u32(epoch), from, u64(timeMs), terms);
    return { id, epoch, from, timeMs, base, kept, lost, started, stakes, halts, dropped, approvals };
  });
}

function readHalts(reader: Reader): Halts {
  const since = reader.record();
  return { epoch: reader.u32(), height: reader.u64(), iteration: reader.u32(), parentIteration: reader.u32(), vote: since(), signers: reader.sized(), signature: reader.take(48) };
}

const commonOf = ({ base, kept }: RestartTerms): bigint => (base.height || 1n) - 1n - BigInt(kept.length);

/** keeps reports whether a block stays on the chain, as far as this restart goes. */
export function keeps(terms: RestartTerms, { electorate, height, hash }: Header): boolean {
  const [{ base, kept }, common] = [terms, commonOf(terms)];
  if (electorate >= 2 * terms.epoch || height <= common) return true;
  return height <= base.height && equal(hash, kept.at(Number(height - common - 1n)) ?? base.hash);
}

/** countApprovals counts those who have signed a restart with their keys in a list of operators. */
export function countApprovals(chainId: Uint8Array, { keys }: Operators, { id, approvals }: RestartTerms): number {
  const message = join(["tidewater/restart", chainId, id]);
  return approvals.filter(({ member, signature }) => keys.has(member) && ed25519.verify(signature, message, keys.get(member)!, { zip215: true })).length;
}

/**
 * applyRestart checks a restart of a table, and gives the tables that it makes. latest is the table that its dropped handovers lead to,
 * or else the same. lastRestart is the epoch of the one before, or 0. It yields before each slow check.
 */
export function* applyRestart({ chainId, predecessor }: Genesis, from: Table, latest: Table, lastRestart: number, terms: RestartTerms): Generator<void, { restart: Restart; started?: Table; table: Table }> {
  const { base, kept, approvals, lost, dropped, epoch, timeMs } = terms;
  const [needed, declaresLoss, common] = [Math.max(1, latest.operators.threshold), lost.length > 0, commonOf(terms)];
  check(approvals.length >= needed, `the restart has ${approvals.length} of the ${needed} signatures that it needs`);
  yield;
  check(countApprovals(chainId, latest.operators, terms) === approvals.length, "a signature of the restart is wrong, or is not by an operator's present key");
  const halted = yield* weighHalts(chainId, from, lastRestart, terms);
  const started = terms.started && (yield* applyChange(from, terms.started));
  const last = dropped.length > 0 ? latest : started ?? from;
  check(epoch > last.epoch && epoch <= maxEpoch, `the restart to epoch ${epoch} does not follow epoch ${last.epoch}`);
  check(!started || dropped.length === 0 || equal(dropped[0].change.id, started.id), "the handovers that the restart drops don't begin with the change that it completes");
  check(base.height % 2n === 0n && equal(base.contents, hash("tidewater/contents", u8(0))) && kept.length < (base.height || 1n), "the restart's base is no closing block, or has fewer ancestors than it keeps");
  check(started ? base.next === 2 * started.epoch - 1 : base.next <= 2 * from.epoch, "the restart's base names a table that it does not replace");
  const restsOnOperatorsAlone = declaresLoss || halted <= from.totalStake / 3n;
  const isMarkedTraced = lost.some(({ height, block }) => height === common + 1n && block.every((byte) => byte === 0));
  const mayGoDeeper = declaresLoss && !isMarkedTraced && common > (predecessor?.height ?? 0n);
  const restart = { id: toHex(terms.id), epoch, timeMs, common, base: base.height, restsOnOperatorsAlone, declaresLoss, mayGoDeeper };
  return { restart, started, table: amendStakes({ ...(started ?? from), validators: last.validators }, epoch, terms.id, terms.stakes) };
}

/** weighHalts checks a restart's Halts, and gives their stake. */
function* weighHalts(chainId: Uint8Array, from: Table, lastRestart: number, { base, halts }: RestartTerms): Generator<void, bigint> {
  const halted = new Set<number>();
  for (const { vote, epoch, height, iteration, parentIteration, signers, signature } of halts) {
    const voters = listSigners(signers, from.validators.length);
    check(voters.every((voter) => !halted.has(voter) && halted.add(voter)), "a validator has halted twice");
    const isCovered = base.height > height || (base.height === height && base.iteration <= iteration) || (base.height + 1n === height && base.iteration === parentIteration);
    check(isCovered && lastRestart <= epoch && epoch <= from.epoch, `the restart has a Halt of epoch ${epoch} and height ${height}, which its base doesn't cover`);
    yield;
    check(voters.length > 0 && signed(voters.map((voter) => from.validators[voter].voteKey), join(["tidewater/halt", chainId, vote]), signature), "a Halt has a wrong signature");
  }
  return [...halted].reduce((sum, voter) => sum + from.validators[voter].stake, 0n);
}
