package main

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestReadsOfAnOldLedgerSucceedWithAWarning(t *testing.T) {
	testkit.Slow(t)
	chain := apitest.Start(t, 2, func(file *genesis.File) { file.Time = uint64(time.Now().Add(-2 * time.Hour).UnixMilli()) })
	chain.SetLag(time.Hour)
	openDeskOn(t, chain)
	for _, lag := range []time.Duration{time.Hour, 0} {
		chain.SetLag(lag)
		var reads sync.WaitGroup
		for _, read := range []string{"positions", "positions --pledged", "trades", "export", "statement", "user list"} {
			reads.Go(func() {
				if output := clitest.Self.Succeed(t, ".", read+" --key 1.key"); strings.Contains(output, "may be out of date") != (lag > 0) {
					t.Errorf("%s, on a ledger that is %v old, prints:\n%s", read, lag, output)
				}
			})
		}
		reads.Wait()
	}
}
