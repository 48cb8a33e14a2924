// Dates, waiting, and how far a trade has come: docs/specification/lifecycle.md.

import type { Codec } from "./instruction.js";
import { checkAccount } from "./names.js";
import { type Reader, check, checkFlags, checkRecord, join, sized, u8, varint } from "./wire.js";

const priorities = ["normal", "high", "top"] as const;
export type Priority = (typeof priorities)[number];

/** A Schedule says when a trade is to settle, and what becomes of it if it can't. Without one it is tried once, at once. */
export interface Schedule {
  /** Such as "2027-01-04". Both sides must give the same. */
  tradeDate?: string;
  /** It is not to settle before this time, in milliseconds since 1970. For a settlement date, take Calendar.start. Both sides must give the same. */
  due?: bigint;
  /** It lapses at this time, if that is sooner than the calendar has it lapse. */
  giveUp?: bigint;
  /** If it is short it waits for what it lacks. Both sides must ask for that. */
  wait?: boolean;
  /** It enters on hold. */
  hold?: boolean;
  /** It may settle in parts. Both sides must allow that. */
  partial?: boolean;
  priority?: Priority;
  /**
   * The optional matching terms, which only one side of a trade can have: the reference that both sides have agreed on, and the
   * clients for whom the two members act. Two sides don't match if both give one of them, and it differs.
   */
  commonRef?: string;
  fromClient?: string;
  toClient?: string;
  /** The sender's other refs: it settles together with one, and only after the other. See docs/specification/collateral.md. */
  with?: string;
  after?: string;
  /** Both name trades of the same key. With this they may be those of the member's other keys, if they have been sent already. */
  linkColleague?: boolean;
  /** These make it a repo. At that time the securities go back, for that amount. Both sides must give the same. */
  closingDue?: bigint;
  closingAmount?: bigint;
  /** It raises no market claim, if both sides say so. */
  noClaims?: boolean;
}

/** Set in a schedule's flags when the optional matching terms follow. */
const matchingBit = 32;
/** Likewise for the links, and for a second byte of flags, which has the last three. */
const [linksBit, moreBit, noClaimsBit, repoBit, colleagueBit] = [64, 128, 1, 2, 4];
const maxClientSize = 71;

export const dayMs = 86_400_000;
/** The end of the year 9999. */
export const maxTime = 253_402_300_799_999n;
export const maxDay = maxTime / BigInt(dayMs);

const daysIn400Years = 146_097;

/** dateOf and dayOf convert between a date and its number of days since 1970. */
export function dateOf(day: number): string {
  // A test network's short days can go beyond any Date, and the calendar repeats every 400 years.
  const within = new Date((day % daysIn400Years) * dayMs);
  const year = within.getUTCFullYear() + 400 * Math.trunc(day / daysIn400Years);
  return `${year < 0 ? "-" : ""}${String(Math.abs(year)).padStart(4, "0")}${within.toJSON().slice(4, 10)}`;
}

export function dayOf(date: string): number {
  const day = Date.parse(date) / dayMs;
  check(Number.isInteger(day) && day > 0 && dateOf(day) === date, `${date} is not a date after 1970, such as 2027-01-05`);
  return day;
}

export const dateCodec: Codec<string> = {
  write: (date) => varint(dayOf(date)),
  read(reader) {
    const day = reader.varint();
    check(day > 0n && day <= maxDay, "a date is malformed");
    return dateOf(Number(day));
  },
  check: dayOf,
};

export const timeOfDayCodec: Codec<string> = {
  write: (time) => varint(BigInt(60 * Number(time.slice(0, 2)) + Number(time.slice(3)))),
  read(reader) {
    const minutes = reader.varint();
    return [minutes / 60n, minutes % 60n].map((part) => part.toString().padStart(2, "0")).join(":");
  },
  check: (time) => check(/^([01]\d|2[0-3]):[0-5]\d$/.test(time) && time !== "00:00", "a cut-off must be a time of day from 00:01 to 23:59"),
};

