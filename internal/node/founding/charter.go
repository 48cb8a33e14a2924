package founding

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/totals"
)

// PublicKey joins a validator's vote key, proof of possession and network key
// into one word, which is all that its operator sends to the founders.
func PublicKey(validator genesis.Validator) string {
	return hex.EncodeToString(slices.Concat(validator.VoteKey[:], validator.Proof[:], validator.NetworkKey[:]))
}

var validatorColumns = []string{"name", "stake", "public_key", "region?", "may_relay?", csvfile.NoOthers}

// Regions returns each validator's region, which is no part of the genesis, or "" if its file gives none.
func (c Charter) Regions() ([]string, error) {
	return csvfile.CollectFile(c.Validators, validatorColumns, func(row *csvfile.Row) string { return row.Word("region") })
}

// readApprovedRelays refuses a column that approves nobody, which would let anyone.
func readApprovedRelays(path string) (approved []stake.Index, _ error) {
	isGiven := false
	flags, err := csvfile.CollectFile(path, validatorColumns, func(row *csvfile.Row) bool {
		isGiven = isGiven || row.Trimmed("may_relay") != ""
		return row.Bool("may_relay")
	})
	for validator, may := range flags {
		if may {
			approved = append(approved, stake.Index(validator))
		}
	}
	if err == nil && isGiven && len(approved) == 0 {
		err = fmt.Errorf("%s: may_relay is true for no validator", path)
	}
	return approved, err
}

func readValidators(path string) ([]genesis.Validator, error) {
	return csvfile.CollectFile(path, validatorColumns, func(row *csvfile.Row) genesis.Validator {
		validator := genesis.Validator{Name: readName(row), Stake: row.Uint("stake")}
		splitKey(row, "validator", validator.VoteKey[:], validator.Proof[:], validator.NetworkKey[:])
		return validator
	})
}

// readMembers reads a file with the columns member,name,public_key,roles, and perhaps weight and bic.
// The roles, if any, are among issuer, cash_agent, operator and supervisor, between spaces.
func readMembers(path string) ([]genesis.Member, genesis.Roles, error) {
	var roles genesis.Roles
	holders := map[string]*[]uint64{"issuer": &roles.Issuers, "cash_agent": &roles.CashAgents, "operator": &roles.Operators, "supervisor": &roles.Supervisors}
	members, err := csvfile.CollectFile(path, []string{"member", "name", "public_key", "roles", "weight?", "bic?", csvfile.NoOthers}, func(row *csvfile.Row) genesis.Member {
		member := genesis.Member{ID: row.Uint("member"), Name: readName(row), BIC: instruction.FullBIC(row.Trimmed("bic"))}
		splitKey(row, "member", member.Key[:])
		if instruction.Key(member.Key).Check() != nil {
			row.Fail("public_key", "is not a usable Ed25519 key")
		}
		if row.Trimmed("weight") != "" {
			member.Weight = readWeight(row)
		}
		for role := range strings.FieldsSeq(strings.ToLower(row.Word("roles"))) {
			if list, known := holders[role]; known {
				*list = append(*list, member.ID)
			} else {
				row.Fail("roles", "must be among issuer, cash_agent, operator and supervisor")
			}
		}
		return member
	})
	return members, roles, err
}

// readName spells a name in one way, since the chain id covers it: with composed accents, and with plain spaces.
func readName(row *csvfile.Row) string {
	name := norm.NFC.String(strings.Join(strings.Fields(row.Word("name")), " "))
	if strings.ContainsFunc(name, unicode.IsControl) {
		row.Fail("name", "has a control character")
	}
	return name
}

func readWeight(row *csvfile.Row) uint32 {
	weight := row.Uint("weight")
	if weight < 1 || weight > genesis.MaxWeight {
		row.Fail("weight", fmt.Sprintf("is not between 1 and %d", genesis.MaxWeight))
	}
	return uint32(weight)
}

// splitKey cuts the row's public_key into consecutive pieces, and copies them into parts. owner names the kind of key,
// for the error.
func splitKey(row *csvfile.Row, owner string, parts ...[]byte) {
	key := row.Hex("public_key")
	if len(key) != len(slices.Concat(parts...)) {
		row.Fail("public_key", "is not what `tidewater keygen "+owner+"` prints")
	}
	for _, part := range parts {
		key = key[copy(part, key):]
	}
}

