package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
)

func TestCurlSendsATokenOnlyToItsNode(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this needs curl")
	}
	chain, expect := openDesk(t)
	own, other := chain.Nodes[0].Address, chain.Nodes[1].Address
	settings := expect("token --curl --key 1.key --node "+own, "pinnedpubkey", "")
	curl := func(settings, host string) (string, error) {
		clitest.WriteText(t, ".", "node.curl", settings)
		said, err := exec.CommandContext(t.Context(), "curl", "-sS", "--noproxy", "*", "--config", "node.curl", "-H", "Content-Type: application/json", "-d", "{}",
			"https://"+host+"/tidewater.v1.DeskService/ListPositions").CombinedOutput()
		return string(said), err
	}
	const name = "validator.tidewater.invalid"
	if said, err := curl(settings, name); err != nil || !strings.Contains(said, apitest.Bond) {
		t.Errorf("its own node: %v: %s", err, said)
	}
	for host, settings := range map[string]string{name: strings.Replace(settings, own, other, 1), other: settings} {
		if said, err := curl(settings, host); err == nil || !strings.Contains(said, "pinned") {
			t.Errorf("another node at %s: %v: %s", host, err, said)
		}
	}
}
