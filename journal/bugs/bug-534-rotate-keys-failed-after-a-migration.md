# Bug 534: `rotate-keys` failed after a migration

**How it showed.** An independent model-run test of the operator's tools found it. It read the old chain's handovers.

**The cause.** The command keeps them in the home, and the migration moved only those beside a genesis file.

**The fix.** It moves the home's too.

**The cost.** None.

`TestAHomeKeepsTheFoundersAddressesAndLosesTheOldChainsHandovers`.
