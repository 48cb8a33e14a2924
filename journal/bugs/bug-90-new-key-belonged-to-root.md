# Bug 90: `rotate-keys` as root took the validator offline

**Found by.** The review of the desks' and operators' commands.

**How it showed.** The command said that the new keys were in force. The validator could not read them, lost its links, and would not start again.

**Cause.** The new file belonged to whoever ran the command.

**Fix.** It gets the owner of the newest key, before it gets its name. If that is not allowed, the command fails before it asks anything of the network. The guide now says whose a link's key must be.

The first fix missed `override-record`, which as root made a record that the validator could not open. It now refuses to run as root in another user's home.

**Test.** `TestANewKeyBelongsToTheOwnerOfTheLast`, which shows the bug only when run as root.
So does `TestRootMakesNoRecordThatTheValidatorCouldNotRead`.
