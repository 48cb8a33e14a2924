# Bug 660: of two rotations at once, the slower replaced the other's key

**How it showed.** An independent model-run test of outside systems suspected it, and a test in process showed it. One home's `bucket rotate` waited for the store, while another's finished and encrypted the bucket again. The first then succeeded too, with a key that opened none of the history.

**The cause.** A rotation checked that its key was the bucket's only at its start.

**The fix.** It checks again just before it saves the new key and seals the settings. The slower one fails, and says to rotate again in the other home, which mends `key.age`.

**What remains.** Not every store has conditional writes. So one that holds back the last write for all of the other rotation can still leave the slower key in force. The other's secret is then only in that home's `bucket.key`, which `bucket recover` refuses to replace.

**The cost.** One more request.

`TestOfTwoRotationsAtOnceTheSlowerLeavesTheOthersKeyInForce`.
