package naive

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func (l Leaf) String() string {
	in, _ := instruction.DecodeBody([]byte(l.Body)) // A leaf's body is valid.
	return fmt.Sprintf("%v %q of %d, %s due %d %+v: %v %+v\n", in.Kind, in.Ref, in.Sender(), in.ISIN, in.Schedule.Due, in.Schedule.Links, l.Outcome, l.Progress)
}

// Compare returns an error that shows where a block's leaves first differ from these, or nil.
func (n *Ledger) Compare(got []Leaf) error {
	same := 0
	for same < min(len(got), len(n.Leaves)) && got[same] == n.Leaves[same] {
		same++
	}
	if same == len(got) && same == len(n.Leaves) {
		return nil
	}
	few := func(leaves []Leaf) []Leaf { return leaves[same:min(same+3, len(leaves))] }
	return fmt.Errorf("from leaf %d on, the ledger has\n%v\nand the naive one\n%v", same, few(got), few(n.Leaves))
}
