# Bug 762: a long account can't pledge

**How it shows.** A pledge account's name is its source's, `~pledge~` and the taker's number, and must fit in 35 characters.

**Done.** The error named `to_account`, which nobody had given. It now names the source, the cause and the way out.

**Left.** A longer name changes which instructions are well formed, in the ledger and both verifiers, so it takes a protocol version.

**Test.** `TestAnAccountThatIsTooLongToPledgeFromIsNamedAsTheCause`. `TestAnyAccountCanPledge` is expected to fail.
