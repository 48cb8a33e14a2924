# Bug 1270: desks called a returning relay every second

**Found by** the profile of [the slowest return](../slowest-returns.md) at full size, in which handshakes took a fifth of the time.

**Cause.** A relay that is catching up refuses a desk's stream. The client then hung up, and made a new connection within a second. A large relay is in many desks' pools.

**Fix.** While eight other relays serve it, the Go client leaves such a relay alone for 2.5 to 5 s, unless that is the desk's own. With fewer it calls as before. The TypeScript client is unchanged.

**Test.** `TestARelayThatIsCatchingUpIsSparedHandshakesWhileEnoughOthersServe`.