// SetWeights gives some of a file's members their shares of a block.
func SetWeights(file *genesis.File, weights map[uint64]uint32) error {
	for _, id := range slices.Sorted(maps.Keys(weights)) {
		index := slices.IndexFunc(file.Members, func(member genesis.Member) bool { return member.ID == id })
		if index < 0 {
			return fmt.Errorf("weight: %d is not a member", id)
		}
		file.Members[index].Weight = weights[id]
	}
	return nil
}

// Charter is what the founders have agreed on.
type Charter struct {
	Name string
	// BIC is the depository's, and optional.
	BIC string
	// Start is when the chain starts. Zero means now.
	Start      time.Time
	Parameters genesis.Parameters
	Settlement genesis.Settlement
	// Validators, Members and Holdings are the paths of CSV files. Holdings is optional.
	Validators, Members, Accounts, Holdings string
	// Bonds, if it is not empty, is the path of the file of the opening bonds' units.
	Bonds string
	// OperatorThreshold is how many operators must sign together. Zero means a majority of them.
	OperatorThreshold uint32
	// RecoveryDelay is zero for the default.
	RecoveryDelay time.Duration
	// Weights, by member, override the weights in the members' file.
	Weights map[uint64]uint32
}

// Held sums up the opening positions.
type Held struct {
	Holdings int
	Totals   totals.Totals
}

// Found checks the charter's CSV files, and writes the network's genesis file and opening state. It returns what
// it wrote to each. It reports its progress if the files are long.
func (c Charter) Found(genesisPath, openingPath string, progress io.Writer) (*genesis.File, Held, error) {
	if _, err := os.Stat(genesisPath); err == nil {
		return nil, Held{}, fmt.Errorf("%s already founds a network, and is never replaced", genesisPath)
	}
	file, err := c.readGenesis()
	if err != nil {
		return nil, Held{}, err
	}
	opening, err := readOpening(c.Accounts, c.Holdings, progress)
	if err == nil && c.Bonds != "" {
		opening.Units, err = readUnits(c.Bonds)
	}
	if err != nil {
		return nil, Held{}, err
	}
	if err := checkMembers(file); err != nil {
		return nil, Held{}, err
	}
	if len(opening.Accounts)+len(opening.Holdings) >= progressEvery {
		fmt.Fprintf(progress, "Sorting %d holdings, and writing %s\n", len(opening.Holdings), openingPath)
	}
	held := Held{len(opening.Holdings), totals.Totals{}}
	var adding sync.WaitGroup
	defer adding.Wait()
	adding.Go(func() {
		for _, holding := range opening.Holdings {
			held.Totals.Add(holding.Asset, holding.Quantity)
		}
	})
	return file, held, Write(file, opening, genesisPath, openingPath)
}

// readGenesis returns the genesis file, but for what depends on the opening state.
func (c Charter) readGenesis() (_ *genesis.File, err error) {
	file := &genesis.File{Name: c.Name, BIC: instruction.FullBIC(c.BIC), Time: uint64(cmp.Or(c.Start, time.Now()).UnixMilli()), Parameters: c.Parameters, Settlement: c.Settlement}
	if file.Validators, err = readValidators(c.Validators); err != nil {
		return nil, err
	}
	if file.ApprovedRelays, err = readApprovedRelays(c.Validators); err != nil {
		return nil, err
	}
	if file.Members, file.Roles, err = readMembers(c.Members); err != nil {
		return nil, err
	}
	if err := SetWeights(file, c.Weights); err != nil {
		return nil, err
	}
	file.Roles.RecoveryDelay = genesis.Milliseconds(c.RecoveryDelay.Milliseconds())
	if file.Roles.RecoveryDelay.Duration() != c.RecoveryDelay {
		return nil, errors.New("key recovery delay: must be whole milliseconds, and under 49 days")
	}
	operators := uint32(len(file.Roles.Operators))
	if operators == 2 && c.OperatorThreshold == 0 {
		return nil, errors.New("operator threshold: a majority of two operators is both, so one lost key would stop all decisions for good. Name a third operator, or give --operator-threshold")
	}
	file.Roles.OperatorThreshold = cmp.Or(c.OperatorThreshold, min(operators, operators/2+1))
	return file, file.VerifyProofs()
}
