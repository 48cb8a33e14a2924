# Bug 1512: the `build` commands always failed with `--after`

**Found by** an independent model-run test of upgrades.

**How it showed.** `build canaries --after 0` said that no relay had said which build it runs.

**Cause.** With `--after`, the command read the state by itself, and so never asked the relays.

**Fix.** It lets the request gather what it needs first. That costs one more read.

**Test.** The rollout in `cmd/tidewater/build_linux_test.go`.
