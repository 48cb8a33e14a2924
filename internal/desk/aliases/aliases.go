// Package aliases keeps the names of a member's clients and of their accounts at its desk. It conceals them in what the desk
// sends, and reveals them in what the desk reads. It stores no table: the key alone restores every name.
//
// Each text on the ledger is shown as a different text at the desk, and concealing that gives the first again. So a
// program can work with names alone, and never takes two accounts for one.
package aliases

import (
	"cmp"
	"crypto/ecdh"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// plainSign marks a name that is on the ledger as it is, where one would expect an alias. A name that is too long for an
// alias has no room for the mark and needs none, unless it starts with that very text: it is then taken to be marked.
const plainSign = "plain:"

// Settings say what is concealed. They hold no secret.
type Settings struct {
	// Key is the path of the key's file.
	Key string `toml:"key" json:"-"`
	// Plain are the member's accounts that keep their names. Each is an identifier, or the start of some and *.
	Plain []string `toml:"plain"`
	// Counterparties has, by member, the public half of its key, or "plain" to name clients openly.
	Counterparties map[string]string `toml:"counterparties"`
}

// Names is safe for concurrent use. A nil one changes nothing.
type Names struct {
	member   uint64
	secret   [32]byte
	settings Settings
	public   string
	accounts *nameCipher
	plain    instruction.Rights
	// pairs has nil for a counterparty with which clients are named openly.
	pairs map[uint64]*nameCipher
}

func exchangeKey(secret [32]byte) *ecdh.PrivateKey {
	key, _ := ecdh.X25519().NewPrivateKey(derive(secret[:], "exchange")) // Any 32 bytes will do.
	return key
}

// PublicKey returns what a member gives its counterparties.
func PublicKey(secret [32]byte) string {
	return hex.EncodeToString(exchangeKey(secret).PublicKey().Bytes())
}

// New returns one member's names.
func New(member uint64, secret [32]byte, settings Settings) (*Names, error) {
	n := &Names{member, secret, settings, PublicKey(secret), newNameCipher(secret[:], "accounts"),
		instruction.Rights{Accounts: append(slices.Clip(settings.Plain), instruction.Withdrawals)}, map[uint64]*nameCipher{}}
	for _, pattern := range settings.Plain {
		if err := instruction.CheckAccountID(strings.TrimSuffix(pattern, "*")); err != nil {
			return nil, fmt.Errorf("plain: %q is neither an account nor the start of some with *", pattern)
		}
	}
	own := exchangeKey(secret)
	for number, public := range settings.Counterparties {
		if err := n.addPair(own, number, public); err != nil {
			return nil, fmt.Errorf("counterparties: %s: must be another member's number, with the public key of its `tidewater keygen aliases` or 'plain'", number)
		}
	}
	shared, err := own.ECDH(own.PublicKey())
	n.pairs[member] = newNameCipher(shared, "clients")
	return n, err
}

func (n *Names) addPair(own *ecdh.PrivateKey, number, public string) error {
	member, err := strconv.ParseUint(number, 10, 64)
	if _, isRepeated := n.pairs[member]; err != nil || isRepeated || member == n.member {
		return strconv.ErrSyntax
	} else if n.pairs[member] = nil; public == "plain" {
		return nil
	}
	bytes, badText := hex.DecodeString(public)
	key, err := ecdh.X25519().NewPublicKey(bytes)
	if err = cmp.Or(badText, err); err != nil {
		return err
	}
	shared, err := own.ECDH(key)
	n.pairs[member] = newNameCipher(shared, "clients")
	return err
}

// Member returns whose names these are.
func (n *Names) Member() uint64 { return n.member }

// Fingerprint tells one key from another. It is empty without a key.
func (n *Names) Fingerprint() string {
	if n == nil {
		return ""
	}
	return n.public
}

// Rules returns the settings as a text for Under. It is empty without a key.
func (n *Names) Rules() string {
	if n == nil {
		return ""
	}
	text, _ := json.Marshal(n.settings) // Can't fail for strings.
	return string(text)
}

// Under returns the names that the same key gives under other Rules.
func (n *Names) Under(rules string) (*Names, error) {
	var settings Settings
	if err := json.Unmarshal([]byte(rules), &settings); err != nil {
		return nil, err
	}
	return New(n.member, n.secret, settings)
}

// isPlain reports whether an identifier is the same at the desk and on the ledger.
func (n *Names) isPlain(id string) bool {
	return n.plain.HasAccount(id) && !instruction.IsAlias(id) && !strings.HasPrefix(id, plainSign)
}

// split takes off the ending of an account of pledged or locked bonds.
func split(account instruction.Account) (source, ending string) {
	own, _ := account.Source()
	return own.ID, account.ID[len(own.ID):]
}

// ShowAccount returns the desk's name for an account on the ledger. Another member's stays as it is.
func (n *Names) ShowAccount(account instruction.Account) string {
	if n == nil || account.Member != n.member || account.ID == "" {
		return account.ID
	}
	id, ending := split(account)
	switch name, ok := n.accounts.openAccount(id); {
	case ok && !n.isPlain(name) && !strings.HasPrefix(name, plainSign) && !instruction.IsKeptForPledges(name):
		return name + ending
	case !n.isPlain(id) && len(id) <= MaxAccount:
		return plainSign + account.ID
	}
	return account.ID
}

// ConcealAccount is the inverse of ShowAccount.
func (n *Names) ConcealAccount(account instruction.Account) (string, error) {
	if n == nil || account.Member != n.member || account.ID == "" {
		return account.ID, nil
	}
	name, ending := split(account)
	id, isMarked := strings.CutPrefix(name, plainSign)
	switch {
	case instruction.CheckAccountID(id) != nil || instruction.IsKeptForPledges(id):
		return "", fmt.Errorf("%q is no account's identifier", id)
	case isMarked || n.isPlain(name) || instruction.IsAlias(name):
	case len(name) > MaxAccount:
		return "", fmt.Errorf("%q has over %d characters, so it can have no alias: shorten it, or list it as plain", name, MaxAccount)
	default:
		return n.accounts.sealAccount(name) + ending, nil
	}
	if shown := n.ShowAccount(instruction.Account{Member: n.member, ID: id + ending}); shown != account.ID {
		return "", fmt.Errorf("write %q as %q", account.ID, shown)
	}
	return id + ending, nil
}

// ShowClient returns the desk's name for a client in a trade with a counterparty.
func (n *Names) ShowClient(counterparty uint64, client string) string {
	if n == nil || client == "" {
		return client
	}
	pair, isListed := n.pairs[counterparty]
	if pair != nil {
		if name, ok := pair.openClient(client); ok && !strings.HasPrefix(name, plainSign) {
			return name
		}
	}
	if (pair != nil || !isListed) && len(client) <= MaxClient {
		return plainSign + client
	}
	return client
}

// isClientName is for what a counterparty has encrypted, which no node could check.
func isClientName(name string) bool {
	return name != "" && len(name) <= MaxClient && utf8.ValidString(name) && !strings.Contains(name, "\x00")
}

func (n *Names) concealClient(counterparty uint64, name string) (string, error) {
	pair, isListed := n.pairs[counterparty]
	client, isMarked := strings.CutPrefix(name, plainSign)
	switch {
	case name == "" || isListed && pair == nil:
		return name, nil
	case isMarked || isToken(name):
	case pair == nil:
		return "", fmt.Errorf("member %d is not among the counterparties of your aliases: add its public key, or 'plain' to name clients openly", counterparty)
	case !isClientName(name):
		return "", fmt.Errorf("to be concealed, it must be text of at most %d bytes", MaxClient)
	default:
		return pair.sealClient(name), nil
	}
	if shown := n.ShowClient(counterparty, client); shown != name {
		return "", fmt.Errorf("write %q as %q", name, shown)
	}
	return client, nil
}

// concealPattern takes one of a user's accounts, or those that are to move to a successor. Aliases have no common start but their sign.
func (n *Names) concealPattern(pattern string) (string, error) {
	start, isOpen := strings.CutSuffix(pattern, "*")
	switch {
	case !isOpen:
		return n.ConcealAccount(instruction.Account{Member: n.member, ID: pattern})
	case start == "" || start == accountSign || n.plain.HasAccount(start+"\x00"):
		return pattern, nil
	}
	return "", fmt.Errorf("%q fits no alias: name each account, or give %s* for all that have one", pattern, accountSign)
}
