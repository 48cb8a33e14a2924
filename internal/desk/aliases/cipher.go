package aliases

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"math/big"
	"strings"
	"sync"

	"lukechampine.com/adiantum"
	"lukechampine.com/adiantum/hbsh"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// docs/specification/aliases.md has the bytes.
const (
	// MaxAccount and MaxClient are the longest names that fit, in bytes.
	MaxAccount, MaxClient = 24, 39

	accountSign, clientSign = instruction.AliasSign, "C."
	// tokenSize leaves at least 12 zeros after a client's name, which show that the key was the right one.
	tokenSize = MaxClient + 12
)

func derive(secret []byte, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, "tidewater aliases "+purpose, 32) // Can't fail for so short a key.
	return key
}

// A nameCipher pads a name with zeros, and encrypts it with Adiantum. That needs no room for a nonce or a tag, and shows only
// which names are equal. It must show that, since a repeat and the other side of a trade must give the same terms.
type nameCipher struct {
	ciphers sync.Pool // Each has a buffer.
}

func newNameCipher(secret []byte, purpose string) *nameCipher {
	key := derive(secret, purpose)
	return &nameCipher{sync.Pool{New: func() any { return adiantum.New(key) }}}
}

func (c *nameCipher) encrypt(name string, size int) []byte {
	block, cipher := make([]byte, size), c.ciphers.Get().(*hbsh.HBSH)
	defer c.ciphers.Put(cipher)
	copy(block, name)
	return cipher.Encrypt(block, nil)
}

func (c *nameCipher) decrypt(block []byte) string {
	cipher := c.ciphers.Get().(*hbsh.HBSH)
	defer c.ciphers.Put(cipher)
	return strings.TrimRight(string(cipher.Decrypt(block, nil)), "\x00")
}

func (c *nameCipher) sealAccount(name string) string {
	digits := new(big.Int).SetBytes(c.encrypt(name, MaxAccount)).Text(62)
	return accountSign + strings.Repeat("0", instruction.MaxAccountIDLength-len(accountSign)-len(digits)) + digits
}

// openAccount knows another key's alias by its bytes, since few blocks decrypt to printable text.
func (c *nameCipher) openAccount(alias string) (name string, ok bool) {
	if !instruction.IsAlias(alias) {
		return "", false
	}
	number, _ := new(big.Int).SetString(alias[len(accountSign):], 62)
	if number.BitLen() > 8*MaxAccount {
		return "", false
	}
	name = c.decrypt(number.FillBytes(make([]byte, MaxAccount)))
	return name, instruction.CheckAccountID(name) == nil
}

var clientEncoding = base64.RawURLEncoding.Strict()

func (c *nameCipher) sealClient(name string) string {
	return clientSign + clientEncoding.EncodeToString(c.encrypt(name, tokenSize))
}

func (c *nameCipher) openClient(token string) (name string, ok bool) {
	if !isToken(token) {
		return "", false
	}
	sealed, err := clientEncoding.DecodeString(token[len(clientSign):])
	if err != nil || len(sealed) != tokenSize {
		return "", false
	}
	name = c.decrypt(sealed)
	return name, isClientName(name)
}

func isToken(text string) bool {
	return strings.HasPrefix(text, clientSign) && len(text) == len(clientSign)+clientEncoding.EncodedLen(tokenSize)
}
