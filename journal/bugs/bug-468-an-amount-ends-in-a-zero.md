# Bug 468: an amount ends in a zero

An independent model-run test of running a network found it. USD `501.250` was rejected as no multiple of 0.01.

**Cause.** Messages were read by the rule for typed amounts, in which a point may separate thousands.

**Fix.** An amount is read as an `xs:decimal`.

**Cost.** Nothing.

**Test.** `TestAnAmountMayEndInZeros`.
