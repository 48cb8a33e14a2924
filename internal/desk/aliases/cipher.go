package aliases

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"math/big"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Both ciphers are deterministic, since a repeat and the other side of a trade must give the same terms. Both hide a name's
// length. docs/specification/aliases.md has the bytes.
const (
	// MaxAccount and MaxClient are the longest names that fit, in bytes.
	MaxAccount, MaxClient = 24, 39

	accountSign, clientSign = "A.", "C."
	half, rounds            = MaxAccount / 2, 8
	hashSize                = 12
)

func derive(secret []byte, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, "tidewater aliases "+purpose, 32) // Can't fail for so short a key.
	return key
}

func newAES(secret []byte, purpose string) cipher.Block {
	block, _ := aes.NewCipher(derive(secret, purpose))
	return block
}

// An accountCipher is a Feistel network over AES. An identifier has no room for a tag, but few blocks decrypt to printable text.
type accountCipher struct{ cipher.Block }

func (c accountCipher) round(block *[MaxAccount]byte, number int) {
	changed, other := block[number%2*half:][:half], block[(number+1)%2*half:][:half]
	mask := [aes.BlockSize]byte{aes.BlockSize - 1: byte(number)}
	copy(mask[:], other)
	c.Encrypt(mask[:], mask[:])
	subtle.XORBytes(changed, changed, mask[:half])
}

func (c accountCipher) seal(name string) string {
	var block [MaxAccount]byte
	copy(block[:], name)
	for number := range rounds {
		c.round(&block, number)
	}
	digits := new(big.Int).SetBytes(block[:]).Text(62)
	return accountSign + strings.Repeat("0", instruction.MaxAccountIDLength-len(accountSign)-len(digits)) + digits
}

func (c accountCipher) open(alias string) (name string, ok bool) {
	if !IsAlias(alias) {
		return "", false
	}
	number, _ := new(big.Int).SetString(alias[len(accountSign):], 62)
	if number.BitLen() > 8*MaxAccount {
		return "", false
	}
	var block [MaxAccount]byte
	number.FillBytes(block[:])
	for number := rounds - 1; number >= 0; number-- {
		c.round(&block, number)
	}
	name = strings.TrimRight(string(block[:]), "\x00")
	return name, instruction.CheckAccountID(name) == nil
}

// IsAlias reports whether an identifier has the form of one.
func IsAlias(id string) bool {
	isOdd := func(r rune) bool { return (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') }
	return len(id) == instruction.MaxAccountIDLength && strings.HasPrefix(id, accountSign) && !strings.ContainsFunc(id[len(accountSign):], isOdd)
}

// A clientCipher is two firms'. It gives a keyed hash of the name, and then the name encrypted with that hash as its nonce.
type clientCipher struct {
	hashKey []byte
	block   cipher.Block
}

func newClientCipher(shared []byte) *clientCipher {
	return &clientCipher{derive(shared, "client hash"), newAES(shared, "client text")}
}

var clientEncoding = base64.RawURLEncoding.Strict()

func (c *clientCipher) hash(padded []byte) []byte {
	mac := hmac.New(sha256.New, c.hashKey)
	mac.Write(padded)
	return mac.Sum(nil)[:hashSize]
}

func (c *clientCipher) mask(hash, text []byte) {
	var nonce [aes.BlockSize]byte
	copy(nonce[:], hash)
	cipher.NewCTR(c.block, nonce[:]).XORKeyStream(text, text)
}

func (c *clientCipher) seal(name string) string {
	text := make([]byte, MaxClient)
	copy(text, name)
	hash := c.hash(text)
	c.mask(hash, text)
	return clientSign + clientEncoding.EncodeToString(append(hash, text...))
}

func (c *clientCipher) open(token string) (name string, ok bool) {
	if !isToken(token) {
		return "", false
	}
	sealed, err := clientEncoding.DecodeString(token[len(clientSign):])
	if err != nil || len(sealed) != hashSize+MaxClient {
		return "", false
	}
	hash, text := sealed[:hashSize], sealed[hashSize:]
	c.mask(hash, text)
	return strings.TrimRight(string(text), "\x00"), hmac.Equal(hash, c.hash(text))
}

func isToken(text string) bool {
	return strings.HasPrefix(text, clientSign) && len(text) == len(clientSign)+clientEncoding.EncodedLen(hashSize+MaxClient)
}
