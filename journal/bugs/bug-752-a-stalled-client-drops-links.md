# Bug 752: a client that stood still drops healthy links

**Found by** a model-run trace of a run on 2,000 validators.

**How it shows.** A client stood still for 9 s, and then dropped 16 links within 13 s.

**Cause.** `allowFor` in `client/starvation.go` excuses at most 5 s of the client's own delay.

**Tried.** Excusing 30 s cut the dropped links from 18 to 1, and left the waits unchanged. It is not merged.

**Test.** None yet.
