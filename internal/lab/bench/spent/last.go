package spent

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
)

// Why a machine was the last to store a block. The first that applies counts.
const (
	// causeFault: a fault or a return hit the late relay, from faultLasts before the opening until it stored the block.
	causeFault = "a fault"
	// causeStolen: its host kept a fifth of its cores' time meanwhile.
	causeStolen = "stolen time"
	// causeDisk: a thread was waiting for the disk half of the time.
	causeDisk = "its disk"
	// causeBusy: its cores were idle for under a quarter of the time.
	causeBusy = "more work"
	// causeWaiting: none of those, so it had cores to spare.
	causeWaiting = "waiting for others"
	// causeUnknown: the machine has no ticks.
	causeUnknown = "not measured"

	faultLasts = 30_000
)

// A Straggler is a machine that was the last to store some blocks.
type Straggler struct {
	Host   int `json:"host"`
	Blocks int `json:"blocks"`
	// Faults is for how many of them a fault was the cause.
	Faults int `json:"faults"`
	// LedgerNodes is the most that stored one of them there.
	LedgerNodes int `json:"ledger_nodes"`
	// Use is from their openings until it had stored them.
	Use Use `json:"use"`

	used meter
}

// stragglers counts the causes, and returns the machines that were last most often.
func (r *Run) stragglers(blocks []block) (causes map[string]int, most []Straggler) {
	const listed = 5
	causes, hosts := map[string]int{}, map[int]Straggler{}
	for _, b := range blocks {
		if len(b.relays) == 0 {
			continue
		}
		last := percentile(b.finishes[timeline.Stored], 100)
		cause, host := r.causeOf(b.Opened, last), hosts[last.host]
		causes[cause]++
		if cause == causeFault {
			host.Faults++
		}
		host.used.add(r.ticks[last.host], b.Opened, b.Opened+last.after)
		host.Host, host.Blocks, host.LedgerNodes, host.Use = last.host, host.Blocks+1, max(host.LedgerNodes, b.relays[last.host]), host.used.shares()
		hosts[last.host] = host
	}
	most = slices.SortedFunc(maps.Values(hosts), func(a, b Straggler) int { return cmp.Or(b.Blocks-a.Blocks, a.Host-b.Host) })
	return causes, most[:min(len(most), listed)]
}

func (r *Run) causeOf(opened int64, last finish) string {
	wasHit := slices.ContainsFunc(r.faults, func(fault workload.Fault) bool {
		return int64(fault.At) > opened-faultLasts && int64(fault.At) <= opened+last.after && slices.Contains(fault.Validators, last.relay)
	})
	var used meter
	used.add(r.ticks[last.host], opened, opened+last.after)
	switch use := used.shares(); {
	case wasHit:
		return causeFault
	case used.elapsed == 0:
		return causeUnknown
	case use.Stolen >= 0.2:
		return causeStolen
	case use.Stalled >= 0.5:
		return causeDisk
	case use.busy()+use.Stolen > 0.75:
		return causeBusy
	}
	return causeWaiting
}
