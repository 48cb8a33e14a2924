// What makes links, repos and pledges well formed: docs/specification/collateral.md.

import type { Account, Terms } from "./instruction.js";
import { checkRef } from "./names.js";
import { maxTime } from "./schedule.js";
import { check } from "./wire.js";

const pledgeSign = "~pledge~";

/** pledgedTo gives the account that holds what another has pledged to a taker. */
export const pledgedTo = ({ member, account }: Account, taker: bigint): Account => ({ member, account: `${account}${pledgeSign}${taker}` });

const isOrdinary = (account?: Account): boolean => !account?.account.includes(pledgeSign);
const isSame = (a: Account, b: Account): boolean => a.member === b.member && a.account === b.account;

export function checkPledging(terms: Terms, from?: Account, to?: Account): void {
  if (terms.kind === "PLEDGE") {
    check(isOrdinary(from) && isSame(terms.to, pledgedTo(terms.from, terms.subject)) && terms.subject !== terms.from.member, "to must be pledgedTo(from, subject), and subject another member");
  } else if (terms.kind === "END_PLEDGE") {
    const source = { ...terms.from, account: terms.from.account.slice(0, terms.from.account.lastIndexOf(pledgeSign)) };
    check(isOrdinary(source) && isSame(terms.from, pledgedTo(source, terms.by)) && terms.by !== source.member && /[^ ]$/.test(source.account), "from must be another member's account that is pledged to by");
    check(isSame(terms.to, source) || (terms.to.member === terms.by && isOrdinary(to)), "to must be the account that was pledged from, or an ordinary one of the taker's");
    check((terms.securities === undefined) !== (terms.cash === undefined), "an END_PLEDGE moves securities or cash, and not both");
  } else {
    check(isOrdinary(from) && isOrdinary(to), "only a PLEDGE or an END_PLEDGE may name a pledge account");
  }
  if (terms.kind === "TAKE_OVER") {
    check((terms.securities === undefined) !== (terms.cash === undefined), "a TAKE_OVER moves securities or cash, and not both");
    check(terms.to.member === terms.by && terms.from.member !== terms.by, "to must be the sender's account, and from another member's");
  }
  if (terms.kind === "MOVE_ACCOUNTS") check(terms.subject !== terms.from.member, "a member can't succeed itself");
  if (terms.kind === "FREEZE_BOND" || terms.kind === "THAW_BOND") check(terms.asset.length > 3, "asset must be an ISIN");
}

export function checkLinksAndRepo({ kind, ref, schedule = {} }: Terms): void {
  const { due = 0n, partial, closingDue = 0n, closingAmount = 0n } = schedule;
  const links = [schedule.with, schedule.after].filter(Boolean) as string[];
  for (const link of links) checkRef(link, "a link");
  check(!schedule.linkColleague || links.length > 0, "linkColleague needs with or after");
  check(new Set([ref, ...links]).size === 1 + links.length, "ref, with and after must all differ");
  check(!partial || !(schedule.with || closingDue), "a repo, or a trade that settles with another, can't settle in parts");
  if (!closingDue && !closingAmount) return;
  check(["DVP", "DELIVER", "RECEIVE"].includes(kind), `a ${kind} can't be a repo`);
  check(closingDue > due && closingDue <= maxTime && closingAmount >= 1n && closingAmount < 10n ** 18n, "a repo needs a closingDue after due, and a closingAmount from 1 to 10^18 - 1");
}
