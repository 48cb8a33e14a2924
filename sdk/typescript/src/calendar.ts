// Business dates: docs/specification/business-day.md.

import { dateOf, dayMs, dayOf } from "./schedule.js";
import { check, join, list, sized, varint } from "./wire.js";

/** Rules are the genesis file's settlement. */
interface Rules {
  day_ms?: bigint;
  closed_at_weekends?: boolean;
  holidays?: string[];
  zone?: { name: string; offsets: string[] };
  day_change?: string;
  dvp_cutoff?: string;
  fop_cutoff?: string;
}

/** A CutOffChange gives the cut-offs from a date on. Its zone is a name and then offsets, between spaces. Without one it has the genesis file's. */
export interface CutOffChange { date: string; dvp?: string; fop?: string; zone?: string }

const minutesPerDay = 1440n;

/** minutesOf reads a time of day, and gives 0 for none. */
function minutesOf(time?: string): bigint {
  check(time === undefined || (/^([01]\d|2[0-3]):[0-5]\d$/.test(time) && time !== "00:00"), `${time} is not a time of day from 00:01 to 23:59`);
  return time ? BigInt(time.slice(0, 2)) * 60n + BigInt(time.slice(3)) : 0n;
}

function parseOffset(text: string): { localMs: bigint; aheadMs: bigint } {
  const [utc, local] = [text, `${text.slice(0, 16)}Z`].map(Date.parse);
  check(/^[\d-]{10}T\d\d:\d\d[+-]\d\d:\d\d$/.test(text) && Math.abs(local - utc) <= 14 * 3_600_000, `${text} is not a local time with its offset`);
  return { localMs: BigInt(local), aheadMs: BigInt(local - utc) };
}

/** encodeHours gives what the chain id covers of them. */
export function encodeHours({ zone, day_change, dvp_cutoff, fop_cutoff }: Rules): Uint8Array {
  const hours = join([...[day_change, dvp_cutoff, fop_cutoff].map((time) => varint(minutesOf(time))), sized(zone?.name ?? ""), list(zone?.offsets ?? [], (each) => [sized(each)])]);
  return hours.some((byte) => byte !== 0) ? join(["tidewater/hours", hours]) : new Uint8Array();
}

/** A Calendar relates a network's dates to its blocks' times. */
export class Calendar {
  private readonly dayMs: bigint;
  /** When the day numbered 0 began, or would have. */
  private readonly origin: bigint;
  private readonly offsets: ReturnType<typeof parseOffset>[];
  private readonly dayChange: bigint;

  /** It takes the genesis file's time_ms and settlement. */
  constructor(private readonly timeMs: bigint, private readonly rules: Rules = {}, private readonly changes: CutOffChange[] = []) {
    this.dayMs = rules.day_ms || BigInt(dayMs);
    this.origin = rules.day_ms ? timeMs - (timeMs / BigInt(dayMs)) * rules.day_ms : 0n;
    this.offsets = (rules.zone?.offsets ?? []).map(parseOffset);
    this.dayChange = minutesOf(rules.day_change) || minutesPerDay;
  }

  /** with gives the calendar with the holidays that the operators have added, and their changes of the cut-offs, which must be in order. */
  with = (holidays: string[], changes = this.changes): Calendar =>
    new Calendar(this.timeMs, { ...this.rules, holidays: [...(this.rules.holidays ?? []), ...holidays] }, changes);

  /** at gives the time at which the network's clocks show a day and a minute. */
  private at(day: number, minute: bigint, offsets = this.offsets): bigint {
    const localMs = this.origin + BigInt(day) * this.dayMs + (minute * this.dayMs) / minutesPerDay;
    return localMs - ((offsets.findLast((each) => each.localMs <= localMs) ?? offsets[0])?.aheadMs ?? 0n);
  }

  private startOf = (day: number): bigint => this.at(day - 1, this.dayChange);

  /** dateAt gives the business date at a time. */
  dateAt = (timeMs: bigint): string => {
    let day = Number((timeMs - this.origin) / this.dayMs);
    while (this.startOf(day + 1) <= timeMs) day++;
    while (this.startOf(day) > timeMs) day--;
    return dateOf(day);
  };

  /** start is the `due` of a trade with this settlement date. */
  start = (date: string): bigint => this.startOf(dayOf(date));

  /** cutOff gives when trades with cash, or free deliveries, stop on a date. It is undefined if they never do. */
  cutOff(date: string, withCash: boolean): bigint | undefined {
    const { dvp, fop, zone }: Partial<CutOffChange> = this.changes.findLast((each) => each.date <= date) ?? { dvp: this.rules.dvp_cutoff, fop: this.rules.fop_cutoff };
    const [day, minute] = [dayOf(date), minutesOf(withCash ? dvp : fop)];
    const [at, first, last] = [this.at(day, minute, zone ? zone.split(" ").slice(1).map(parseOffset) : this.offsets), this.startOf(day) + 1n, this.startOf(day + 1) - 1n];
    return minute ? (at < first ? first : at > last ? last : at) : undefined;
  }

  isBusinessDay(date: string): boolean {
    const weekend = new Date(date).getUTCDay() % 6 === 0;
    return !this.rules.holidays?.includes(date) && !(weekend && this.rules.closed_at_weekends);
  }

  /** addBusinessDays(T, 1) is T+1. With 0 it gives the date itself if that is a business day, and otherwise the next. */
  addBusinessDays(date: string, count: number): string {
    while (count > 0 || !this.isBusinessDay(date)) {
      date = dateOf(dayOf(date) + 1);
      if (this.isBusinessDay(date)) count--;
    }
    return date;
  }
}
