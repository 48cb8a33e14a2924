package api

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

func TestTheStatusNamesAMemberOnlyWhileTheClockIsLate(t *testing.T) {
	most := ledger.Burden{Member: 77, Count: 5}
	if said := whoHoldsBack(ledger.Clock{Lag: 11_000, Behind: true, Heaviest: most}); !strings.Contains(said, "member 77 ") {
		t.Errorf("it says %q", said)
	}
	if said := whoHoldsBack(ledger.Clock{Lag: 3_000, Behind: true, Heaviest: most}) + whoHoldsBack(ledger.Clock{Lag: 11_000}); said != "" {
		t.Errorf("it says %q", said)
	}
}
