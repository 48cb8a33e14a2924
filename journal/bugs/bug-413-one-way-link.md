# Bug 413: a trade settles before a link to it arrives

**Found by** an independent model-run test of the ledger's rules, after the manual's own warning.

**How it showed.** A plain payment settled. A second, sent next `--with` it, was refused.

**Cause.** A link binds only once the trade that gives it has entered.

**Fix, in part.** Wherever the link is known in time, nothing moves. The ledger refuses an unlinked trade whose ref is the `with` of a trade that awaits approval. `submit` refuses a file in which a line could settle without one that names it.

**Still open** for two separate commands or messages, as in the tester's case. Until the second is sent, the first is the same as a payment that no link will ever name, and that must settle. We weighed letting the second go ahead if the first has just settled, as `after` does. The case would pass, but a trade that says `with` would then settle alone, or wait for cash without its sender learning that the first had gone. So it is refused.

**Cost.** Protocol version 3. Files with links that go one way need mending.

**Test.** The ledger's script `bug-413`, and `TestALinkToALineThatCouldSettleAloneIsRefused`. `TestATradeWaitsForALinkThatIsSentAfterIt` is expected to fail.
