# Bug 661: `init` and `genesis` took mistakes in silence

**How it showed.** An independent model-run test of running nodes suspected it. `init` took any file for `opening.state`. `genesis` said nothing of a network with no operator, of one key for two members, or of checkpoints that are days apart.

**The cause.** Nothing checked them.

**The fix.** `init` opens the positions as a node would, before it writes anything. `genesis` refuses a network with no operator or with a shared key, before it writes its files. At first it only warned, but nobody can add the first operator later. It still only warns of distant checkpoints, which operators can change. Existing genesis files stay valid.

**The cost.** `init` takes as long as a first start.

`TestInitRefusesOtherOpeningPositionsAndCanBeRunAgain`, `TestNoNetworkIsFoundedWithoutAnOperatorOrWithASharedKey`, `TestFoundersAreWarnedOfWhatTheyAreUnlikelyToWant`.
