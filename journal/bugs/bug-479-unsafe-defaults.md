# Bug 479: `keygen` wrote a plain key unasked, and `init` took a key that had voted

**Found by** independent model-run tests of the known issues and of a running network.

**How it showed.** With no terminal, `keygen` wrote a plain key, warned, and gave status 0. `init` gave a used key an empty signing record, and that validator then voted with no override.

**Cause.** Only a warning stood in the way of either.

**Fix.** `keygen` fails without `--plain` or a passphrase, but for a link key, which guards no assets and no votes. `init` leaves a mark beside the key, and refuses a key with that mark, or a home with a signing record's note. It can't tell a key that was copied without its mark into a new home, or one whose home an earlier program made and that has been lost whole: `init` asks no node, and no node knows all who have voted.

**Cost.** Scripts must give `--plain`. Whoever makes a home anew before its first start must delete the mark.

**Test.** The refusals in `cmd/tidewater/keys_linux_test.go` and `cmd/tidewater/cluster_test.go`.
