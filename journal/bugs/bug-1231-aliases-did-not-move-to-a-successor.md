# Bug 1231: accounts with aliases did not move to a successor

The two features were built side by side. For a defaulter with aliases, the manual's `2/CLIENT-*` gave an empty list and no error. `2/A.*` failed, since an alias has no room for the successor's prefix. And with the defaulter's aliases at hand, `move-accounts` encrypted the pattern as if it were a name, so the operators signed a mandate that fitted nothing.

An alias now keeps its text at the successor, an empty list names the cause, and a pattern is treated as a user's is. `TestAccountsWithAliasesMoveToASuccessor` failed without that. The bug was in no release.

Nobody can name the clients if the defaulter withholds its key. Encrypting each key to the supervisor would mend that, and is not built.
