package roster

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// fullIntroduction is the size at which an introduction takes no more handovers. Package peer carries up to 8 MiB,
	// which leaves room for the introduction's other parts.
	fullIntroduction = 1 << 20
	maxHandovers     = 256
	// rivalEpochs is how many epochs back an asker is shown handovers that may be rivals of its own.
	rivalEpochs = 16
)

// A Question asks for an introduction, and says what the asker already has.
type Question struct {
	// Latest is the number of the asker's latest epoch, and ID is that epoch's id. Pending is the hash of the change that
	// it knows to be proposed, if any.
	Latest      uint32
	ID, Pending chain.Hash
	// WantsAddresses is set if the asker lacks the founders' addresses.
	WantsAddresses bool
}

// Append appends the question's encoding.
func (q Question) Append(out []byte) []byte {
	return wire.AppendBool(slices.Concat(binary.BigEndian.AppendUint32(out, q.Latest), q.ID[:], q.Pending[:]), q.WantsAddresses)
}

// DecodeQuestion reads what Append wrote.
func DecodeQuestion(data []byte) (Question, error) {
	r := wire.NewReader(data)
	q := Question{r.Uint32(), chain.ReadHash(r), chain.ReadHash(r), r.Bool()}
	return q, r.Finish()
}

// An Introduction brings a node up to date about who the validators are. Everything in it carries its own proof, except
// the addresses.
type Introduction struct {
	Handovers []*epoch.Handover
	// Newest is the proof of finality of the newest final block that the answering node has. It is nil if that node has
	// none, or if there are more handovers than fit in this introduction.
	Newest *chain.Finality
	// Change is the proposed change that Newest's results name. It is nil if there is none, or if the asker has it.
	Change    *epoch.Change
	Addresses []epoch.Addresses
	// Fork is the proof for which the answering node has halted, if it has. It comes this way too, since it may need the
	// handovers, or be too large for a message of consensus, and the two chains may have banned each other.
	Fork *chain.Fork
}

// Introduce answers a question. The proof of the newest final block may be nil.
func (r *Roster) Introduce(q Question, newest *chain.Finality) (i Introduction) {
	if q.WantsAddresses {
		i.Addresses = r.founders
	}
	if !r.history.Knows(q.ID) { // The asker is ahead, or on another chain.
		q.Latest = max(min(q.Latest, r.Latest.Number), rivalEpochs) - rivalEpochs
	}
	size := 0
	for _, handover := range r.history.Handovers(q.Latest, maxHandovers) {
		i.Handovers, size = append(i.Handovers, handover), size+len(handover.Append(nil))
		if size >= fullIntroduction || len(i.Handovers) == maxHandovers {
			return i
		}
	}
	i.Newest = newest
	if newest != nil && newest.Results().Change != q.Pending {
		i.Change, _ = r.history.Change(newest.Results().Change)
	}
	return i
}

// Check verifies an introduction, and extends a history with as much of it as is sound. It may take seconds. If the
// introduction proves a fork, the error has the verified *chain.Fork. If it proves a restart, the error is
// epoch.ErrRestart, and the caller is to take that.
func (i Introduction) Check(history *epoch.History) error {
	if restart, err := history.FindRestart(i.Handovers); restart != nil || err != nil {
		return cmp.Or(err, epoch.ErrRestart)
	}
	if i.Fork != nil && i.Fork.IsResolved(history.First()) { // Its handovers may be those of the chain that was given up.
		return errors.New("that node is still halted for a fork that has been resolved")
	}
	for _, handover := range i.Handovers {
		if err := history.Extend(handover); errors.Is(err, epoch.ErrConflict) {
			return errors.Join(err, proven(history.ForkWith(handover), history))
		} else if err != nil {
			return err
		}
	}
	if i.Fork != nil {
		return proven(i.Fork, history)
	}
	if i.Newest == nil {
		return nil
	}
	if err := i.Newest.Verify(history.Current()); err != nil {
		return err
	}
	switch {
	case i.Change == nil || i.Change.Number <= history.Latest().Number:
		return nil
	case i.Change.Hash() != i.Newest.Results().Change:
		return errors.New("the change is not the one that is proposed")
	}
	return history.Propose(i.Change)
}

// proven returns a fork if its proof holds, or else why that doesn't.
func proven(fork *chain.Fork, history *epoch.History) error {
	return cmp.Or(fork.Verify(history.First()), error(fork))
}

// Append appends the introduction's encoding.
func (i Introduction) Append(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(i.Handovers)))
	for _, handover := range i.Handovers {
		out = handover.Append(out)
	}
	out = wire.AppendBool(out, i.Newest != nil)
	if i.Newest != nil {
		out = i.Newest.Append(out)
	}
	out = wire.AppendBool(out, i.Change != nil)
	if i.Change != nil {
		out = i.Change.Append(out)
	}
	out = wire.AppendBool(out, i.Fork != nil)
	if i.Fork != nil {
		out = i.Fork.Append(out)
	}
	return epoch.AppendAddresses(out, i.Addresses)
}

// DecodeIntroduction reads what Append wrote.
func DecodeIntroduction(data []byte) (i Introduction, err error) {
	r := wire.NewReader(data)
	for count := r.Count(maxHandovers); count > 0 && r.Err() == nil; count-- {
		i.Handovers = append(i.Handovers, epoch.ReadHandover(r))
	}
	if r.Bool() {
		i.Newest = chain.ReadFinality(r)
	}
	if r.Bool() {
		i.Change = epoch.ReadChange(r)
	}
	if r.Bool() {
		i.Fork = chain.ReadFork(r)
	}
	i.Addresses = epoch.ReadAddresses(r)
	return i, r.Finish()
}
