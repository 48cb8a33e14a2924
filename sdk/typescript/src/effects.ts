// What each kind moves: docs/specification/statements.md. A kind without a row doesn't compile.

import type { Kind } from "./instruction.js";

/** With "rate" and "kept" cash moves, but the terms have what is paid for each so many bonds, or what stays behind. */
export type Effect = "nothing" | "bonds" | "cash" | "both" | "rate" | "kept";

export const effects: Record<Kind, Effect> = {
  FOP: "bonds", DELIVER_FREE: "bonds", RECEIVE_FREE: "bonds", DVP: "both", DELIVER: "both", RECEIVE: "both",
  PAY: "cash", ASK_WITHDRAWAL: "cash", CLAIM: "cash", SWEEP: "kept",
  PLEDGE: "bonds", END_PLEDGE: "both", TAKE_OVER: "both",
  ISSUE: "bonds", FUND: "cash", REDEEM: "bonds", WITHDRAW: "cash",
  COUPON: "rate", REPAY: "rate", INTEREST: "cash", PRINCIPAL: "both",
  CANCEL: "nothing", HOLD: "nothing", RELEASE: "nothing", MODIFY: "nothing", START_PAYMENT: "nothing", UNLOCK: "nothing",
  OPEN: "nothing", SHARE_CASH: "nothing", VOID: "nothing", RESERVE: "nothing", REGISTER: "nothing", TOTAL: "nothing",
  APPROVE: "nothing", ADD_USER: "nothing", REVOKE_USER: "nothing", SET_POLICY: "nothing",
  REPLACE_KEY: "nothing", ANNOUNCE_KEY: "nothing", OBJECT: "nothing", RESTORE_KEY: "nothing", REVOKE_KEY: "nothing",
  ADMIT: "nothing", SUSPEND: "nothing", REINSTATE: "nothing", APPOINT: "nothing", DISMISS: "nothing", ASSIGN: "nothing",
  AMEND: "nothing", PETITION: "nothing", RETRACT: "nothing", ADD_HOLIDAY: "nothing", SET_CUTOFFS: "nothing",
  FREEZE: "nothing", THAW: "nothing", FREEZE_BOND: "nothing", THAW_BOND: "nothing", CLOSE_OUT: "nothing", MOVE_ACCOUNTS: "nothing",
};
