package ledgernode

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/link"
)

func TestTheNextBlockOpensWhenTheClockHasWork(t *testing.T) {
	const now, signed = 100_000, 97_000
	for name, c := range map[string]struct {
		parent ledger.Outlook
		full   bool
		needed uint64
	}{
		"no work":                  {ledger.Outlook{}, false, signed},
		"a backlog":                {ledger.Outlook{IsBehind: true}, true, signed},
		"a night after that block": {ledger.Outlook{Night: 102_000}, false, signed},
		"a night before it":        {ledger.Outlook{Night: 100_700}, true, 98_700},
		"a backlog before a night": {ledger.Outlook{IsBehind: true, Night: 100_700}, true, signed},
		"a night that has come":    {ledger.Outlook{Night: 99_990}, true, 99_990},
	} {
		if got := hurried(link.Selection{NeededTime: signed}, c.parent, time.UnixMilli(now), 2*time.Second); got.Full != c.full || got.NeededTime != c.needed {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
