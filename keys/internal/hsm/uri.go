//go:build cgo && !nopkcs11

package hsm

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/miekg/pkcs11"
	pkcs11uri "github.com/stefanberger/go-pkcs11uri"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
)

// pinCredential is the name of the PIN among a systemd unit's credentials.
const pinCredential = "tidewater.pin"

// A uri names a module, one of its tokens, a key in that, and whose key it is. It may hold a PIN, so no error quotes it.
type uri struct{ *pkcs11uri.Pkcs11URI }

// owner returns the signer that the URI names, without its key.
func (u uri) owner() (signer instruction.Signer, err error) {
	member, _ := u.GetQueryAttribute("x-member", false)
	if signer.Member, err = strconv.ParseUint(member, 10, 64); err != nil {
		return signer, errors.New("the URI must say whose key it is, as in ?x-member=7")
	}
	if version, given := u.GetQueryAttribute("x-version", false); version == "user" {
		signer.KeyVersion = instruction.FirstUser // Its key decides which.
	} else if given {
		if signer.KeyVersion, err = strconv.ParseUint(version, 10, 64); err != nil {
			return signer, errors.New("the URI's x-version must be a whole number, or the word user")
		}
	}
	return signer, nil
}

func (u uri) pin(token string) (string, error) {
	if pin, given := u.GetQueryAttribute("pin-value", false); given {
		return pin, nil
	}
	switch path, found := u.pinFile(); {
	case found:
		return keyfile.ReadSecret(path)
	case keyfile.CanAsk():
		return keyfile.Ask("PIN of " + token)
	}
	return "", errors.New("it needs a PIN: give pin-source=FILE in the URI or the systemd credential " + pinCredential + ", or run this at a terminal")
}

func (u uri) pinFile() (path string, found bool) {
	if path, found = u.GetQueryAttribute("pin-source", false); found {
		return strings.TrimPrefix(path, "file:"), true
	}
	return keyfile.Credential(pinCredential)
}

// findToken returns the one token that the URI fits. To try a PIN on any other could lock that one.
func (u uri) findToken(module *pkcs11.Ctx) (slot uint, token pkcs11.TokenInfo, err error) {
	slots, err := module.GetSlotList(true)
	if err != nil {
		return 0, token, err
	}
	fitting := 0
	for _, each := range slots {
		if info, err := module.GetTokenInfo(each); err == nil && info.Flags&pkcs11.CKF_TOKEN_INITIALIZED != 0 && u.fits(each, info) {
			slot, token, fitting = each, info, fitting+1
		}
	}
	if fitting != 1 {
		return 0, token, fmt.Errorf("%d tokens fit the URI, and one must", fitting)
	}
	return slot, token, nil
}

func (u uri) fits(slot uint, token pkcs11.TokenInfo) bool {
	for name, value := range map[string]string{
		"token": token.Label, "serial": token.SerialNumber, "model": token.Model, "manufacturer": token.ManufacturerID, "slot-id": fmt.Sprint(slot),
	} {
		if wanted, given := u.GetPathAttribute(name, false); given && wanted != value {
			return false
		}
	}
	return true
}

// names returns the attributes by which both halves of the key are known.
func (u uri) names() (attributes []*pkcs11.Attribute) {
	for name, kind := range map[string]uint{"object": pkcs11.CKA_LABEL, "id": pkcs11.CKA_ID} {
		if value, given := u.GetPathAttribute(name, false); given {
			attributes = append(attributes, pkcs11.NewAttribute(kind, value))
		}
	}
	return attributes
}
