// Package portfolio is how the chain commits to each member's positions, so that a statement of them can be proven.
// docs/specification/receipts.md specifies the same bytes.
//
// At each checkpoint a member's positions are encoded as one list. A tree has a leaf for each member, with the list's
// hash and a secret salt, and later blocks' state hashes cover the tree's root.
package portfolio

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// AssetCode reads a valid ISIN or currency as a number in base 36.
func AssetCode(name string) uint64 {
	var code uint64
	for ; len(name) >= 4; name = name[4:] {
		digits := binary.LittleEndian.Uint32([]byte(name[:4]))
		digits -= 0x30303030 + 7*(digits>>6&0x01010101)
		pairs := digits&0x00ff00ff*36 + digits>>8&0x00ff00ff
		code = code*(36*36*36*36) + uint64(pairs&0xffff*(36*36)+pairs>>16)
	}
	for i := range len(name) {
		code = code*36 + uint64(name[i]-'0'-7*(name[i]>>6)) // 'A' is 7 past the digits
	}
	return code
}

// AssetName is the inverse of AssetCode.
func AssetName(code uint64) string { return strings.ToUpper(strconv.FormatUint(code, 36)) }

// AppendPosition appends the next position of a list. The account is empty if it is that of the position before.
func AppendPosition[Text string | []byte](list []byte, account Text, asset, quantity uint64) []byte {
	if len(account) == 0 {
		list = append(list, 0)
	} else {
		list = wire.AppendBytes(list, account)
	}
	return wire.AppendUvarint(binary.BigEndian.AppendUint64(list, asset), quantity)
}

// A Leaf says what one member held after one block.
type Leaf struct {
	// Salt keeps those who see the leaf's hash from testing guesses at the positions.
	Salt                 [16]byte
	Height, Time, Member uint64
	// List is the SHA-256 of the encoded positions.
	List merkle.Hash
}

// Hash returns the leaf's hash in the tree.
func (l Leaf) Hash() merkle.Hash {
	contents, _ := binary.Append(nil, binary.BigEndian, l) // Can't fail: every field has a fixed size.
	return merkle.Leaf(contents)
}
