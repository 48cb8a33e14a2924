package chain

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// promisedPercent is the share of stake that the product promises is enough to keep the chain going, if it is
	// honest and connected, whatever the other stake does.
	promisedPercent = 70
	// UpgradePercent is the share of stake that must be ready for new parameters. A new version needs more: see Slack.
	UpgradePercent = 90
	// ReadyHeights is for how many heights a Ready certificate can be used to start a change. Validators keep signing
	// Ready afresh, so stake that has since gone offline, or gone back to an older build, stops counting.
	ReadyHeights = 8
)

// Slack returns how much of a total stake the promised 70% can spare, and still be a quorum: 3.3%.
//
// A new version starts only once no more than that is not ready. A validator without the new build can't vote under it,
// and the 30% that may fall silent can all be among those who said that they were ready.
func Slack(total uint64) uint64 {
	return max(stake.Percent(total, promisedPercent), stake.Quorum(total)) - stake.Quorum(total)
}

// A Transition proves a proposer's right to name another electorate as its header's Next. A change has two transitions:
// from the old epoch to the joint electorate, and from that to the new epoch.
type Transition struct {
	// Certificate is the joint electorate's Ready certificate in the first transition, and a seal by the joint
	// electorate in the second.
	Certificate *Certificate
	// Sealed is the header that a joint seal is of, and nil with a Ready certificate.
	Sealed *Header
}

// ChildElectorate returns who votes on this block's children.
func (h *Header) ChildElectorate() Electorate {
	if IsClosing(h.Height) {
		return h.Next
	}
	return h.Electorate
}

// Starts returns the number of the change that this block starts, or zero.
func (h *Header) Starts() uint32 {
	if IsClosing(h.Height) || h.Next == h.Electorate || !h.Next.IsJoint() {
		return 0
	}
	return h.Next.Epoch()
}

// Retires reports whether this block ends a change, so that the old table votes on nothing after this block's closing
// block.
func (h *Header) Retires() bool {
	return !IsClosing(h.Height) && h.Electorate.IsJoint() && h.Next != h.Electorate
}

// ReadyFor returns the statement that a validator is ready for a change, given its number and hash. The statement is
// signed like any vote of the joint electorate, with both the old and the new key if those differ. So its certificate
// shows that the joint electorate can make a quorum.
func ReadyFor(number uint32, change Hash, height uint64) Statement {
	return Statement{Kind: Ready, Electorate: Jointly(number), Height: height, Block: change}
}

// Ready returns the statement that a validator is ready for this network's epoch, or the newer of its two.
func (n *Network) Ready(height uint64) Statement { return ReadyFor(n.next.Number, n.Epoch, height) }

// VerifyTransition checks that a block may name the electorate that it names as Next. It needs no ledger.
// The caller checks the rest against the parent: that the block's own electorate is the parent's
// ChildElectorate, and that a closing block has its parent's Next.
func (n *Network) VerifyTransition(block *Block) error {
	transition := block.Transition
	switch {
	case block.Next == block.Electorate || IsClosing(block.Height):
		if transition != nil {
			return errors.New("the block has a transition, and changes nothing")
		}
		return nil
	case transition == nil || n.IsEmergency(block.Iteration):
		return errors.New("the block changes the electorate without a right to")
	case block.Electorate.IsJoint():
		return n.verifyRetirement(&block.Header, transition)
	}
	return n.verifyStart(&block.Header, transition)
}

func (n *Network) verifyStart(header *Header, transition *Transition) error {
	ready := ReadyFor(header.Next.Epoch(), header.Results.Change, transition.Certificate.Height)
	if !header.Next.IsJoint() || transition.Certificate.Statement != ready || transition.Sealed != nil {
		return errors.New("a change starts only with the Ready certificate of the change that is proposed")
	}
	joint, err := n.For(header.Next)
	switch {
	case err != nil:
		return err
	case Alone(joint.old.Number) != header.Electorate:
		return errors.New("the change is to another table")
	case ready.Height >= header.Height || header.Height-ready.Height > ReadyHeights:
		return fmt.Errorf("the Ready certificate is of height %d, which is not shortly before the block", ready.Height)
	case header.Height+2 < joint.next.EarliestHeight:
		return fmt.Errorf("the change may not start before height %d", joint.next.EarliestHeight)
	}
	return n.VerifyCertificate(transition.Certificate)
}

func (n *Network) verifyRetirement(header *Header, transition *Transition) error {
	sealed := transition.Sealed
	if header.Next != Alone(header.Electorate.Epoch()) || sealed == nil || sealed.Electorate != header.Electorate ||
		sealed.Height >= header.Height || transition.Certificate.Statement != sealed.Statement(Seal) {
		return errors.New("a table retires only after a joint seal of an earlier block")
	}
	return n.VerifyCertificate(transition.Certificate)
}

func (t *Transition) append(out []byte) []byte {
	out = wire.AppendBool(out, t != nil)
	if t == nil {
		return out
	}
	out = wire.AppendBool(t.Certificate.Append(out), t.Sealed != nil)
	if t.Sealed == nil {
		return out
	}
	return t.Sealed.Append(out)
}

func readTransition(r *wire.Reader) *Transition {
	if !r.Bool() {
		return nil
	}
	transition := &Transition{Certificate: ReadCertificate(r)}
	if r.Bool() {
		sealed := ReadHeader(r)
		transition.Sealed = &sealed
	}
	return transition
}
