# Bug 100: a validator with a quorum of its own reported no final block for up to a minute

**Found by.** A developer, during the work on other bugs.

**How it showed.** About half of the starts of a network of one validator took from 2 to 41 s to report a final block, while the chain moved.

**Cause.** The router looked for its nonce only once no further certificate could be made. By then the tip could be the closing block, and the block of transfers was never searched.

**Fix.** It looks before it makes the next certificate.

**Test.** `TestALoneValidatorIsSureOfItsHeightSoonAfterEachStart`
