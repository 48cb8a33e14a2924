# Bug 574: an archive that came back late made relays prune the only copies

**How it showed.** An independent model-run test of the fixes found it. Relays kept its blocks while it was away, and pruned them once it was back.

**The cause.** It looked for its gaps only after catching up. So its first claim named only recent heights, and replaced the one that relays had presumed.

**The fix.** It reads its gaps as it starts.

**The cost.** None.

`TestAnArchivesFirstClaimAfterARestartCoversItsOldGaps`.
