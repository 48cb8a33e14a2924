// Package keys opens a member's or a user's secret key, wherever it is kept: in a plain file, in an encrypted one, or in
// a hardware security module (HSM). docs/keys.md says how to make each.
//
// For a key that is kept elsewhere, put any crypto.Signer in an instruction.Signer.
package keys

import (
	"fmt"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/keys/internal/hsm"
)

// ErrWrongPassphrase means that a key file is encrypted under another passphrase.
var ErrWrongPassphrase = keyfile.ErrWrongPassphrase

// InHSM reports whether a key's name is a PKCS #11 URI (RFC 7512), and not a file's path.
func InHSM(name string) bool { return strings.HasPrefix(name, "pkcs11:") }

// Open returns the key in a file, or the one that a PKCS #11 URI names. A passphrase, or a PIN that the URI doesn't
// give, comes from systemd's credentials or is asked for at the terminal. An HSM takes a build with cgo.
func Open(name string) (signer instruction.Signer, err error) {
	if InHSM(name) {
		return hsm.Open(name)
	}
	text, _, err := keyfile.Process.Open(name)
	if err != nil {
		return signer, err
	}
	if signer, err = instruction.ParseSigner(text); err != nil {
		return signer, fmt.Errorf("%s: %w", name, err)
	}
	return signer, nil
}

// Parse returns the key in the text of a key file. The passphrase is used only if that is encrypted.
func Parse(text []byte, passphrase string) (signer instruction.Signer, err error) {
	if keyfile.IsEncrypted(text) {
		if text, err = keyfile.Decrypt(text, passphrase); err != nil {
			return signer, err
		}
	}
	return instruction.ParseSigner(text)
}

// GenerateInHSM has an HSM make the key that a PKCS #11 URI names, so that it can never leave. It replaces none.
func GenerateInHSM(uri string) (instruction.Signer, error) { return hsm.Generate(uri) }
