# Bug 692: a migrated archive was `repairing` for 64 heights

**How it showed.** An independent model-run test of migration found it. With blocks of 4 s, the archive's `/health` gave 503 for 135 s.

**The cause.** On a crowded machine, the index of refs paused for 16 heights after each step of 256 old ones, however little was in those. A bundle skips at least 1,024 heights, which are all empty. That made four pauses of 32 s.

**The fix.** It pauses once it has read a full step's refs, and counts an empty height as one. The same four real homes took 134 s before, and 6 s now.

**The cost.** A crowded archive reads up to 8,192 empty blocks between two pauses.

`TestACrowdedArchivePausesByTheRefsThatItReadsAndNotByTheHeights`.
