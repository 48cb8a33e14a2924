# Bug 752: a client that stood still drops healthy links

**Found by** a model-run trace of a run on 2,000 validators.

**How it shows.** A client stood still for 9 s, and then dropped 16 links within 13 s.

**Cause.** `allowFor` in `client/starvation.go` excuses at most 5 s of the client's own delay.

**Tried.** Excusing 30 s cut the dropped links from 18 to 1. But any bound is too short for some machine, and the allowance fades within seconds.

**The fix.** Each link that owes an answer is excused all the time for which the process has stood still since.

**Test.** `TestAClientThatHasStoodStillKeepsItsLinks`.
