//go:build cgo && !nopkcs11

package hsm

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/miekg/pkcs11"

	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A token locks after a few wrong PINs, and says when only one try is left. A job that is restarted with an old PIN
// would spend that too. So the last try is only for a PIN that is typed, or for a file that has changed since this
// machine saw it refused. The note of that is in the cache, and without one the try is kept.

// spareLastTry fails if logging in might lock the token.
func (u uri) spareLastTry(token pkcs11.TokenInfo) error {
	_, isInURI := u.GetQueryAttribute("pin-value", false)
	_, isInFile := u.pinFile()
	if token.Flags&pkcs11.CKF_USER_PIN_FINAL_TRY == 0 || token.Flags&pkcs11.CKF_PROTECTED_AUTHENTICATION_PATH != 0 || !isInURI && !isInFile {
		return nil
	}
	if note, version := u.refusalNote(token); note != "" {
		if refused, err := os.ReadFile(note); err == nil && string(refused) != version {
			return nil
		}
	}
	return fmt.Errorf("one more wrong PIN would lock the token %q, so this one was not tried: correct its file, or run this once at a terminal with no PIN in the URI", token.Label)
}

func (u uri) noteRefusal(token pkcs11.TokenInfo) {
	if note, version := u.refusalNote(token); note != "" && os.MkdirAll(filepath.Dir(note), 0o700) == nil {
		_ = durable.WriteFile(note, []byte(version)) // Without the note, the last try is kept.
	}
}

// forgetRefusal is for a PIN that has worked. The note would else make its file count as corrected for ever.
func (u uri) forgetRefusal(token pkcs11.TokenInfo) {
	if note, _ := u.refusalNote(token); note != "" {
		_ = os.Remove(note) // Usually there is none.
	}
}

// refusalNote returns the path of the note about the PIN's file, and that file's present version, which tells nothing of
// the PIN. The path is empty unless the URI names a file: systemd writes a credential afresh at each start.
func (u uri) refusalNote(token pkcs11.TokenInfo) (path, version string) {
	_, isInURI := u.GetQueryAttribute("pin-value", false)
	_, isNamed := u.GetQueryAttribute("pin-source", false)
	source, _ := u.pinFile()
	cache, noCache := os.UserCacheDir()
	file, noFile := os.Stat(source)
	if isInURI || !isNamed || noCache != nil || noFile != nil {
		return "", ""
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", token.Label, token.SerialNumber, source))
	return filepath.Join(cache, "tidewater", "refused-pins", fmt.Sprintf("%x", name[:8])), fmt.Sprint(file.ModTime().UnixNano())
}
