# Proving who signed

**The problem.** A receipt names its signers on a quorum's word. In a dispute a party wants the signatures themselves, years later, when the keys have been replaced.
Signatures are two-thirds of a block's bytes, so catching up leaves them out, and no node was sure to have them.

**Keeping them.** An archive fetches them after it is level ([catching-up](catching-up.md)). A batch's digest covers their hash, so they are checked as they arrive.
If nobody has them it keeps the block without, stays healthy, and goes on asking.

**Proving the key.** A signature proves nothing until its key is tied to the member.

- *The node's word,* or the member's current key, would not do offline, or after a replacement.
- *Any key that the member ever had* would let whoever stole an old one sign in the place of a later version.
- *A proof from the state* does not exist: a checkpoint has no proofs of its parts.
- *The whole chain of replacements* would grow with each one.
- **The one receipt that brought the key in** was chosen. A replacement settles only if it is signed with the current version, and its receipt names that version, so it
  proves the next. The ledger keeps 16 bytes with each key to find that receipt.

**No proof that the signatures are the batch's.** It would show batch digests and other members' signatures to a desk, and the [salts](salts.md) rest on those being secret.
It would add nothing either: a valid signature of the receipt's body is proof whichever copy it came from.

**What it gives away.** The receipt of a signer's admission or key replacement, with its ref and time. Someone who is not a party gets the same answer whether or not the
ref exists, though not in the same time: we have not hidden that a used ref takes a read of the disk.
