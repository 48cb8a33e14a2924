package epoch

import (
	"crypto"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxKept bounds how far a restart can reach back to where two chains parted: 17 hours, with blocks of 2 s.
	MaxKept = 60_000
	// MaxLost bounds the blocks that a restart declares lost.
	MaxLost = 1024
	// MaxDropped bounds the handovers that a restart carries.
	MaxDropped = 4096
	// MaxRestartSize bounds a restart's encoding. It may not fit in a message of consensus, and travels in introductions.
	MaxRestartSize = 2560 << 10
	// RenewalTime is how long desks have, once the chain moves after a possible loss, to stop again what they had stopped.
	RenewalTime = 30 * time.Minute
)

// A Restart replaces a table that can't go on, or whose chain has forked. It is a change that needs no vote of the old table:
// the operators sign it, and name the block from which the new table goes on. docs/specification/restart.md has the rules.
type Restart struct {
	// Time is when it was drafted, in Unix milliseconds.
	Time uint64
	// Base and Kept are as in chain.Cut.
	Base chain.Header
	Kept []Hash
	// Lost are blocks that are known to have receipts, and are given up all the same.
	Lost []LostBlock
	// Started is the change that was running at the base, if it has no handover. The restart completes it.
	Started *Change
	// Stakes are those that it sets in the new table.
	Stakes []Stake
	// Nonces are those of validators that have lost their signing records. Each began a new record with its nonce before the
	// restart was signed, so that record has all its votes from the restart on.
	Nonces []chain.Nonce
	Halts  []Halts
	// Dropped are the handovers that followed the base, if they changed who is trusted. The keys and builds of the base's
	// time may be gone, or faulty. So the last of them gives the new table its rows and builds, and names the operators who sign.
	Dropped []*Handover
	// Approvals are the operators' signatures. They are no part of the restart's id, so any sufficient ones make the same epoch.
	Approvals []Approval
	// Endorsements are those by operators' new keys, which the table has yet to list: see BarredOperators.Endorser. They are
	// no part of the id either, and only a ledger can check them.
	Endorsements []Approval
}

// A LostBlock names a block whose loss the operators declare.
type LostBlock struct {
	Height uint64
	Block  Hash
}

// NewRestart returns the handover by which a restart replaces an epoch.
func NewRestart(number uint32, from Hash, restart *Restart) *Handover {
	return &Handover{Change: &Change{Number: number, Base: from, Restart: restart}, Header: restart.Base, Seal: restart.cut(number).Seal()}
}

func (r *Restart) cut(number uint32) *chain.Cut {
	return &chain.Cut{Epoch: number, Base: r.Base, Kept: r.Kept}
}

// IsTraced reports whether the chains that the restart gives up are known to share all blocks up to the common height. If they
// are not, the list of kept blocks may only end where the reports did. Release 0.3 never said which, so none of its losses is.
func (r *Restart) IsTraced() bool {
	return len(r.Lost) == 0 || slices.Contains(r.Lost, r.TracedMark())
}

// TracedMark is an entry of Lost that names no block. It says that no lost chain has parted below the list of kept blocks.
func (r *Restart) TracedMark() LostBlock { return LostBlock{Height: r.Common() + 1} }

// Overrules reports whether an amendment sets a stake that the restart sets too.
func (r *Restart) Overrules(amendment *Amendment) bool {
	terms, setsStakes := amendment.Terms.(*SetStakes)
	return setsStakes && slices.ContainsFunc(terms.Stakes, func(set Stake) bool {
		return slices.ContainsFunc(r.Stakes, func(own Stake) bool { return own.Validator == set.Validator })
	})
}

// Common is chain.Cut.Common.
func (r *Restart) Common() uint64 { return r.cut(0).Common() }

// Keeps is chain.Cut.Keeps.
func (r *Restart) Keeps(height uint64, block Hash) bool { return r.cut(0).Keeps(height, block) }

// Block is chain.Cut.Block.
func (r *Restart) Block() *chain.Block { return r.cut(0).Block() }

// Steps returns the amendments that a change makes. For a restart they are unsigned.
func (c *Change) Steps() []*Amendment {
	if c.Restart == nil {
		return c.Amendments
	}
	var steps []*Amendment
	if started := c.Restart.Started; started != nil {
		steps = slices.Clone(started.Amendments)
	}
	if len(c.Restart.Stakes) == 0 {
		return steps
	}
	return append(steps, &Amendment{Terms: &SetStakes{Stakes: c.Restart.Stakes}})
}

