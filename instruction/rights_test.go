package instruction

import "testing"

func TestAPledgeAccountGoesOnlyWithItsOwnSource(t *testing.T) {
	pledged := Account{1, "A~pledge"}.PledgedTo(2).ID
	for source, want := range map[string]bool{"A": false, "A~pledge": true} {
		if got := (&Rights{Accounts: []string{source}}).HasAccount(pledged); got != want {
			t.Errorf("a user of %s has %s: %v", source, pledged, got)
		}
	}
}
