package client

import (
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// An Instruction is several times the size of its body, which is all that is kept of it once it is sealed. So the memory
// of drafts is used again. A gathering's lie side by side, since they have left the cache by the time that it departs.

var (
	spareDrafts = sync.Pool{New: func() any { return new(instruction.Instruction) }}
	spareTrays  = sync.Pool{New: func() any { return new(tray) }}
)

const traySize = 32

type tray [traySize]instruction.Instruction

// trays hold one gathering's drafts.
type trays struct {
	all   []*tray
	count int
}

func copyForDraft(in *instruction.Instruction) *instruction.Instruction {
	spare := spareDrafts.Get().(*instruction.Instruction)
	*spare = *in
	return spare
}

// move returns a draft's new place. The old one must not be used any more.
func (t *trays) move(draft *instruction.Instruction) *instruction.Instruction {
	if t.count%traySize == 0 {
		t.all = append(t.all, spareTrays.Get().(*tray))
	}
	place := &t.all[t.count/traySize][t.count%traySize]
	*place, t.count = *draft, t.count+1
	spareDrafts.Put(draft)
	return place
}

// release is called once the drafts have been sealed.
func (t trays) release() {
	for _, each := range t.all {
		spareTrays.Put(each)
	}
}