// StepsWithCarried is Steps, with the amendments whose effect a restart carries over from the handovers that it drops.
func (c *Change) StepsWithCarried() []*Amendment {
	steps := c.Steps()
	if c.Restart == nil {
		return steps
	}
	dropped, completed := c.Restart.Dropped, 0
	if started := c.Restart.Started; started != nil && len(dropped) > 0 { // That is the first of them.
		dropped, completed = dropped[1:], len(started.Amendments)
	}
	var carried []*Amendment
	for _, handover := range dropped {
		carried = append(carried, handover.Change.StepsWithCarried()...)
	}
	return slices.Insert(steps, completed, slices.DeleteFunc(carried, isUndoneByARestart)...)
}

func isUndoneByARestart(amendment *Amendment) bool {
	switch amendment.Terms.(type) {
	case *SetOperators, *ReplaceOperatorKey, *Upgrade:
		return true
	case *SetStakes, *RotateKeys, *Convict, *SetRelays, *SetBuilds:
	}
	return false
}

// Approve adds an operator's signature to a restart, in place of any earlier one by the same operator.
func (c *Change) Approve(chainID Hash, member uint64, secret crypto.Signer) (err error) {
	c.Restart.Approvals, err = withApproval(c.Restart.Approvals, c.restartMessage(chainID), member, secret)
	return err
}

func (c *Change) restartMessage(chainID Hash) []byte {
	id := c.Hash()
	return slices.Concat([]byte("tidewater/restart"), chainID[:], id[:])
}

func (c *Change) restartID() Hash {
	out := append(binary.BigEndian.AppendUint32([]byte("tidewater/restart"), c.Number), c.Base[:]...)
	return sha256.Sum256(c.Restart.appendTerms(binary.BigEndian.AppendUint64(out, c.Restart.Time)))
}

// LastBefore returns the last epoch that a restart of this one knows of: this one, or that of the last handover in Dropped.
// Its operators sign the restart. It checks no signature: History.VerifyUnsigned does.
func (e *Epoch) LastBefore(restart *Restart) (last *Epoch, err error) {
	last = e
	for _, handover := range restart.Dropped {
		if last, err = last.Redo(handover.Change); err != nil {
			return nil, err
		}
	}
	return last, nil
}

// VerifyApprovals checks that enough operators have signed a restart of this epoch, and nobody else.
func (e *Epoch) VerifyApprovals(restart *Change) error {
	last, err := e.LastBefore(restart.Restart)
	if err != nil {
		return err
	} else if len(last.Operators) == 0 {
		return fmt.Errorf("%w: this chain has no operators", ErrTooFewSignatures)
	}
	return verifyApprovals(restart.Restart.Approvals, restart.restartMessage(e.Chain), last.Operators, int(last.Threshold))
}

// isBackedBy reports whether enough of this epoch's operators are among those who have signed a restart.
func (e *Epoch) isBackedBy(restart *Change) bool {
	message := restart.restartMessage(e.Chain)
	own := slices.DeleteFunc(slices.Clone(restart.Restart.Approvals), func(approval Approval) bool {
		return verifyApprovals([]Approval{approval}, message, e.Operators, 1) != nil
	})
	return len(own) >= max(1, int(e.Threshold))
}

// Restart returns the epoch that a restart of this one makes, and that of the change which it completes, if any. It checks
// no signature. It checks proofs of possession, unless the scheme is nil.
func (e *Epoch) Restart(scheme chain.Scheme, change *Change) (next, started *Epoch, err error) {
	r, last := change.Restart, e
	if change.Base != e.ID {
		return nil, nil, fmt.Errorf("%w than %d", ErrOtherBase, e.Number)
	}
	if r.Started != nil {
		add := (*Draft).prove
		if scheme == nil {
			add = (*Draft).Redo
		}
		if started, err = e.amend(scheme, r.Started, add); err != nil {
			return nil, nil, err
		}
		last = started
	}
	latest, err := e.LastBefore(r)
	switch {
	case err != nil:
		return nil, nil, err
	case change.Number <= max(last.Number, latest.Number) || change.Number > chain.MaxEpoch:
		return nil, nil, fmt.Errorf("its number does not follow %d", max(last.Number, latest.Number))
	case started != nil && len(r.Dropped) > 0 && r.Dropped[0].Change.Hash() != started.ID:
		return nil, nil, errors.New("the handovers that it drops don't begin with the change that it completes")
	case !chain.IsClosing(r.Base.Height) || r.Base.Contents != chain.ContentsHash(nil) || uint64(len(r.Kept)) >= max(r.Base.Height, 1):
		return nil, nil, errors.New("its base is no closing block, or has fewer ancestors than it keeps")
	case r.Base.Next > chain.Alone(e.Number) && started == nil, started != nil && r.Base.Next != chain.Jointly(started.Number):
		return nil, nil, fmt.Errorf("its base names %v, which it does not replace", r.Base.Next)
	}
	next = last.clone()
	if len(r.Dropped) > 0 {
		next.Validators, next.ApprovedRelays = slices.Clone(latest.Validators), latest.ApprovedRelays
		if next.Serial = r.carriedSerial(last, latest); next.Version >= genesis.Version4 { // No earlier version has approved builds.
			next.Builds = latest.Builds
		}
		if made := max(latest.Serial, latest.CarriedSerial); made > next.Serial {
			next.CarriedSerial = made
		}
	}
	next.Number, next.ID, next.Restarted, next.Upgrade, next.EarliestHeight = change.Number, change.Hash(), change.Number, false, 0
	if next.Restarts++; e.Restarted == 0 || r.Common() < e.CommonHeight {
		next.CommonHeight = r.Common()
	}
	if err := next.setStakes(r.Stakes); err != nil {
		return nil, nil, err
	}
	return next, started, next.checkRelaysCanCheck(next.stakes())
}

