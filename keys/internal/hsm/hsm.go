//go:build cgo && !nopkcs11

package hsm

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"

	"github.com/miekg/pkcs11"
	pkcs11uri "github.com/stefanberger/go-pkcs11uri"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// These are from PKCS #11 3.0, and the library has the names of 2.40.
const (
	edwardsKeyType    = 0x40
	edwardsGeneration = 0x1055
	edwardsSignature  = 0x1057
)

// ed25519Curve is the object identifier 1.3.101.112, in DER.
var ed25519Curve = []byte{0x06, 0x03, 0x2b, 0x65, 0x70}

// A key is a crypto.Signer with one session, in which signatures take turns. One covers thousands of instructions, so
// that is enough.
type key struct {
	uri    uri
	module *pkcs11.Ctx
	public ed25519.PublicKey

	session pkcs11.SessionHandle // zero if there is none
	private pkcs11.ObjectHandle
	pin     string
	// wrongPIN keeps a service from trying a PIN again, which would soon lock the token.
	wrongPIN error
}

// opened has every key by its URI, so that none takes a second session.
var opened = map[string]instruction.Signer{}

// refusedPINs has the PIN that each token has refused since its last login, so that its other keys don't try that too.
var refusedPINs = map[tokenName]string{}

type tokenName struct{ label, serial string }

// Open finds the key that a URI names.
func Open(text string) (instruction.Signer, error) { return open(text, false) }

// Generate makes the key that a URI names, unless there is one.
func Generate(text string) (instruction.Signer, error) { return open(text, true) }

func open(text string, generate bool) (instruction.Signer, error) {
	signer, err := inTurn(func() (instruction.Signer, error) {
		if signer, found := opened[text]; found && !generate {
			return signer, nil
		}
		signer, err := new(key).open(text, generate)
		if err == nil {
			opened[text] = signer
		}
		return signer, err
	})
	if err != nil {
		return signer, fmt.Errorf("the HSM: %w", err)
	}
	return signer, nil
}

func (k *key) open(text string, generate bool) (signer instruction.Signer, err error) {
	k.uri = uri{pkcs11uri.New()}
	if err := k.uri.Parse(text); err != nil {
		return signer, err
	}
	if signer, err = k.uri.owner(); err != nil {
		return signer, err
	}
	if len(k.uri.names()) == 0 {
		return signer, errors.New("the URI must name a key, by object= or id=")
	}
	if err := k.loadModule(); err != nil {
		return signer, err
	}
	if err = k.logIn(); err == nil && generate {
		err = k.generate()
	}
	if err == nil {
		k.private, err = k.findOne(pkcs11.CKO_PRIVATE_KEY)
	}
	if err == nil {
		err = k.readPublic()
	}
	if err != nil {
		k.endSession()
		return signer, err
	}
	if signer.Secret = k; signer.KeyVersion >= instruction.FirstUser {
		signer.KeyVersion = signer.Public().UserNumber()
	}
	return signer, nil
}

func (k *key) loadModule() error {
	path, given := k.uri.GetQueryAttribute("module-path", false)
	if !given {
		return errors.New("the URI must name the maker's library, as in ?module-path=/usr/lib/softhsm/libsofthsm2.so")
	}
	if k.module = pkcs11.New(path); k.module == nil {
		return fmt.Errorf("%s can't be loaded as a PKCS #11 module", path)
	}
	if err := k.module.Initialize(); err != pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED) {
		return err
	}
	return nil
}

func (k *key) logIn() error {
	if k.wrongPIN != nil && !k.hasNewPIN() {
		return k.wrongPIN
	}
	slot, token, err := k.uri.findToken(k.module)
	if err != nil {
		return err
	}
	if hasOwnKeypad := token.Flags&pkcs11.CKF_PROTECTED_AUTHENTICATION_PATH != 0; hasOwnKeypad {
		stopClock()
		defer startClock()
	} else if k.pin == "" {
		stopClock()
		if k.pin, err = k.uri.pin(token.Label); err != nil {
			return err
		}
		startClock()
	}
	name, wrongPIN := tokenName{token.Label, token.SerialNumber}, fmt.Errorf("wrong PIN for the token %q", token.Label)
	if k.pin != "" && k.pin == refusedPINs[name] {
		k.wrongPIN = wrongPIN
		return wrongPIN
	}
	if err := k.uri.spareLastTry(token); err != nil {
		return err
	}
	flags := uint(pkcs11.CKF_SERIAL_SESSION)
	if token.Flags&pkcs11.CKF_WRITE_PROTECTED == 0 {
		flags |= pkcs11.CKF_RW_SESSION
	}
	if k.session, err = k.module.OpenSession(slot, flags); err != nil {
		return err
	}
	switch err = k.module.Login(k.session, pkcs11.CKU_USER, k.pin); err {
	case pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN):
		return nil
	case pkcs11.Error(pkcs11.CKR_PIN_INCORRECT):
		k.wrongPIN, refusedPINs[name] = wrongPIN, k.pin
		k.uri.noteRefusal(token)
		return wrongPIN
	case nil:
		delete(refusedPINs, name)
		k.uri.forgetRefusal(token)
	}
	return err
}

