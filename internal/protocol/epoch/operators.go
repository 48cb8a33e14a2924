package epoch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// byOperators is embedded in each kind of Terms that a threshold of operators must approve, and checks their approvals.
type byOperators struct{}

func (byOperators) authorise(d *Draft, amendment *Amendment) error {
	if len(d.next.Operators) == 0 {
		return fmt.Errorf("%w: this chain has no operators", ErrTooFewSignatures)
	}
	return amendment.verifyApprovals(d.next.Chain, d.next.Operators, int(d.next.Threshold))
}

// SetOperators replaces the list of operators. It is also how an operator that has lost its key gets a new one.
type SetOperators struct {
	byOperators
	// Operators give members and keys. Their serials are ignored.
	Operators []Operator
	Threshold uint32
}

func (*SetOperators) kind() byte { return kindSetOperators }

func (s *SetOperators) apply(next *Epoch, serial uint64) error {
	if most := min(len(s.Operators), instruction.MaxThreshold); s.Threshold < 1 || int64(s.Threshold) > int64(most) {
		return fmt.Errorf("%w: a threshold of %d is not between 1 and %d", ErrInvalid, s.Threshold, most)
	}
	var operators []Operator
	for _, operator := range s.Operators {
		if err := checkOperator(operator, operators); err != nil {
			return err
		}
		former, _ := next.Operator(operator.Member)
		operator.Serial = serial
		if former.Key == operator.Key {
			operator.Serial = former.Serial
		}
		operators = append(operators, operator)
	}
	next.Operators, next.Threshold, next.Serial = operators, s.Threshold, serial
	return nil
}

// checkOperator checks an operator against the others in a list. It refuses a key that two operators share, with which
// one signature would count twice.
func checkOperator(operator Operator, others []Operator) error {
	for _, other := range others {
		if other.Member == operator.Member {
			return fmt.Errorf("%w: operator %d is named twice", ErrInvalid, operator.Member)
		}
		if other.Key == operator.Key {
			return fmt.Errorf("%w: operators %d and %d have the same", ErrKeyUsed, other.Member, operator.Member)
		}
	}
	return checkEd25519(operator.Key, fmt.Sprintf("the key of operator %d", operator.Member))
}

func (s *SetOperators) append(out []byte) []byte {
	return binary.BigEndian.AppendUint32(appendList(out, s.Operators, (*Operator).appendKey), s.Threshold)
}

func readSetOperators(r *wire.Reader) Terms {
	return &SetOperators{Operators: readList(r, MaxOperators, readOperatorKey), Threshold: r.Uint32()}
}

// ReplaceOperatorKey gives an operator a new key. Only that operator has to approve, with its old key.
type ReplaceOperatorKey struct {
	Member uint64
	Key    genesis.Key
}

func (*ReplaceOperatorKey) kind() byte { return kindReplaceOperatorKey }

func (k *ReplaceOperatorKey) authorise(d *Draft, amendment *Amendment) error {
	operator, _ := d.next.Operator(k.Member)
	return amendment.verifyApprovals(d.next.Chain, []Operator{operator}, 1)
}

func (k *ReplaceOperatorKey) apply(next *Epoch, serial uint64) error {
	i := next.operatorIndex(k.Member)
	operator := Operator{k.Member, k.Key, serial}
	if err := checkOperator(operator, slices.Concat(next.Operators[:i], next.Operators[i+1:])); err != nil {
		return err
	}
	next.Operators[i] = operator
	return nil
}

func (k *ReplaceOperatorKey) append(out []byte) []byte {
	return (&Operator{Member: k.Member, Key: k.Key}).appendKey(out)
}

func readReplaceOperatorKey(r *wire.Reader) Terms {
	operator := readOperatorKey(r)
	return &ReplaceOperatorKey{operator.Member, operator.Key}
}

// An Upgrade sets the protocol version and all of the parameters. A change that contains an Upgrade starts only once
// chain.UpgradePercent of the new table's stake is ready, or all but chain.Slack if the version is new.
type Upgrade struct {
	byOperators
	// Version never falls, since what a later version has written may mean nothing to an earlier version.
	Version    uint32
	Parameters genesis.Parameters
	// Height is the lowest at which the change may start.
	Height uint64
}

func (*Upgrade) kind() byte { return kindUpgrade }

func (u *Upgrade) apply(next *Epoch, serial uint64) error {
	if u.Version < next.Version {
		return fmt.Errorf("%w: version %d is before the present one, %d", ErrInvalid, u.Version, next.Version)
	}
	validate := u.Parameters.ValidateForUse
	if next.Parameters.ValidateForUse() != nil { // Only a simulation can have begun with such parameters.
		validate = u.Parameters.Validate
	}
	if err := validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if u.Parameters.CheckPercent(u.Version) > next.Parameters.CheckPercent(next.Version) {
		stricter := Epoch{Version: u.Version, Parameters: u.Parameters, ApprovedRelays: next.ApprovedRelays}
		if err := stricter.checkRelaysKeepPromises(next.stakes()); err != nil {
			return err
		}
	}
	next.Version, next.Parameters, next.UpgradeSerial = u.Version, u.Parameters, serial
	next.Upgrade, next.EarliestHeight = true, max(next.EarliestHeight, u.Height)
	return nil
}

func (u *Upgrade) append(out []byte) []byte {
	return appendParameters(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(out, u.Version), u.Height), u.Parameters)
}

func readUpgrade(r *wire.Reader) Terms {
	return &Upgrade{Version: r.Uint32(), Height: r.Uint64(), Parameters: readParameters(r)}
}

// JudgeOf returns the epoch with the operators who must approve an amendment that joins a queue, or is in it. They are
// those of the last list before it. An upgrade never shares a change with a list, so for that they are this epoch's.
func (e *Epoch) JudgeOf(amendment *Amendment, queue []*Amendment) *Epoch {
	judge := *e
	_, upgrades := amendment.Terms.(*Upgrade)
	for _, earlier := range queue {
		if upgrades || earlier.SameAs(amendment) {
			break
		}
		if list, appoints := earlier.Terms.(*SetOperators); appoints {
			judge.Operators, judge.Threshold = list.Operators, list.Threshold
		}
	}
	return &judge
}
