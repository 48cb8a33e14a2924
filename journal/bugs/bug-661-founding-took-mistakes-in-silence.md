# Bug 661: `init` and `genesis` took mistakes in silence

**How it showed.** An independent model-run test of running nodes suspected it. `init` took any file for `opening.state`. `genesis` said nothing of a network with no operator, of one key for two members, or of checkpoints that are days apart.

**The cause.** Nothing checked them.

**The fix.** `init` opens the positions as a node would, before it writes anything. `genesis` warns of the others. It doesn't refuse them, since each makes a network that works, and the last release took them.

**The cost.** `init` takes as long as a first start.

`TestInitRefusesOtherOpeningPositionsAndCanBeRunAgain`, `TestFoundersAreWarnedOfWhatTheyAreUnlikelyToWant`.
