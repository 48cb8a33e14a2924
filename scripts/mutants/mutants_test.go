package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestEveryMutantStillFitsTheCode(t *testing.T) {
	source := tree{root: "../.."}
	for _, m := range mutants {
		if _, err := source.mutate(m); err != nil {
			t.Errorf("%s: %v; make the same fault in the new code, in list.go", m.name, err)
		}
		for _, killer := range m.killers {
			if tests, _ := filepath.Glob(filepath.Join(source.root, killer, "*_test.go")); len(tests) == 0 {
				t.Errorf("%s: %s has no tests", m.name, killer)
			}
		}
	}
}

func TestOnlyATestThatNoticesTheFaultKills(t *testing.T) {
	testkit.Slow(t)
	source := tree{root: t.TempDir()}
	for name, text := range map[string]string{
		"go.mod":              "module sample",
		"values.go":           "package sample\nconst Watched, Ignored = 1, 2",
		"watch/watch_test.go": "package watch\nimport (\"testing\"; \"sample\")\nfunc TestWatched(t *testing.T) { if sample.Watched != 1 { t.Fail() } }",
		"red/red_test.go":     "package red\nimport \"testing\"\nfunc TestRed(t *testing.T) { t.Fail() }",
	} {
		path := filepath.Join(source.root, name)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o600) != nil {
			t.Fatal("can't write", path)
		}
	}
	for _, c := range []struct{ sound, faulty, killer, want string }{
		{"1", "3", "watch", "watch TestWatched"},
		{"2", "3", "watch", "it survived"},
		{"1", "nonsense", "watch", "doesn't compile"},
		{"4", "3", "watch", "0 times"},
		{"1", "3", "red", "fails without the fault too"},
	} {
		killer, err := source.try(t.Context(), mutant{file: "values.go", sound: c.sound, faulty: c.faulty, killers: []string{c.killer}}, true)
		got := killer.String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
