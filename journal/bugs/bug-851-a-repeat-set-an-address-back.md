# Bug 851: a repeated `rotate-keys` set an address back

**How it showed.** A validator published one address, and later another. The first command was run again, and the table had the first address again.

**Fix.** The handovers prove every address that a validator has had, on any machine. To go back to one takes `--after`, with the serial of the last rotation, so that command can't be repeated later either.

**What stays.** A repeat without `--keep-keys` makes newer keys, which loosens nothing. A rotation that the operators have retracted is in no handover, so a repeat makes it again.

**Test.** `TestARepeatedRotationBringsNoOldAddressBack`.
