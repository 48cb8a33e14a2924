# Bug 616: a takeover after a silent cut took 18 s

**Found by** an independent model-run test of the core, on real processes.

**Cause.** A peer counted as reached until the kernel gave its connection up, after 15 s.

**Fix.** A [silent connection](bug-519-silent-links.md) is closed if a second call fails too, and no packet is acknowledged. A paused peer's kernel answers both.

**Cost.** After a partition of over 5 s, links are dialled again, where they used to outlast one of 15 s. A partition of 9 s then left relays on their standbys, until twins got [a new rule](../twins.md).

**It came back** as [bug 1517](bug-1517-the-chain-stalls-beside-a-ready-standby.md), and is mended by [the third design](../twins.md#third-design-shared-work). A ledger node that lacks batches and hears nobody now counts as cut off, though its links seem up.

**Tests.** `TestALinkIsDownOnceNotEvenThePeersKernelAnswers`, `TestRowsAreOnTimeThoughNeededFirstMachinesStillAnswerTheirValidators`
