package config

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/must"
)

func TestAKeyringGrowsInOrderAndDoesNotMissDestroyedKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "validator.key")
	want := []ValidatorKey{{Vote: NewSeed(), Network: NewSeed()}}
	must.Succeed(t, want[0].Write(path))
	must.Succeed(t, os.WriteFile(path+".2.77.unfinished", []byte("{"), 0o600))
	for range 10 {
		key, _, err := AddValidatorKey(path)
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