// carriedSerial returns the operators' last serial after a restart that carries handovers. An amendment that waits at the base
// is dropped as a replay if those have made it. But they give no operators, so a list of operators must still be able to follow.
func (r *Restart) carriedSerial(atBase, latest *Epoch) uint64 {
	for _, handover := range r.Dropped {
		for _, amendment := range handover.Change.Amendments {
			if _, appoints := amendment.Terms.(*SetOperators); appoints && amendment.Serial > atBase.Serial {
				return amendment.Serial - 1
			}
		}
	}
	return latest.Serial
}

// append gives a restart the outer form of an amendment, so that an older build says that it is of an unknown kind.
func (r *Restart) append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(out, kindRestart), r.Time), 0)
	if out = appendApprovals(wire.AppendBytes(out, r.appendTerms(nil)), r.Approvals); len(r.Endorsements) == 0 {
		return out
	}
	return appendApprovals(out, r.Endorsements)
}

func (r *Restart) appendTerms(out []byte) []byte {
	out = appendList(chain.AppendHashes(r.Base.Append(out), r.Kept), r.Lost, func(lost *LostBlock, out []byte) []byte {
		return append(binary.BigEndian.AppendUint64(out, lost.Height), lost.Block[:]...)
	})
	if out = wire.AppendBool(out, r.Started != nil); r.Started != nil {
		out = r.Started.Append(out)
	}
	out = appendList(appendStakes(out, r.Stakes), r.Nonces, func(nonce *chain.Nonce, out []byte) []byte { return append(out, nonce[:]...) })
	out = appendList(out, r.Halts, (*Halts).append)
	if len(r.Dropped) == 0 {
		return out
	}
	return appendList(out, r.Dropped, func(handover **Handover, out []byte) []byte { return (*handover).Append(out) })
}

func decodeRestart(data []byte) (*Restart, error) {
	outer := wire.NewReader(data[1:])
	restart := &Restart{Time: outer.Uint64()}
	if outer.Uint64() != 0 {
		outer.Fail("a restart follows no amendment")
	}
	r := wire.NewReader(outer.Bytes(MaxRestartSize))
	if restart.Approvals = readApprovals(outer); outer.Remaining() > 0 {
		if restart.Endorsements = readApprovals(outer); len(restart.Endorsements) == 0 {
			outer.Fail("an empty list of endorsements is left out")
		}
	}
	restart.Base, restart.Kept = chain.ReadHeader(r), chain.ReadHashes(r, MaxKept)
	restart.Lost = readList(r, MaxLost, func(r *wire.Reader) LostBlock { return LostBlock{r.Uint64(), chain.ReadHash(r)} })
	if r.Bool() {
		restart.Started = ReadChange(r)
	}
	restart.Stakes = readStakes(r)
	restart.Nonces = readList(r, stake.MaxValidators, func(r *wire.Reader) (nonce chain.Nonce) {
		r.Fill(nonce[:])
		return nonce
	})
	restart.Halts = readList(r, stake.MaxValidators, readHalts)
	if r.Remaining() > 0 {
		restart.Dropped = readList(r, MaxDropped, func(r *wire.Reader) *Handover {
			return &Handover{ReadChange(r), chain.ReadHeader(r), chain.ReadCertificate(r)}
		})
		if len(restart.Dropped) == 0 {
			r.Fail("an empty list of dropped handovers is left out")
		}
	}
	return restart, errors.Join(outer.Finish(), r.Finish())
}
