# Bug 660: of two rotations at once, the slower replaced the other's key

**How it showed.** An independent model-run test of outside systems suspected it, and a test in process showed it. One home's `bucket rotate` waited for the store, while another's finished and encrypted the bucket again. The first then succeeded too, with a key that opened none of the history.

**The cause.** A rotation checked that its key was the bucket's only at its start.

**The fix.** It checks again just before it saves the new key and seals the settings. The slower one fails, and says to rotate again in the other home, which mends `key.age`.

**What remains.** Not every store has conditional writes. So one could still hold back the last write for all of the other rotation, and both then succeeded. A rotation now reads `key.age` once more after that write. If it is a rival's, it fails and removes its own settings, so that no archive writes under its secret, and `bucket recover` mends them: `TestARotationThatIsOvertakenAtItsLastWriteTakesThatBack`. Putting the old settings back would have let archives with the old key write again.

One that is killed or loses its store just then can take nothing back, and its key stays in force: `TestAnOvertakenRotationThatLosesItsStoreLeavesTheOthersKeyInForce` is expected to fail. Only the store could refuse that write. The other's secret is still in that home's `bucket.key`, which `bucket recover` refuses to replace.

**The cost.** Three more requests.

`TestOfTwoRotationsAtOnceTheSlowerLeavesTheOthersKeyInForce`.
