package api

import (
	"errors"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
)

// An instruction gets no outcome if the ledger forgets too much while it is on its way to a block. A desk that reads its
// tail would wait for it in vain. So the node keeps an eye on one instruction of each such envelope, its sentinel, and
// tells the desk if that one is barred. If it has an outcome instead, the desk sees for itself which others had none.
type sentinels struct {
	mutex sync.Mutex
	all   []sentinel
}

type sentinel struct {
	session    *session
	submission uint64
	name       refs.Name
	// since is the final height when it was taken.
	checked, since uint64
	// body is nil unless it has cosigners' refs.
	body []byte
}

// maxSentinels is over 10 s of envelopes. A desk whose envelope finds no room learns of a loss a few blocks later.
const maxSentinels = 1 << 14

func (s *sentinels) add(next sentinel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.all) < maxSentinels {
		s.all = append(s.all, next)
	}
}

// hasLostCosigner reports whether an instruction that was taken can no longer use a cosigner's ref, as after its Void.
func hasLostCosigner(final ledger.FinalRefs, body []byte) bool {
	var in instruction.Instruction
	return len(instruction.CosignersWithRefs(body)) > 0 && in.ParseValidBody(body) == nil && final.CheckCosigners(&in) != nil
}

func (s *sentinels) review(final ledger.FinalRefs) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.all = slices.DeleteFunc(s.all, func(one sentinel) bool {
		err := final.Check(one.name, one.checked)
		isBarred := errors.Is(err, ledger.ErrCheckHistory) || err == nil && hasLostCosigner(final, one.body)
		if isBarred {
			one.session.notify(notice{submission: one.submission, askAgain: true})
		}
		return err != nil || isBarred || final.Height >= one.since+watchLife || one.session.ctx.Err() != nil
	})
}
