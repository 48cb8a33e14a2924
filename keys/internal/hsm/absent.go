//go:build !cgo || nopkcs11

package hsm

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// The build tag nopkcs11 is for a program that is linked statically, which could not load an HSM's module. It gains
// nothing else, and so is off by default. See journal/keys.md.

// Open fails, since this build can't load a module.
func Open(string) (instruction.Signer, error) {
	return instruction.Signer{}, errors.New("this build can't load a PKCS #11 module: use the release's hsm/tidewater, or build with cgo")
}

// Generate fails as Open does.
func Generate(uri string) (instruction.Signer, error) { return Open(uri) }
