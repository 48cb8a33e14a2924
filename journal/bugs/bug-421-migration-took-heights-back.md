# Bug 421: a migration lowered the final height

**How it showed.** An independent model-run test of the operator's tools found it. A node's final height fell from 131 to 11. A desk's next transfer settled at a height that it had read already, and was in none of its statements.

**The cause.** So that archives agree, the new chain went on from the last block with an outcome.

**The fix.** It goes on from a multiple of 1,024 heights after that block, and at least 256 above the archive's own. A home that has a higher final height refuses the bundle. Each archive's own height would have given different chain ids, and a flag would have left it to the operator.

**The cost.** Up to 1,300 empty heights. Archives on both sides of a stride's end, after 13 quiet minutes or more, print different ids, and must run again for a moment.

`TestTheNewChainUsesNoHeightThatWasFinal`.
