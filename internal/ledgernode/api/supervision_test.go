package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// Before version 4 an assignment has no notice, so the bond may have been another's a moment ago.
func TestAnIssuerListsHoldersOnlyOnceTheNoticeHasRunInVersion4(t *testing.T) {
	const hour = 3_600_000
	for _, c := range []struct {
		founded, now genesis.Version
		notice       genesis.Milliseconds
		mayList      bool
	}{{3, 3, 1, false}, {3, 4, hour, false}, {3, 5, hour, false}, {3, 4, 1, true}, {4, 4, hour, true}, {4, 5, hour, true}} {
		d := newDesk(t, func(file *genesis.File) { file.Version, file.Roles.RecoveryDelay = c.founded, c.notice })
		if c.now != c.founded {
			for d.StartChange(d.Ordered(&epoch.Upgrade{Version: c.now.Number(), Parameters: d.Parameters})); d.History.Latest().Number == 0; {
				d.Step()
			}
		}
		d.finalize()
		_, err := d.ListPositions(d.as(1), &v1.ListPositionsRequest{HoldersOf: apitest.Bond})
		if (err == nil) != c.mayList || err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