// hasNewPIN reads the PIN's file again, and reports whether that has changed.
func (k *key) hasNewPIN() bool {
	if _, isInFile := k.uri.GetQueryAttribute("pin-source", false); isInFile {
		if pin, err := k.uri.pin(""); err == nil && pin != "" && pin != k.pin {
			k.pin, k.wrongPIN = pin, nil
		}
	}
	return k.wrongPIN == nil
}

func (k *key) endSession() {
	_ = k.module.CloseSession(k.session) // It may be gone already.
	k.session = 0
}

func (k *key) find(attributes ...*pkcs11.Attribute) ([]pkcs11.ObjectHandle, error) {
	if err := k.module.FindObjectsInit(k.session, append(k.uri.names(), attributes...)); err != nil {
		return nil, err
	}
	found, _, err := k.module.FindObjects(k.session, 2)
	return found, errors.Join(err, k.module.FindObjectsFinal(k.session))
}

func (k *key) findOne(class uint) (pkcs11.ObjectHandle, error) {
	found, err := k.find(pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, edwardsKeyType))
	switch {
	case err != nil:
		return 0, err
	case len(found) == 0:
		return 0, errors.New("no Ed25519 key pair fits the URI")
	case len(found) > 1:
		return 0, errors.New("several keys fit the URI")
	}
	return found[0], nil
}

func (k *key) generate() error {
	if found, err := k.find(); err != nil || len(found) > 0 {
		return cmp.Or(err, errors.New("it already has something of that name"))
	}
	set := pkcs11.NewAttribute
	_, _, err := k.module.GenerateKeyPair(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(edwardsGeneration, nil)},
		append(k.uri.names(), set(pkcs11.CKA_TOKEN, true), set(pkcs11.CKA_VERIFY, true), set(pkcs11.CKA_EC_PARAMS, ed25519Curve)),
		append(k.uri.names(), set(pkcs11.CKA_TOKEN, true), set(pkcs11.CKA_SIGN, true),
			set(pkcs11.CKA_PRIVATE, true), set(pkcs11.CKA_SENSITIVE, true), set(pkcs11.CKA_EXTRACTABLE, false)))
	return err
}

func (k *key) readPublic() error {
	public, err := k.findOne(pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return err
	}
	attributes, err := k.module.GetAttributeValue(k.session, public, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return err
	}
	// PKCS #11 3.0 wraps the point in a DER octet string, and 3.1 doesn't.
	if k.public = attributes[0].Value; len(k.public) != ed25519.PublicKeySize {
		k.public = bytes.TrimPrefix(k.public, []byte{0x04, ed25519.PublicKeySize})
	}
	if len(k.public) != ed25519.PublicKeySize {
		return errors.New("the key is not on the curve Ed25519")
	}
	return nil
}

func (k *key) Public() crypto.PublicKey { return k.public }

// Sign tries again in a new session, since an HSM forgets its sessions when it restarts or fails over. Then it restarts the
// module, which need not notice otherwise that a token has returned.
func (k *key) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	message = bytes.Clone(message) // The call may outlive its caller.
	return inTurn(func() ([]byte, error) {
		signature, err := k.sign(message)
		if err != nil {
			signature, err = k.signInNewSession(message)
		}
		if err == nil || k.wrongPIN != nil {
			return signature, err
		}
		if err := k.restartModule(); err != nil {
			return nil, err
		}
		return k.signInNewSession(message)
	})
}

func (k *key) signInNewSession(message []byte) (_ []byte, err error) {
	k.endSession()
	if err := k.logIn(); err != nil {
		return nil, err
	}
	if k.private, err = k.findOne(pkcs11.CKO_PRIVATE_KEY); err != nil {
		return nil, err
	}
	return k.sign(message)
}

// restartModule first ends every key's session, since the module will give their numbers to new ones.
func (k *key) restartModule() error {
	for _, signer := range opened {
		signer.Secret.(*key).endSession()
	}
	_ = k.module.Finalize() // The last restart may have failed after this.
	return k.module.Initialize()
}

// sign checks each signature, since a relay would take a wrong one for a forgery, and turn the desk away.
func (k *key) sign(message []byte) ([]byte, error) {
	if err := k.module.SignInit(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(edwardsSignature, nil)}, k.private); err != nil {
		return nil, err
	}
	signature, err := k.module.Sign(k.session, message)
	if err == nil && !ed25519.Verify(k.public, message, signature) {
		return nil, errors.New("the HSM's signature doesn't fit its public key")
	}
	return signature, err
}
