# Bug 1461: a closing leg was listed under the wrong sender

**Found by** an independent model-run test of upgrades.

**How it showed.** `trades --json` gave a repo's cosigner as its sender, so a `hold` by that row held another trade. The property then found the same in the movements of `statement`, `export` and `serve`.

**Cause.** A closing leg is shown with its accounts exchanged, and a `DVP`'s sender goes by its accounts.

**Fix.** Both take the sender from the instruction as it was sent. Statements and exports of earlier releases have the wrong one, so `verify` and `restart lost` accept that too.

**Cost.** Release 0.3 can't verify a new statement that has such a leg.

**Test.** `TestWhatDesksAreToldHasMovedIsTheChangeOfPositions`, and `TestAStatementOfRelease03WithAClosingLegAndARepaymentStillVerifies`.
