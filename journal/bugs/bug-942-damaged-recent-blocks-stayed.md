# Bug 942: a damaged object of recent blocks was never written again

**How it showed.** A restore stopped below such an object, so every later receipt would have been lost with the relays, for up to an hour after the damage.

**The cause.** An archive trusted the store's listing.

**The fix.** Each minute it reads the next 32 in turn, and writes again any that is damaged. That is about as many as it adds, so a pass over a volume's worth can take as long as the volume takes to fill.

`TestDamagedRunsAreWrittenAgain`.
