// Package access holds how a desk and a node prove to each other who they are:
// the node by its network key in the TLS handshake, a member by a signed token.
// It also holds how both compare the time of a call with the chain's.
package access

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxTokenLife bounds the harm of a token that leaks.
const MaxTokenLife = 24 * time.Hour

const tokenDomain = "tidewater token 1\x00"

// A Token lets its bearer read one member's affairs at one node for a while. The token names the node, so that the node
// can't use the token at other nodes.
type Token struct {
	Member     uint64
	KeyVersion uint64
	Validator  stake.Index
	// Expiry is in Unix milliseconds.
	Expiry uint64
	// Subject is not in the token's text. It is the member that a supervisor's call names in SubjectHeader, or nil.
	Subject *uint64

	signature [ed25519.SignatureSize]byte
}

// SubjectHeader names the member that a supervisor reads.
const SubjectHeader = "Tidewater-Member"

// Whose returns the member whose affairs the call reads.
func (t Token) Whose() uint64 {
	if t.Subject != nil {
		return *t.Subject
	}
	return t.Member
}

// NewToken returns the text of a token.
func NewToken(chainID chain.Hash, signer instruction.Signer, validator stake.Index, expiry time.Time) (string, error) {
	token := Token{Member: signer.Member, KeyVersion: signer.KeyVersion, Validator: validator, Expiry: uint64(expiry.UnixMilli())}
	signature, err := signer.SignMessage(token.message(chainID))
	if err != nil {
		return "", err
	}
	return base64.RawURLEncoding.EncodeToString(append(token.appendClaims(nil), signature[:]...)), nil
}

// ParseToken reads a token's text, and checks nothing else.
func ParseToken(text string) (Token, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(data)
	token := Token{Member: r.Uint64(), KeyVersion: r.Uint64(), Validator: stake.Index(r.Uint32()), Expiry: r.Uint64()}
	r.Fill(token.signature[:])
	if err != nil || r.Finish() != nil {
		return Token{}, errors.New("not a token made by `tidewater token`")
	}
	return token, nil
}

// Check says why the token is not good at this node now, given its member's key.
func (t Token) Check(chainID chain.Hash, key instruction.Key, validator stake.Index, now time.Time) error {
	switch {
	case !ed25519.Verify(key[:], t.message(chainID), t.signature[:]):
		return errors.New("the token has a wrong signature, or is for another chain")
	case t.Validator != validator:
		return fmt.Errorf("the token is for validator %d, and this is validator %d", t.Validator, validator)
	case t.Expiry < uint64(now.UnixMilli()):
		return errors.New("the token has expired")
	case t.Expiry > uint64(now.Add(MaxTokenLife).UnixMilli()):
		return fmt.Errorf("the token lasts longer than %v", MaxTokenLife)
	}
	return nil
}

func (t Token) message(chainID chain.Hash) []byte {
	return t.appendClaims(append([]byte(tokenDomain), chainID[:]...))
}

func (t Token) appendClaims(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, t.Member), t.KeyVersion)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(out, uint32(t.Validator)), t.Expiry)
}

// BytesOnlyHeader is an HTTP header. With any value, it asks a node to send only the canonical bytes of things such as
// receipts, and to leave out the decoded fields that it normally adds.
const BytesOnlyHeader = "Tidewater-Bytes-Only"
