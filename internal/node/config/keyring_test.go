package config

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAKeyringGrowsInOrderAndDoesNotMissDestroyedKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "validator.key")
	want := []ValidatorKey{{Vote: NewSeed(), Network: NewSeed()}}
	must.Succeed(t, want[0].Write(path))
	must.Succeed(t, os.WriteFile(path+".2.77.unfinished", []byte("{"), 0o600))
	for range 10 {
		key, _, err := AddValidatorKey(path, 7)
		must.Succeed(t, err)
		want = append(want, key)
	}
	must.Succeed(t, os.Remove(path))
	if got, err := ReadKeyring(path); !slices.Equal(got, want[1:]) {
		t.Errorf("got %d keys, %v", len(got), err)
	}
	if _, err := ReadKeyring(path + "-other"); !os.IsNotExist(err) {
		t.Errorf("for no keys at all, got %v", err)
	}
}

// Only root can give a file away. For anyone else, all keys are their own.
func TestANewKeyBelongsToTheOwnerOfTheLast(t *testing.T) {
	path, owner := filepath.Join(t.TempDir(), "validator.key"), cmp.Or(os.Geteuid(), 65534)
	must.Succeed(t, ValidatorKey{}.Write(path))
	must.Succeed(t, os.Chown(path, owner, -1))
	_, added, err := AddValidatorKey(path, 7)
	must.Succeed(t, err)
	if got := must.Get(os.Stat(added)).Sys().(*syscall.Stat_t).Uid; int(got) != owner {
		t.Errorf("the validator's user is %d, and its new key belongs to %d", owner, got)
	}
}

func TestANewKeyGetsThePassphraseOfTheLast(t *testing.T) {
	testkit.Slow(t)
	dir := t.TempDir()
	t.Setenv("CREDENTIALS_DIRECTORY", dir)
	must.Succeed(t, os.WriteFile(filepath.Join(dir, keyfile.PassphraseCredential), []byte("neap tide\n"), 0o400))
	path, first := filepath.Join(t.TempDir(), "validator.key"), ValidatorKey{Vote: NewSeed(), Network: NewSeed()}
	must.Succeed(t, WriteKey(first, path, "neap tide"))
	second, file, err := AddValidatorKey(path, 3)
	must.Succeed(t, err)
	if !keyfile.IsEncrypted(must.Get(os.ReadFile(file))) || !slices.Equal(must.Get(ReadKeyring(path)), []ValidatorKey{first, second}) {
		t.Error("the new key is plain, or the keyring is not the two")
	}
}
