package instruction

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Lock makes a free delivery one against a payment outside the ledger. When the trade is due, its bonds are locked. The agent
// then has the payment made, and reveals one of two secrets. docs/specification/locks.md has the rules.
type Lock struct {
	// Agent is the member that holds the secrets. Both sides trust it, and it is neither of them.
	Agent uint64
	// Currency and Amount are the payment's. The ledger moves no cash, and needn't know the currency.
	Currency string
	Amount   uint64
	Hashes
}

// Hashes are those of the secret that delivers the bonds to the buyer, and of the one that returns them to the seller.
type Hashes struct {
	Delivers Hash `json:"deliver_hash"`
	Returns  Hash `json:"return_hash"`
}

// A Secret opens a lock that has its Hash. Both are written in hexadecimal.
type (
	Secret [32]byte
	Hash   [sha256.Size]byte
)

// Hash is SHA-256.
func (s Secret) Hash() Hash { return sha256.Sum256(s[:]) }

func (s Secret) String() string { return hex.EncodeToString(s[:]) }
func (h Hash) String() string   { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	data, err := hex.DecodeString(string(text))
	if err != nil || len(data) != len(h) {
		return fmt.Errorf("must be %d hexadecimal digits", 2*len(h))
	}
	*h = Hash(data)
	return nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) error { return (*Hash)(s).UnmarshalText(text) }

const (
	// StartPayment is the agent By's word that it is about to pay for the locked trade Target. It pays only once this has
	// settled. From then on nobody can cancel the trade, so no cancellation can cross a payment.
	StartPayment Kind = 55
	// Unlock ends the locked trade Target as its Secret says. Without one it is the seller's, and delivers the bonds unpaid.
	Unlock Kind = 56
)

const (
	// Returned ends a locked trade whose bonds have gone back to the seller.
	Returned Outcome = iota + 56
	// WrongSecret refuses an Unlock whose secret has neither hash.
	WrongSecret
	// IsLocked refuses a request that comes too late for a trade, whose bonds are locked or being paid for.
	IsLocked

	// Locked means that the bonds have just moved to the seller's account From.Locked(). Its Progress has nothing as moved,
	// since nothing has settled.
	Locked Outcome = stepBit + 17
	// BeingPaid follows a StartPayment.
	BeingPaid Outcome = stepBit + 18
)

const hasSecret fields = 1 << 16

// lockSign ends the identifier of an account of locked bonds. No instruction may name one, as for a pledge's.
const lockSign = pledgeSign + "lock"

// Locked returns the account that holds this one's locked bonds.
func (a Account) Locked() Account { return Account{a.Member, a.ID + lockSign} }

// Source returns the account whose pledged or locked bonds this one holds. For any other it returns that account, and false.
func (a Account) Source() (source Account, isSetAside bool) {
	if id, found := strings.CutSuffix(a.ID, lockSign); found && CheckAccountID(id) == nil && !IsKeptForPledges(id) {
		return Account{a.Member, id}, true
	}
	source, _, isSetAside = a.Pledge()
	return source, isSetAside
}

// IsForLock reports whether the kind is StartPayment or Unlock.
func (k Kind) IsForLock() bool { return k == StartPayment || k == Unlock }

// Deal stands for all that the agent pays by: the accounts, the bonds, the common ref and the payment. It makes its
// secrets for that, so their hashes are good for no other terms. The instruction must have a Lock.
func (in *Instruction) Deal() Hash {
	b := in.To.append(in.From.append(append(make([]byte, 0, 256), "tidewater deal 1\x00"...)))
	b = binary.AppendUvarint(wire.AppendBytes(b, in.ISIN), in.Quantity)
	return sha256.Sum256(in.Lock.appendPayment(wire.AppendBytes(b, in.Schedule.Matching.CommonRef)))
}

func (l *Lock) appendPayment(b []byte) []byte {
	return binary.AppendUvarint(wire.AppendBytes(binary.AppendUvarint(b, l.Agent), l.Currency), l.Amount)
}

func (l *Lock) append(b []byte) []byte {
	return append(append(l.appendPayment(b), l.Delivers[:]...), l.Returns[:]...)
}

func readLock(r *wire.Reader) *Lock {
	l := &Lock{Agent: r.Uvarint(), Currency: readText(r), Amount: r.Uvarint()}
	r.Fill(l.Delivers[:])
	r.Fill(l.Returns[:])
	return l
}

// announcesLock reports whether an instruction's first byte does.
func announcesLock(first byte) bool {
	kind := Kind(first &^ scheduled)
	return kind == DeliverFree|extended || kind == ReceiveFree|extended
}

func (in *Instruction) validateLock() error {
	switch l, s := in.Lock, &in.Schedule; {
	case in.Kind != DeliverFree && in.Kind != ReceiveFree:
		return invalid("agent", "has no place in a %v: a trade that is paid outside is a %v and a %v", in.Kind, DeliverFree, ReceiveFree)
	case l.Agent == in.From.Member || l.Agent == in.To.Member:
		return invalid("agent", "must be another member than the seller and the buyer")
	case in.From == in.To:
		return invalid("to_account", "must be another than the seller's")
	case s.Matching.CommonRef == "":
		return invalid("common_ref", "is needed, since it names the outside payment")
	case s.Partial:
		return invalid("partial", "bonds that are paid outside are locked whole")
	case s.With != "":
		return invalid("with", "a trade that is paid outside can't settle together with another")
	case l.Delivers == Hash{} || l.Returns == Hash{} || l.Delivers == l.Returns:
		return invalid("deliver_hash", "the agent's two hashes are needed, and must differ")
	case CheckCurrency(l.Currency) != nil:
		return invalid("outside_currency", "%q is not three capital letters", l.Currency)
	default:
		return checkQuantity("outside_amount", l.Amount)
	}
}
