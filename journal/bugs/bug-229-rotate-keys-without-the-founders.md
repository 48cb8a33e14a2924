# Bug 229: `rotate-keys` found no node once the founders had gone

**Found by.** A tester of the operators' commands, on real processes.

**How it showed.** Every founder was replaced and stopped. A validator's first `rotate-keys --home DIR` ended after a minute with "no node is serving".

**Cause.** The command learns where the relays are from its file of handovers, and had none yet. So it dialled only the founders, though the validator beside it had every handover.

**Fix.** It first adds the validator's own handovers to that file. If it can't, it warns and goes on as before.

An observer that is restored from an old backup has nothing of the kind on its disk, so no program can tell it where the network has gone. The guide now says to keep `addresses.csv` up to date.

**Cost.** The command reads the validator's `data/handovers`.

**Rerun.** The new keys came into force.

**Test.** `TestKeysAreRotatedThoughNoNodeIsAtTheFoundersAddresses`
