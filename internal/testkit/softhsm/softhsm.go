// Package softhsm gives tests an HSM, which SoftHSM2 keeps in a directory.
package softhsm

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A Token is an empty token.
type Token struct {
	// Config is the file that SOFTHSM2_CONF must name when a process first loads the module.
	Config string
	// PINFile holds the PIN.
	PINFile string
	// Directory holds the token itself.
	Directory string
}

var module = cmp.Or(os.Getenv("SOFTHSM2_MODULE"), "/usr/lib/softhsm/libsofthsm2.so")

// New makes a token, or skips the test if SoftHSM2 is not installed.
func New(t testing.TB) Token {
	if _, err := exec.LookPath("softhsm2-util"); err != nil {
		t.Skip("needs SoftHSM2")
	}
	dir := t.TempDir()
	token := Token{Config: filepath.Join(dir, "softhsm2.conf"), PINFile: filepath.Join(dir, "pin"), Directory: t.TempDir()}
	must.Succeed(t, os.WriteFile(token.Config, []byte("directories.tokendir = "+token.Directory+"\nlog.level = ERROR\n"), 0o600))
	must.Succeed(t, os.WriteFile(token.PINFile, []byte("246810\n"), 0o600))
	command := exec.Command("softhsm2-util", "--init-token", "--free", "--label", "desk", "--pin", "246810", "--so-pin", "13579135")
	command.Env = append(os.Environ(), "SOFTHSM2_CONF="+token.Config)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return token
}

// URI names a key in the token. owner is the rest of the query, such as x-member=7.
func (t Token) URI(object, owner string) string {
	return "pkcs11:token=desk;object=" + object + "?module-path=" + module + "&pin-source=" + t.PINFile + "&" + owner
}
