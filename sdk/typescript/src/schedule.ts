// Dates, waiting, and how far a trade has come: docs/lifecycle.md.

import type { Codec } from "./instruction.js";
import { type Reader, check, join, sized, u8, varint } from "./wire.js";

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
}

/** Set in a schedule's flags when the optional matching terms follow. */
const matchingBit = 32;
const maxClientSize = 71;

export const dayMs = 86_400_000;
/** The end of the year 9999. */
export const maxTime = 253_402_300_799_999n;
export const maxDay = maxTime / BigInt(dayMs);

/** dateOf and dayOf convert between a date and its number of days since 1970. */
export const dateOf = (day: number): string => new Date(day * dayMs).toJSON().slice(0, 10);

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

/** encodeSchedule gives no bytes for a schedule that asks for nothing. */
export function encodeSchedule({ tradeDate, due, giveUp, wait, hold, partial, priority, commonRef, fromClient, toClient }: Schedule = {}): Uint8Array {
  const matching = commonRef || fromClient || toClient ? [commonRef, fromClient, toClient].map((term) => sized(term ?? "")) : [];
  const bits = (wait ? 1 : 0) | (hold ? 2 : 0) | (partial ? 4 : 0) | (priorities.indexOf(priority ?? "normal") << 3) | (matching.length > 0 ? matchingBit : 0);
  const bytes = join([u8(bits), varint(tradeDate === undefined ? 0 : dayOf(tradeDate)), varint(due ?? 0n), varint(giveUp ?? 0n), ...matching]);
  return bytes.some((byte) => byte !== 0) ? bytes : new Uint8Array();
}

export function readSchedule(reader: Reader): Schedule {
  const [bits, day, due, giveUp] = [reader.u8(), reader.varint(), reader.varint(), reader.varint()];
  const rank = (bits & ~matchingBit) >> 3;
  check(rank < priorities.length && day <= maxDay, "the schedule is malformed");
  const [commonRef, fromClient, toClient] = bits & matchingBit ? [reader.text(), reader.text(), reader.text()] : [];
  check(!(bits & matchingBit) || commonRef || fromClient || toClient, "the matching terms are empty");
  const schedule = withoutBlanks<Schedule>({
    tradeDate: day > 0n ? dateOf(Number(day)) : undefined, due, giveUp,
    wait: (bits & 1) > 0, hold: (bits & 2) > 0, partial: (bits & 4) > 0, priority: rank > 0 ? priorities[rank] : undefined,
    commonRef, fromClient, toClient,
  });
  check(Object.keys(schedule).length > 0, "the schedule is empty");
  return schedule;
}

const withoutBlanks = <T extends object>(values: T): T => Object.fromEntries(Object.entries(values).filter(([, value]) => value)) as T;

export function checkSchedule(schedule: Schedule, ofSecurities: boolean, oneSided: boolean): void {
  const { tradeDate, due = 0n, giveUp = 0n, wait, hold, partial, priority = "normal", commonRef, fromClient, toClient, ...others } = schedule;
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
}

const [nettedBit, clockBit] = [16, 32];

export function readProgress(reader: Reader): Progress {
  const movement = () => ({ quantity: reader.varint(), amount: reader.varint() });
  const [bits, moved, total] = [reader.u8(), movement(), movement()];
  const progress: Progress = { moved, total, heldBy: sides[bits & 3], cancellationRequestedBy: sides[(bits >> 2) & 3], netted: (bits & nettedBit) > 0 };
  if (bits & clockBit) progress.asOfMs = reader.varint();
  const { asOfMs } = progress;
  check(bits < 2 * clockBit && (asOfMs === undefined ? saysMoreThanTime(progress) : asOfMs > 0n && asOfMs <= maxTime), "the progress is malformed");
  return progress;
}

export const saysMoreThanTime = ({ moved, total, heldBy, cancellationRequestedBy, netted }: Progress): boolean =>
  moved.quantity + moved.amount + total.quantity + total.amount > 0n || heldBy !== "neither" || cancellationRequestedBy !== "neither" || netted;

/** describeTime spells a time as a receipt's file does, in which 0 is left out. */
export const describeTime = (ms?: bigint): string | undefined => (ms ? new Date(Number(ms)).toJSON() : undefined);

/** describeLifecycle gives the fields of a receipt's file that speak of a schedule or of progress. */
export function describeLifecycle({ tradeDate, due, giveUp, wait, hold, partial, priority, commonRef, fromClient, toClient }: Schedule = {}, progress?: Progress): object {
  const unless = <T>(value: T, usual: T) => value !== usual && value;
  // A total of 0 is no blank, if it differs from what has moved.
  const total = (of: keyof Movement) => progress && unless(String(progress.total[of]), String(progress.moved[of]));
  return withoutBlanks({
    trade_date: tradeDate, due: describeTime(due), give_up: describeTime(giveUp), wait: wait && "true", hold: hold && "true", partial: partial && "true", priority,
    common_ref: commonRef, from_client: fromClient, to_client: toClient,
    ...(progress && {
      moved_quantity: progress.moved.quantity, moved_amount: progress.moved.amount,
      total_quantity: total("quantity"), total_amount: total("amount"),
      held_by: unless(progress.heldBy, "neither"), cancellation_requested_by: unless(progress.cancellationRequestedBy, "neither"),
      netted: progress.netted && "true", as_of: describeTime(progress.asOfMs),
    }),
  });
}