/** encodeSchedule gives no bytes for a schedule that asks for nothing. */
export function encodeSchedule(schedule: Schedule = {}): Uint8Array {
  const { tradeDate, due, giveUp, wait, hold, partial, priority, commonRef, fromClient, toClient, after, closingDue, closingAmount } = schedule;
  const texts = (...terms: (string | undefined)[]) => (terms.some(Boolean) ? terms.map((term) => sized(term ?? "")) : []);
  const [matching, links] = [texts(commonRef, fromClient, toClient), texts(schedule.with, after)];
  const repo = closingDue || closingAmount ? [varint(closingDue ?? 0n), varint(closingAmount ?? 0n)] : [];
  const more = (repo.length > 0 ? repoBit : 0) | (schedule.noClaims ? noClaimsBit : 0) | (schedule.linkColleague ? colleagueBit : 0);
  const bits = (wait ? 1 : 0) | (hold ? 2 : 0) | (partial ? 4 : 0) | (priorities.indexOf(priority ?? "normal") << 3)
    | (matching.length > 0 ? matchingBit : 0) | (links.length > 0 ? linksBit : 0) | (more ? moreBit : 0);
  const bytes = join([u8(bits), more ? u8(more) : "", varint(tradeDate === undefined ? 0 : dayOf(tradeDate)), varint(due ?? 0n), varint(giveUp ?? 0n), ...matching, ...links, ...repo]);
  return bytes.some((byte) => byte !== 0) ? bytes : new Uint8Array();
}

function readTexts(reader: Reader, count: number): string[] {
  const texts = Array.from({ length: count }, () => reader.text());
  check(count === 0 || texts.some(Boolean), "a part of the instruction is announced, and is empty");
  return texts;
}

export function readSchedule(reader: Reader): Schedule {
  const bits = reader.u8();
  const [more, day, due, giveUp] = [bits & moreBit ? reader.u8() : 0, reader.varint(), reader.varint(), reader.varint()];
  const rank = (bits % matchingBit) >> 3;
  check(rank < priorities.length && day <= maxDay && more <= (noClaimsBit | repoBit | colleagueBit) && (more > 0) === (bits >= moreBit), "the schedule is malformed");
  const [commonRef, fromClient, toClient] = readTexts(reader, bits & matchingBit ? 3 : 0);
  const [together, after] = readTexts(reader, bits & linksBit ? 2 : 0);
  const [closingDue, closingAmount] = more & repoBit ? [reader.varint(), reader.varint()] : [];
  check(!(more & repoBit) || closingDue, "the repo is empty");
  const schedule = withoutBlanks<Schedule>({
    tradeDate: day > 0n ? dateOf(Number(day)) : undefined, due, giveUp,
    wait: (bits & 1) > 0, hold: (bits & 2) > 0, partial: (bits & 4) > 0, priority: rank > 0 ? priorities[rank] : undefined,
    commonRef, fromClient, toClient, with: together, after, closingDue, closingAmount, noClaims: (more & noClaimsBit) > 0, linkColleague: (more & colleagueBit) > 0,
  });
  check(Object.keys(schedule).length > 0, "the schedule is empty");
  return schedule;
}

/** A Change is what a MODIFY sets on its sender's side of a trade. What it leaves out stays as it is. */
export type Change = Pick<Schedule, "priority" | "partial">;

export const changeCodec: Codec<Change> = {
  write: ({ priority, partial }) => Uint8Array.of(priorities.indexOf(priority!) + 1, [false, true].indexOf(partial!) + 1),
  read(reader) {
    const [priority, partial] = [reader.u8(), reader.u8()];
    check(priority <= priorities.length && partial <= 2, "the change is malformed");
    return { ...(priority > 0 && { priority: priorities[priority - 1] }), ...(partial > 0 && { partial: partial === 2 }) };
  },
  check({ priority, partial, ...others }) {
    const isValid = [undefined, ...priorities].includes(priority) && [undefined, false, true].includes(partial) && Object.keys(others).length === 0;
    check(isValid && (priority ?? partial) !== undefined, "a change must have a priority, partial or both, and nothing else");
  },
};

const withoutBlanks = <T extends object>(values: T): T => Object.fromEntries(Object.entries(values).filter(([, value]) => value)) as T;

export function checkSchedule(schedule: Schedule, ofSecurities: boolean, oneSided: boolean): void {
  const { tradeDate, due = 0n, giveUp = 0n, wait, hold, partial, priority = "normal", commonRef, fromClient, toClient, with: _with, after: _after, closingDue: _due, closingAmount: _amount, noClaims, linkColleague, ...others } = schedule;
  checkRecord(schedule, "schedule");
  checkFlags({ wait, hold, partial, noClaims, linkColleague });
  check(Object.keys(others).length === 0, `a schedule has no ${Object.keys(others)[0]}`);
  check(priorities.includes(priority), "priority must be normal, high or top");
  check(due <= maxTime && giveUp <= maxTime, "due and giveUp must be between the years 1970 and 9999");
  check(giveUp === 0n || giveUp >= due, "giveUp must not be before due");
  check(!partial || (wait && ofSecurities), "partial is only for securities, in a trade that may wait for the rest");
  check(oneSided || !(commonRef || fromClient || toClient), "only one side of a trade has a common reference or clients");
  for (const client of [fromClient ?? "", toClient ?? ""]) {
    const valid = typeof client === "string" && new TextEncoder().encode(client).length <= maxClientSize && !/\p{Surrogate}/u.test(client);
    check(valid, `a client must be text of at most ${maxClientSize} bytes`);
  }
}

