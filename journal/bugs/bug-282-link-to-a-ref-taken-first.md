# Bug 282: a link binds to a ref that a colleague has taken first

**Open.** `TestALinkIsNotMetByAColleagueWhoTookItsRefFirst` in `internal/ledger` is expected to fail.

**Seen.** A root sent 5,000 bonds free, `with` a ref that it had yet to use. A user with a limit of USD 100 paid one cent under that ref, and the bonds left.

**Mended** is that order: a user's trade is `not permitted` under a ref that another key's link names. It is judged as the trade enters, so at its turn and from signatures alone, and no budget can change it.
Having it await approval would be judged ahead of the clock, and the approver would see only the cent.

**Left** is the other order. If the user's trade is open, or has just settled, when the link enters, the link binds to it. The ledger can't tell that from a wanted link to a colleague's trade.
The user must guess the ref, or read it while the linking trade awaits approval. Prefixes prevent it.

**A mend** would have the link name the key or the terms that it expects, which changes the format. Or every user with limits could be made to have a prefix.
