package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAProfileFillsInOnlyWhatTheCommandLineLeavesOpen(t *testing.T) {
	p := must.Get(parseProfile([]byte("\ufeffkey = 'desk.key'\r\ngenesis = '/net/genesis.json'\r\nnode = ['a:1', 'b:1']\r\n"), "/home"))
	for line, want := range map[string]string{
		"positions":                   "/home/desk.key /net/genesis.json [a:1,b:1]",
		"pay --key other.key":         "[other.key] /net/genesis.json [a:1,b:1]",
		"positions --addresses a.csv": "/home/desk.key /net/genesis.json []",
		"positions --genesis test":    "/home/desk.key test []",
		"cosign":                      " /net/genesis.json [a:1,b:1]",
	} {
		command, flags, _ := newRootCommand().Find(strings.Fields(line))
		must.Succeed(t, command.ParseFlags(flags))
		must.Succeed(t, p.fillIn(command))
		if got := fmt.Sprint(command.Flag("key").Value, command.Flag("genesis").Value, command.Flag("node").Value); got != want {
			t.Errorf("%s: got %s", line, got)
		}
	}
	if _, err := parseProfile([]byte("```toml"), ""); err == nil || !strings.HasPrefix(err.Error(), "line 1: toml: invalid") {
		t.Errorf("a line that has no setting gives %v", err)
	}
	if _, err := parseProfile([]byte("kee = 'x'"), ""); err == nil || err.Error() != "kee: no such setting" {
		t.Errorf("a mistyped setting gave %v", err)
	}
}