export interface Movement { quantity: bigint; amount: bigint }

const sides = ["neither", "from", "to", "both"] as const;
export type Sides = (typeof sides)[number];

/** Progress is what a receipt says of a one-sided or scheduled trade, beyond its outcome or step. */
export interface Progress {
  /** What this very receipt settled. The cash is out of the seller's amount. */
  moved: Movement;
  /** All that the trade has settled so far. */
  total: Movement;
  heldBy: Sides;
  cancellationRequestedBy: Sides;
  /** It settled in a set of trades, of which only the net changes were covered. */
  netted: boolean;
  /** The settlement clock's time, if the clock brought the outcome about. Otherwise it counts as of its block's time. */
  asOfMs?: bigint;
  /** It is about a repo's closing leg, in which all goes the other way. */
  closing?: true;
  /** The account in which a side's cash moved, if that is not the instruction's own. */
  fromCashAccount?: string;
  toCashAccount?: string;
}

const [nettedBit, clockBit, closingBit, cashBit] = [16, 32, 64, 128];

export function readProgress(reader: Reader): Progress {
  const movement = () => ({ quantity: reader.varint(), amount: reader.varint() });
  const [bits, moved, total] = [reader.u8(), movement(), movement()];
  const progress: Progress = { moved, total, heldBy: sides[bits & 3], cancellationRequestedBy: sides[(bits >> 2) & 3], netted: (bits & nettedBit) > 0 };
  if (bits & clockBit) progress.asOfMs = reader.varint();
  if (bits & closingBit) progress.closing = true;
  const [fromCashAccount, toCashAccount] = readTexts(reader, bits & cashBit ? 2 : 0);
  if (fromCashAccount) checkAccount((progress.fromCashAccount = fromCashAccount));
  if (toCashAccount) checkAccount((progress.toCashAccount = toCashAccount));
  const { asOfMs } = progress;
  check(asOfMs === undefined ? saysMoreThanTime(progress) : asOfMs > 0n && asOfMs <= maxTime, "the progress is malformed");
  return progress;
}

export const saysMoreThanTime = ({ moved, total, heldBy, cancellationRequestedBy, netted, closing, fromCashAccount, toCashAccount }: Progress): boolean =>
  moved.quantity + moved.amount + total.quantity + total.amount > 0n || heldBy !== "neither" || cancellationRequestedBy !== "neither" || netted
  || Boolean(closing || fromCashAccount || toCashAccount);

/** describeTime spells a time as a receipt's file does, in which 0 is left out. */
export const describeTime = (ms?: bigint): string | undefined => (ms ? new Date(Number(ms)).toJSON() : undefined);

/** describeLifecycle gives the fields of a receipt's file that speak of a schedule or of progress. */
export function describeLifecycle({ tradeDate, due, giveUp, wait, hold, partial, priority, commonRef, fromClient, toClient, ...more }: Schedule = {}, progress?: Progress): object {
  const unless = <T>(value: T, usual: T) => value !== usual && value;
  // A total of 0 is no blank, if it differs from what has moved.
  const total = (of: keyof Movement) => progress && unless(String(progress.total[of]), String(progress.moved[of]));
  return withoutBlanks({
    trade_date: tradeDate, due: describeTime(due), give_up: describeTime(giveUp), wait: wait && "true", hold: hold && "true", partial: partial && "true", priority,
    common_ref: commonRef, from_client: fromClient, to_client: toClient,
    with: more.with, after: more.after, closing_due: describeTime(more.closingDue), closing_amount: more.closingAmount, link_colleague: more.linkColleague && "true", no_claims: more.noClaims && "true",
    ...(progress && {
      moved_quantity: progress.moved.quantity, moved_amount: progress.moved.amount,
      total_quantity: total("quantity"), total_amount: total("amount"),
      held_by: unless(progress.heldBy, "neither"), cancellation_requested_by: unless(progress.cancellationRequestedBy, "neither"),
      leg: progress.closing && "closing", from_cash_account: progress.fromCashAccount, to_cash_account: progress.toCashAccount,
      netted: progress.netted && "true", as_of: describeTime(progress.asOfMs),
    }),
  });
}
