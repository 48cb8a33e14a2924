package epoch

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Convict takes away the stake of a validator that broke a signing rule. It needs nobody's approval: the evidence is
// enough.
type Convict struct {
	Evidence chain.Evidence
	// Epochs are the IDs of the epochs that the two votes' messages name. With them, the votes can be checked without
	// the history of epochs. The IDs need no check themselves, since the signing rules hold whichever epoch a vote is
	// for.
	Epochs [2]Hash
}

// NewConvict returns the amendment that convicts a validator on some evidence. The network must know the electorates of
// both votes.
func NewConvict(network *chain.Network, evidence chain.Evidence) (*Amendment, error) {
	terms := &Convict{Evidence: evidence}
	for i, vote := range terms.votes() {
		own, err := network.For(vote.Electorate)
		if err != nil {
			return nil, err
		}
		terms.Epochs[i] = own.Epoch
	}
	return &Amendment{Terms: terms}, nil
}

func (c *Convict) votes() [2]chain.Vote { return [2]chain.Vote{c.Evidence.First, c.Evidence.Second} }

// Convicts checks the evidence's signatures. Each vote may be signed with the validator's present key, or with the key
// that it had in the vote's electorate, so that replacing its key is no escape.
//
// But a key is often replaced because it has leaked, so the caller may want to refuse evidence that rests on a key
// which was replaced long ago. staleSince helps with that: it is the first epoch by which all the keys that signed one
// of the votes had been replaced. It is zero if the present key had a part in both votes.
func (e *Epoch) Convicts(scheme chain.Scheme, c *Convict) (staleSince uint32, err error) {
	row, err := e.row(c.Evidence.First.Signer)
	if err != nil {
		return 0, err
	}
	for i, vote := range c.votes() {
		message := chain.VoteMessage(e.Chain, c.Epochs[i], vote.Statement)
		if scheme.Verify(message, vote.Signature, row.VoteKey) {
			continue
		}
		key, second := row.keysIn(vote.Electorate)
		if !scheme.Verify(message, vote.Signature, key.Key, second...) {
			return 0, fmt.Errorf("%w: a vote is not signed with the present or a former key of validator %d", ErrInvalid, vote.Signer)
		}
		if staleSince == 0 || key.ReplacedIn != 0 && key.ReplacedIn < staleSince {
			staleSince = key.ReplacedIn
		}
	}
	return staleSince, nil
}

// keysIn returns the validator's vote key in an electorate. If that is the joint electorate in which the key was
// brought in, the validator signed with its previous key too, and second has that key.
func (v *Validator) keysIn(electorate chain.Electorate) (key FormerKey, second []bls.PublicKey) {
	for _, former := range v.FormerKeys {
		if former.ReplacedIn > electorate.Epoch() {
			return former, second
		}
		if electorate == chain.Jointly(former.ReplacedIn) {
			second = []bls.PublicKey{former.Key}
		}
	}
	return FormerKey{Key: v.VoteKey}, second
}

func (*Convict) kind() byte { return kindConvict }

func (c *Convict) authorise(d *Draft, amendment *Amendment) error {
	if len(amendment.Approvals) > 0 || amendment.Serial != 0 {
		return fmt.Errorf("%w: evidence takes no approvals and no serial", ErrInvalid)
	}
	first, second := c.Evidence.First, c.Evidence.Second
	if _, broken := chain.Breach(first.Statement, second.Statement); !broken || first.Signer != second.Signer {
		return fmt.Errorf("%w: the votes break no signing rule", ErrInvalid)
	}
	if min(first.Electorate, second.Electorate) < chain.Alone(d.next.Restarted) {
		return fmt.Errorf("%w: %w", ErrInvalid, chain.ErrBeforeRestart)
	}
	_, err := d.next.Convicts(d.scheme, c)
	return err
}

func (c *Convict) apply(next *Epoch, _ uint64) error {
	culprit := c.Evidence.First.Signer
	row, err := next.row(culprit)
	if err != nil {
		return err
	}
	if c.Evidence.Second.Signer != culprit {
		return fmt.Errorf("%w: the votes have different signers", ErrInvalid)
	}
	if row.Convicted {
		return fmt.Errorf("%w: validator %d was convicted before", ErrReplay, culprit)
	}
	stakes := next.stakes()
	stakes[culprit] = 0
	if err := next.checkRelaysCanCheck(stakes); err != nil {
		return err
	}
	row.Stake, row.Convicted = 0, true
	return nil
}

func (c *Convict) append(out []byte) []byte {
	return append(append(c.Evidence.Append(out), c.Epochs[0][:]...), c.Epochs[1][:]...)
}

func readConvict(r *wire.Reader) Terms {
	return &Convict{chain.ReadEvidence(r), [2]Hash{chain.ReadHash(r), chain.ReadHash(r)}}
}
