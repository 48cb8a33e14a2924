# Bug 1831: a halted relay took a restart by a barred operator while its ledger was opening

**How it showed.** In the simulator, in a model-written test of bug 1485 for leaves: one relay of three took the restart that the others refused.

**The cause.** The validator learns who is barred from its ledger node, and took no report for an empty list. A large ledger takes minutes to open.

**The fix.** Until its ledger node has reported, a relay asks the other relays, as a leaf does. So one whose ledger node can't start follows a restart only after a third of stake has, or by `install`.

`TestNoLeafTakesARestartThatItsRelaysRefuse`.
