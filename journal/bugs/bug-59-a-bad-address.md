# Bug 59: any validator's bad address kept every observer from starting

**Found by.** The review of changes of stake, keys and versions.

**How it showed.** After one validator, even a retired one, had published `https://north.example:7401/api`, every observer exited at its next start.

**Cause.** The observer gave every published address to its client, which refuses to start with a bad one.

**Fix.** The observer leaves out what `client.CheckValidatorAddress` refuses, and the commands refuse such an `--api`.

**Test.** `TestAnObserverStartsWhateverAddressAValidatorHasPublished`
