# Bug 27: `--quantity 0500` settled 320

**Found by.** The review of the desks' and operators' commands.

**How it showed.** A number with a leading zero was read as octal, so `suspend --member 010` named member 8. Files read the same text as decimal.

**Cause.** The library for flags reads numbers as Go's source does.

**Fix.** `cli.ReadExactly` goes over every flag of both programs, so none can be forgotten. Whole numbers are decimal, and `0x10` and `1_000` are refused.

Going through the other flags found a sibling. An empty value counted as a flag that was left out, so with a script's variable unset, `--draft ""` sent the instruction. An empty value is now refused.

The first fix missed the same variable without quotes: `--ref --sign-only` took the second flag for the ref, and sent the instruction. A value that names one of the command's flags is now refused. So is `--parameter NAME=null`, which changed nothing and said nothing, and `--hold=`, which did not hold. And `replace-key --operator-only` passed over `--draft` and `--sign-only`, and sent the amendment. The second fix missed flags that take lists: `--node --sign-only` sent the instruction through another node.

**Test.** `TestAFlagThatSaysToSendNothingIsNeverPassedOver`, `TestAFlagIsNotTakenForTheValueOfAnother`, `TestAParameterWithoutAPlainValueIsRefused`, `TestANumberWithALeadingZeroIsDecimal`, `TestAFlagWithAnEmptyValueIsRefused` and `TestEveryCommandReadsItsNumbersAsDecimalAndRefusesStrayWords`
