# Bug 650: an account that was named like a pledge stopped a migration

**How it showed.** An independent model-run review of the documents found it. `migrate` refused a network of format 1 in which any member had an account with `~pledge~` in its name. No account can be closed, so that was for good. TypeScript refused such an account's old receipts. By reading, a refused transfer to such a name would have made its sender's migrated history unreadable.

**The cause.** Format 2 took those names for pledges, and calls any other instruction that has one malformed.

**The fix.** The migration renames them, in the state, the history and a gateway's journal. Verifiers take a signature of format 1 for the instruction that it became. Keeping the names would have let member 2 empty `1/A~pledge~2`, or needed a second meaning in the ledger and every client.

No fixed renaming keeps all names apart. So if a member has the new name too, the conversion runs again with another word for that member.

**The cost.** Those members change an account's name in their own books. A gateway knows only the usual word, so after such a clash it must start without its state.

`TestAccountsThatAreNamedLikePledgesAreMigratedUnderOtherNames` and `format1.test.ts`, on a network that release 0.1 left.
