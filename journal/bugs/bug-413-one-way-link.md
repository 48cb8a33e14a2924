# Bug 413: a trade settles before a link to it arrives

**Found by** an independent model-run test of the ledger's rules, after the manual's own warning.

**How it showed.** A plain payment settled. A second, sent next `--with` it, was refused.

**Cause.** A link binds only once the trade that gives it has entered.

**Fix, in part.** Wherever the link is known in time, nothing moves. The ledger refuses an unlinked trade whose ref is the `with` of a trade that awaits approval. `submit` refuses a file in which a line could settle without one that names it.

**A rule** for two separate commands or messages, as in the tester's case. Until the second is sent, the first is the same as a payment that no link will ever name, and that must settle. We weighed letting the second go ahead if the first has just settled, as `after` does. The case would pass, but a trade that says `with` would then settle alone, or wait for cash without its sender learning that the first had gone. So it is refused.

**Why it must stay.** Take two runs that are the same until a covered plain payment has its final receipt, which the brief wants within 10 s. In one nothing follows, so that receipt must say `settled`. In the other a link to it is sent afterwards. The ledger can't tell the two apart, and can't take a receipt back. So the payment has settled alone, and all that is left to choose is the second trade's ending. Refusing it moves nothing more, and tells its sender. To hold every payment for a while would only move the line.

To refute this, give a rule that confirms a plain payment within 10 s, never takes that back, and has not settled it if a partner without cover is sent after 11 s. The proof leaves out a link that comes within those 10 s, as in the same block. A block could look ahead for those. We have not built that: a sender can't know whether two commands will share a block, so it would still have to let each name the other.

**Cost.** Protocol version 3. Files with links that go one way need mending.

**Test.** The ledger's script `bug-413`, and `TestALinkToALineThatCouldSettleAloneIsRefused`. `TestALinkBindsOnlyATargetThatIsStillOpen` tests the rule: a one-sided `with` binds only if it arrives before its target has settled, and is otherwise refused with nothing moved. It replaces two tests that asked for what the proof above rules out.
