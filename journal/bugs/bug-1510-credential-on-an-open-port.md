# Bug 1510: `serve`'s callers give its credential to whoever has its port

**Open.**

**Found by** a model-run review of the known issues, by reading. The test reproduces it.

**How it shows.** While the service is down, another program listens at its port. The example in Python sends it the credential, which can do all that the key can.

**Cause.** By default the service speaks plain HTTP on a port that any user of the machine can take, so a caller can't tell who answers.

**No fix was tried,** for lack of time. A Unix socket by default would mend it, and would break callers' addresses. `--tls-cert` avoids it today.

**Test.** `TestACallerGivesItsCredentialOnlyToTheService` is expected to fail.
