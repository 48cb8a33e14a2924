package instruction

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxAccountIDLength is the greatest length of an account's identifier in ISO 20022.
const MaxAccountIDLength = 35

// MaxPledgeIDLength is that of a pledge account's, which is made of its source's and its taker's number.
const MaxPledgeIDLength = MaxAccountIDLength + len(pledgeSign) + len("18446744073709551615")

// Account is one of a member's accounts. It exists once the member has opened it.
type Account struct {
	Member uint64
	// ID is the member's own identifier for the account.
	ID string
}

// String returns the account as people write it: member, slash, identifier.
func (a Account) String() string { return strconv.FormatUint(a.Member, 10) + "/" + a.ID }

func (a Account) append(b []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(b, a.Member), a.ID)
}

func readAccount(r *wire.Reader) Account { return Account{r.Uvarint(), readText(r)} }

// CheckAccountID checks that an identifier is 1 to 35 printable ASCII characters, with no
// space at either end. Any wider alphabet has different identifiers that look the same.
func CheckAccountID(id string) error { return checkAccountID("account", id) }

// CheckAnyAccountID is CheckAccountID, but a pledge account's may be longer.
func CheckAnyAccountID(id string) error { return checkAnyAccountID("account", id) }

func checkAnyAccountID(field, id string) error {
	if len(id) > MaxAccountIDLength {
		if _, isSetAside := (Account{ID: id}).Source(); isSetAside {
			return nil
		}
	}
	return checkAccountID(field, id)
}

func checkAccountID(field, id string) error {
	if id == "" || len(id) > MaxAccountIDLength {
		return invalid(field, "must have 1 to %d characters", MaxAccountIDLength)
	}
	for i := range len(id) {
		if id[i] < ' ' || id[i] > '~' {
			return invalid(field, "%q is not printable ASCII", id)
		}
	}
	if id[0] == ' ' || id[len(id)-1] == ' ' {
		return invalid(field, "%q starts or ends with a space", id)
	}
	return nil
}

// CompareAccountIDs is the order in which accounts are shown. Shorter identifiers come
// first, so that those which are numbers sort as numbers.
func CompareAccountIDs(a, b string) int {
	if len(a) != len(b) {
		return cmp.Compare(len(a), len(b))
	}
	return strings.Compare(a, b)
}

func (in *Instruction) validateAccounts() error {
	if in.Kind.HasFrom() {
		if err := checkAnyAccountID("from_account", in.From.ID); err != nil {
			return err
		}
	}
	if in.Kind.HasTo() {
		if err := checkAnyAccountID("to_account", in.To.ID); err != nil {
			return err
		}
	}
	if in.Kind.IsPledging() || IsKeptForPledges(in.From.ID) || IsKeptForPledges(in.To.ID) {
		return in.validatePledging()
	}
	return in.validateCashAccounts()
}
