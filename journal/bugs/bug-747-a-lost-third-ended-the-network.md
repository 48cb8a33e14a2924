# Bug 747: if a third of stake was lost for good, so was the network

**How it showed.** A model-run review killed 40% of stake, and `set-stake` did nothing. With three regions, one always holds a third.

**The cause.** Retiring stake needs a moving chain.

**The fix.** [A restart](../restart.md), with `--retire-absent`.

**The cost.** It weakens the third: with 60% halted, 26.7% that lies can hide a receipt, unless a desk shows it. So stalling stays the default.

`TestARestartKeepsEveryReceiptThoughFortyPercentIsLostAndAQuarterLies`, `TestARestartKeepsAReceiptThatOnlyOneDeskHas`.
