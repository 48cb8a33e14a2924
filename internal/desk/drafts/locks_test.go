package drafts

import "testing"

// Bug 1424.
func TestAnUnlockGivesBondsAwayOnlyIfItSaysSo(t *testing.T) {
	const secret = "0101010101010101010101010101010101010101010101010101010101010101"
	for given, isTaken := range map[[2]string]bool{{"", ""}: false, {"", "false"}: false, {secret, "true"}: false, {"", "true"}: true, {secret, ""}: true, {secret, "false"}: true} {
		in, err := Parse(map[string]string{"kind": "UNLOCK", "ref": "U", "target": "S", "secret": given[0], "unpaid": given[1]}, 1, 1)
		if (err == nil) != isTaken || isTaken && in.Unpaid != (in.Secret == nil) {
			t.Errorf("with the secret %q and unpaid %q: %v", given[0], given[1], err)
		}
	}
}
