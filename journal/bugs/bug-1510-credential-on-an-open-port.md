# Bug 1510: `serve`'s callers give its credential to whoever has its port

**Open.** A caller that follows the manual is safe now. One that uses the default port is not.

**Found by** a model-run review of the known issues, by reading. The test reproduces it.

**How it shows.** While the service is down, another program listens at its port. The example in Python sends it the credential, which can do all that the key can.

**Cause.** By default the service speaks plain HTTP on a port that any user of the machine can take, so a caller can't tell who answers.

**Fix.** `--listen` takes a Unix socket, and refuses a directory that every user can write in. The manual and the example use one.

**What is left.** The default is still the port, since release 0.3's callers have that address. No change at the service can keep such a caller from sending its credential. A new credential at each start would make a stolen one useless, but would refuse every caller that reads the file once, as the example does.

**Test.** `TestTheServiceTakesASocketThatNoOtherUserCould`. `TestACallerGivesItsCredentialOnlyToTheService` is expected to fail.
