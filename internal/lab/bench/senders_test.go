package bench

import (
	"reflect"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

func TestAChainStaysOnTheMachineThatBeganIt(t *testing.T) {
	row := func(ref string, kind workload.Kind, from, to uint64, behind int) workload.Transfer {
		return workload.Transfer{Ref: ref, Behind: behind, Terms: workload.Terms{Kind: kind, From: workload.Account{Member: from}, To: workload.Account{Member: to}}}
	}
	played := &workload.Workload{Transfers: []workload.Transfer{row("a", workload.Matched, 1, 2, 0), row("b", workload.FOP, 2, 3, 1), row("c", workload.Matched, 3, 2, 1)}}
	sentBy := func(members map[uint64]bool) map[uint64][]int {
		d, rows := &desk{run: &run{workload: played}, members: members}, map[uint64][]int{}
		for _, sending := range played.Sendings(0) {
			if member, here := d.whoSends(sending); here {
				rows[member] = append(rows[member], sending.Row)
			}
		}
		return rows
	}
	got := []map[uint64][]int{sentBy(map[uint64]bool{1: true, 3: true}), sentBy(map[uint64]bool{2: true})}
	if want := []map[uint64][]int{{1: {0, 1, 2}, 3: {2}}, {2: {0}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("the two machines' members send the rows %v", got)
	}
}
