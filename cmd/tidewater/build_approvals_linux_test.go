package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestNoBuildIsAdmittedOnAnApprovalThatIsVoid(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 1 --block-interval 200ms --round-trips 0s")
	drafted := clitest.Self.Succeed(t, dir, "build approve --key members/1.key --ref B-1 --urgent --draft fix.draft "+must.Get(release.Build()))
	clitest.Self.Succeed(t, dir, "void --key members/1.key --ref "+regexp.MustCompile(`(?m)^ref +(\S+)`).FindStringSubmatch(drafted)[1])
	if output, err := clitest.Self.Command(t, dir, "build", "admit", "fix.draft", "--home", "validators/0").CombinedOutput(); err == nil || !strings.Contains(string(output), "voided") {
		t.Errorf("after the void: %s", output)
	}
}

func TestAnUrgentFixThatIsDraftedOfflineBarsNoFirstBuild(t *testing.T) {
	network := apitest.Start(t, 2)
	deskFor(t, network)
	const approve = "build approve 0.4.1+bbbbbbb --urgent --after 0 --key 0.key --draft fix.draft"
	if _, err := runLine(t.Context(), approve); err != nil { // It may refuse, if it names the step.
		if !strings.Contains(err.Error(), "--keep") {
			t.Fatal(err)
		}
		must.Get(runLine(t.Context(), approve+" --keep 0.4.0+aaaaaaa"))
	}
	founded := must.Get(epoch.NewHistory(network.Genesis, chain.BLS())).Latest()
	draft := must.Get(drafts.ParseDraft(must.Get(os.ReadFile("fix.draft")), founded))
	amended := *founded
	amended.Builds = must.Get(draft.Amendment().Terms.(*epoch.SetBuilds).After(founded))
	if first := (epoch.Build{Name: "0.4.0+aaaaaaa", IsFirst: true}); founded.Clears(0, first) == epoch.Barred {
		t.Fatal("a first build doesn't count at the founding")
	} else if amended.Clears(0, first) == epoch.Barred {
		t.Error("once the fix is approved, the build that every relay has is barred")
	}
}
