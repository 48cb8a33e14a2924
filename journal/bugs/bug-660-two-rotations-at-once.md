# Bug 660: of two rotations at once, the slower replaced the other's key

**How it showed.** An independent model-run test of outside systems suspected it, and a test in process showed it. One home's `bucket rotate` waited for the store, while another's finished and encrypted the bucket again. The first then succeeded too, with a key that opened none of the history.

**The cause.** A rotation checked that its key was the bucket's only at its start.

**What failed.** Two patches narrowed the window. One checked the settings again just before the last write. The other read `key.age` after it, and took its own settings back. A rotation that was held at that write and then killed could take nothing back. Its key stayed in force, and the other's secret, under which the history now was, had no copy in the bucket. Conditional writes would do, but not every store has them.

**The fix.** A rotation first puts the new key in escrow under a name that no other can have, in `keys/`, and then lists that folder. Of two at once, at least one sees the other's copy, and gives up before it has saved or sealed anything. Those copies are never overwritten. One is removed only by a later rotation that has all its secrets, since former holders could open it. `key.age` stays, for the `age` tool and older builds, but only the winner writes it, and `bucket recover` falls back on `keys/`.

A try that was cut short leaves its copy, which must not stop the next try in the same home. So the copy's name has a random number that the home keeps in `bucket.key.rotating` until it succeeds. The recovery key would not do for that, since two homes may share one.

**The cost.** Four more requests. Both of two rotations may give up. If a home is lost for good in the middle of one, its copy must be deleted by hand, as the error says. A store whose listing is behind can let both go on, but both secrets then stay in `keys/`.

`TestOfTwoRotationsAtOnceOnlyOneTakesEffectWhereverTheSlowerIsHeldOrCutShort` holds one rotation back at each of its requests in turn. It replaces four tests of single orders. `TestNoRaceOfRotationsLosesASecretThoughTheStoresListingIsBehind`.
