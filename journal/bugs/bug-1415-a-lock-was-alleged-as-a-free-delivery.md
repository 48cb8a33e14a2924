# Bug 1415: a lock was alleged without its agent and amount

**Cause.** A `sese.028` took its amount from the ledger's cash leg, which a lock lacks. A back office saw a gift of bonds, and a side that it copied from that could never match.

**Fix.** The allegement is still `FREE`, and has the outside payment as `SttlmAmt`. A `sese.023` names the agent as `CshPties/Intrmy`, but ISO's `sese.028.001.12` has no such element. So it is `CshPties/DbtrAgt`, the party that pays for the buyer. `OthrBizPties/TrptyAgt` also fits the schema, but means a manager of collateral.

**Test.** `TestAnAllegementOfALockNamesItsAgentAndAmount`.
