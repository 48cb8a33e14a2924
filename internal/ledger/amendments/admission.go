package amendments

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Admission checks the amendments that a relay is sent between two final blocks. The zero value is ready, and is safe
// for concurrent use.
type Admission struct {
	mutex sync.Mutex
	// verdicts has the full check of each instruction, by the hash of its terms. asked counts them by sender.
	verdicts map[chain.Hash]func() error
	asked    map[uint64]int
}

// Check says why the amendment that an instruction carries would be refused, in the state after the final block.
func (a *Admission) Check(final Block, in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		if err := final.Pending.Authorise(in); err != nil {
			return err
		}
	}
	if amendment, err := epoch.DecodeAmendment([]byte(in.Amendment)); err == nil {
		final.Time = cmp.Or(final.Time, int64(amendment.Serial)) // The ledger has no time before its first block.
	}
	c := final.newCheck(in.By)
	err := c.screen(in.Amendment)
	if err == nil {
		err = a.ration(in, c.verify)()
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, epoch.ErrReplay):
		return instruction.AmendmentOvertaken.At("amendment", "%v", err)
	}
	return instruction.AmendmentInvalid.At("amendment", "%v", err)
}

// ration returns a function that runs a check or, if the sender has used up its AdmissionsPerBlock, one that returns a
// refusal. Copies of one instruction share a single check, so whoever sees the instruction can't use up its sender's
// ration by sending it again.
func (a *Admission) ration(in *instruction.Instruction, check func() error) func() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.verdicts == nil {
		a.verdicts, a.asked = map[chain.Hash]func() error{}, map[uint64]int{}
	}
	terms := chain.Hash(sha256.Sum256(in.AppendTerms(nil)))
	if a.verdicts[terms] == nil {
		if a.asked[in.By] == AdmissionsPerBlock {
			return func() error { return fmt.Errorf("%w: send it again after the next block", errNoRoom) }
		}
		a.asked[in.By]++
		a.verdicts[terms] = sync.OnceValue(check)
	}
	return a.verdicts[terms]
}
