package keyfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func save(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAPassphraseIsTheSameHoweverItsFileWasSaved(t *testing.T) {
	for _, text := range []string{"é 1", "é 1\n", "é 1\r\n\r\n", "\ufeffé 1\r\n", "\xff\xfe\xe9\x00 \x001\x00\r\x00\n\x00"} {
		if got, err := ReadSecret(save(t, "p", text)); got != "é 1" || err != nil {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	if _, err := (&Passphrases{Files: []string{save(t, "p", "\n")}}).New("k"); err == nil {
		t.Error("an empty file was taken for no passphrase")
	}
}

func TestOnlyTheRightPassphraseOpensAKey(t *testing.T) {
	testkit.Slow(t)
	text := string(must.Get(Encrypt([]byte("the secret"), "right")))
	key, right, wrong := save(t, "k", text), save(t, PassphraseCredential, "right\n"), save(t, "p", "wrong\n")
	opens := func(p *Passphrases, path string) {
		t.Helper()
		if plain, passphrase, err := p.Open(path); string(plain) != "the secret" || passphrase != "right" {
			t.Errorf("got %q by %q, %v", plain, passphrase, err)
		}
	}
	opens(&Passphrases{Files: []string{wrong, right}}, save(t, "k", strings.ReplaceAll(text, "\n", "\r\n")))
	if _, _, err := (&Passphrases{Files: []string{wrong}}).Open(key); !errors.Is(err, ErrWrongPassphrase) {
		t.Errorf("with the wrong one: %v", err)
	}
	if _, _, err := new(Passphrases).Open(key); err == nil || !strings.Contains(err.Error(), "--passphrase-file") {
		t.Errorf("with none: %v", err)
	}
	if _, err := Decrypt([]byte(text[:100]), "right"); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("cut short: %v", err)
	}
	t.Setenv(credentialsVariable, filepath.Dir(right))
	opens(new(Passphrases), key)
}

func TestARunningProgramFollowsANewPassphrase(t *testing.T) {
	testkit.Slow(t)
	p := &Passphrases{Files: []string{save(t, "p", "old")}}
	must.Get(p.New("k"))
	must.Succeed(t, os.WriteFile(p.Files[0], []byte("new"), 0o600))
	if plain, _, err := p.Open(save(t, "k", string(must.Get(Encrypt([]byte("the secret"), "new"))))); string(plain) != "the secret" {
		t.Error(err)
	}
}
