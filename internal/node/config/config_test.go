package config

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestHomeRoundTrip(t *testing.T) {
	dir := t.TempDir()
	want := Default()
	want.Paths.Genesis = "/shared/genesis.json"
	want.History.Archive = true
	want.Log.Level = slog.LevelWarn
	if err := want.Write(dir); err != nil {
		t.Fatal(err)
	}
	got, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if got.Paths.Genesis != want.Paths.Genesis || got.Paths.Data != filepath.Join(dir, "data") || got.Ledger.Data != filepath.Join(dir, "ledger") {
		t.Errorf("paths = %+v", got.Paths)
	}
	got.Paths, got.Ledger.Data = want.Paths, want.Ledger.Data
	if !reflect.DeepEqual(got, want) {
		t.Errorf("loaded %+v, want %+v", got, want)
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for text, field := range map[string]string{
		"[listen]\npeer = 'nowhere'":       "listen.peer",
		"[listen]\nadmin = '0.0.0.0:7402'": "listen.admin",
		"[listen]\nport = 1":               "listen.port",
		"[paths]\ndata = ''":               "paths.data",
		"[history]\nkeep_blocks = 1":       "history.keep_blocks",
		"[history]\narchive = 'yes'":       "history.archive",
		"[tls]\nkey = 'api.key'":           "tls",
		"[log]\nlevel = 'loud'":            "log.level",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("%q: error %v does not name %s", text, err, field)
		}
	}
}

func TestAddresses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "addresses.csv")
	want := []Address{{Peer: "one:7400", API: "https://one:7401"}, {Peer: "two:7400", Ledger: "three:7403"}}
	if err := WriteAddresses(path, want); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadAddresses(path); err != nil || !slices.Equal(got, want) {
		t.Errorf("read %v, %v", got, err)
	}
	if _, err := parseAddresses([]byte("validator,peer,api\n1,one:7400,\n")); err == nil {
		t.Error("accepted a list that skips validator 0")
	}
}

func TestKeyFiles(t *testing.T) {
	dir := t.TempDir()
	validatorPath, memberPath := filepath.Join(dir, "validator.key"), filepath.Join(dir, "member.key")
	validator, member := ValidatorKey{Vote: NewSeed(), Network: NewSeed()}, MemberKey{Version: 2, Signing: NewSeed()}
	if validator.Write(validatorPath) != nil || member.Write(memberPath) != nil {
		t.Fatal("could not write the keys")
	}
	if got, err := ReadValidatorKey(validatorPath); err != nil || got != validator {
		t.Errorf("the validator's key changed: %v", err)
	}
	if got, err := ReadMemberKey(memberPath); err != nil || got != member {
		t.Errorf("the member's key changed: %v", err)
	}
	if validator.Write(validatorPath) == nil {
		t.Error("replaced a key")
	}
	if _, err := ReadValidatorKey(memberPath); err == nil {
		t.Error("took a member's key for a validator's")
	}
	if err := os.Chmod(memberPath, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadMemberKey(memberPath); err == nil {
		t.Error("accepted a key that others can read")
	}
}

func TestSecretsAreNeverShown(t *testing.T) {
	show := func(key MemberKey) string {
		var shown bytes.Buffer
		fmt.Fprintf(&shown, "%v %+v %#v %x %d", key, key, key, key, key)
		noTime := &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		}}
		slog.New(slog.NewJSONHandler(&shown, noTime)).Info("", "key", key)
		slog.New(slog.NewTextHandler(&shown, noTime)).Info("", "key", key)
		return shown.String()
	}
	if one, other := show(MemberKey{Signing: NewSeed()}), show(MemberKey{Signing: NewSeed()}); one != other {
		t.Errorf("output depends on the secret:\n%s\n%s", one, other)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("[listen]\npeer = 'host:1'"))
	f.Add([]byte("validator,peer,api\n0,host:1,https://host:2\n"))
	f.Add([]byte(`{"kind":"member","member":1,"signing_secret":"00"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		parse(text)
		parseAddresses(text)
		parseMemberKey(text)
		parseValidatorKey(text)
	})
}

func TestTheTLSKeyMustBePrivateToo(t *testing.T) {
	dir, home := t.TempDir(), Default()
	home.TLS = TLS{Certificate: "api.crt", Key: "api.key"}
	key := filepath.Join(dir, home.TLS.Key)
	if err := errors.Join(home.Write(dir), os.WriteFile(key, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(dir); err != nil {
		t.Error(err)
	}
	os.Chmod(key, 0o640)
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "other users") {
		t.Errorf("a key that its group can read gives %v", err)
	}
}
