# Bug 600: `submit` pays a thousand times too much

**Found by.** An independent model-run test of the clients.

**How it showed.** A French spreadsheet's KWD `1 250,125` settled as 1,250,125.000. So did any amount or quantity that was shown with spaces and three decimals.

**Cause.** One pattern let spaces, apostrophes and commas mix as separators of thousands, and was tried first.

**Fix.** A number has one kind of separator of thousands, and any other mixture is refused. Every file's numbers go through that one function. Flags and ISO 20022 messages take no separators at all.

The guard against a number that is cut at its comma also refused `3,600,` under `validator,stake`, and a holding of account `1` with a last separator. A member's or a validator's number is now exempt in those files, if the other reading would leave a required last column empty.

**Cost.** None.

**Test.** `TestANumberInAnyCountrysNotationKeepsItsValue`, `TestMixedSeparatorsOfThousandsMakeNoNumber` and `TestALastSeparatorDoesNotJoinAnIDToItsStake`.
