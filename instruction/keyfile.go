package instruction

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
)

// ParseSigner reads the text of a member's plain key file. Its errors never quote the file. Package keys also reads
// encrypted files, and keys in an HSM.
func ParseSigner(text []byte) (Signer, error) {
	var file struct {
		Kind    string  `json:"kind"`
		Member  *uint64 `json:"member"`
		Version uint64  `json:"version"`
		Secret  string  `json:"signing_secret"`
	}
	if bytes.Contains(text, []byte("AGE ENCRYPTED FILE")) {
		return Signer{}, errors.New("the key file is encrypted: read it with keys.Open or keys.Parse")
	}
	if json.Unmarshal(text, &file) != nil {
		return Signer{}, errors.New("not a key file made by `tidewater keygen`")
	}
	seed, err := hex.DecodeString(file.Secret)
	switch {
	case file.Kind != "member":
		return Signer{}, errors.New("kind: expected the member's key")
	case file.Member == nil:
		return Signer{}, errors.New("member: missing")
	case err != nil || len(seed) != ed25519.SeedSize:
		return Signer{}, fmt.Errorf("signing_secret: must be %d hexadecimal digits", 2*ed25519.SeedSize)
	}
	return Signer{Member: *file.Member, KeyVersion: file.Version, Secret: ed25519.NewKeyFromSeed(seed)}, nil
}
