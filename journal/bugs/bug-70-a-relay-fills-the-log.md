# Bug 70: one relay wrote 15 GB a day to every log

**Found by.** The review of hangs and unbounded work.

**How it showed.** A relay that called and hung up got two lines each time: 9,880 in 5 s.

**Cause.** Neither its calls nor the lines were limited.

**Fix.** One key may make 16 links at once, and then four a second. A peer's going is logged three times at once, and then once a minute; if it stays away, that is still logged. The lines about bans, which many leaves together could multiply, are limited too.

**Test.** `TestAPeerThatCallsAndHangsUpMakesFewLinks`, `TestAPeerThatComesAndGoesFillsNoLogAndItsLastGoingIsLogged`
