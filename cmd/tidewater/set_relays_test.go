package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// holdersOf returns the numbers of a devnet's validators that have a text on their disk or in their log.
func holdersOf(dir, text string) string {
	var holders []string
	filepath.WalkDir(dir+"/validators", func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
				holders = append(holders, strings.Split(must.Get(filepath.Rel(dir, path)), "/")[1])
			}
		}
		return nil
	})
	slices.Sort(holders)
	return strings.Join(slices.Compact(holders), " ")
}

func TestOnlyApprovedValidatorsEverHoldAnInstruction(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	clitest.WriteText(t, dir, "stakes.txt", "20\n20\n20\n20\n22\n3\n")
	startDevnet(t, dir, "--stake stakes.txt --approved-relays 0,1,2,3 --block-interval 500ms --round-trips 0s")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	plant := func(ref, holders string) {
		succeed("transfer --key members/2.key --from 2/1 --to 3/1 --isin XS0000000017 --quantity 1 --ref " + ref)
		waitFor(t, func() bool { return len(holdersOf(dir, ref)) >= len(holders) }, func() string { return ref + " is only with " + holdersOf(dir, ref) })
		succeed("void --key members/2.key --ref " + strings.ToLower(ref)) // Whoever else would get the block has by now.
		if got := holdersOf(dir, ref); got != holders {
			t.Errorf("%s is with the validators %s, and not %s", ref, got, holders)
		}
	}
	plant("PLANTED-1", "0 1 2 3")
	clitest.Self.Fail(t, dir, "set-stake --key members/1.key --ref G-1 4=40", "80 of 123, which is 65.04% of stake")
	succeed("set-stake --key members/1.key --ref G-2 4=1 5=25")
	succeed("governance --wait")
	plant("PLANTED-2", "0 1 2 3")
	clitest.Self.Fail(t, dir, "set-relays --key members/1.key --ref G-3 0 1 2 4", "61 of 106")
	if shown := succeed("set-relays --key members/1.key --ref G-4 5 1 2 3"); !strings.Contains(shown, "observers=false") {
		t.Errorf("a devnet allows observers, and the operator is told only:\n%s", shown)
	}
	if shown := strings.Join(strings.Fields(succeed("governance --wait")), " "); !strings.Contains(shown, "approved relays 1 2 3 5") {
		t.Error(shown)
	}
	succeed("void --key members/2.key --ref after-the-change")
	plant("PLANTED-3", "1 2 3 5") // Validator 0 was an archive.
	if holders := holdersOf(dir, "PLANTED"); strings.Contains(holders, "4") {
		t.Errorf("the validators %s have read something", holders)
	}
}

func TestFoundersNameWhoMayKeepALedger(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "", 20, 20, 20, 24)
	rows := strings.Fields(string(must.Get(os.ReadFile(dir + "/validators.csv"))))
	approve := func(flags ...any) {
		clitest.WriteText(t, dir, "validators.csv", fmt.Sprintf(strings.Join(rows, ",%s\n")+",%s\n", append([]any{"may_relay"}, flags...)...))
	}
	const found = "genesis --name test --validators validators.csv --members members.csv --out approved"
	approve("no", "", "", "")
	clitest.Self.Fail(t, dir, found, "true for no validator")
	approve("true", "true", "false", "")
	clitest.Self.Fail(t, dir, found, "40 of 84")
	approve("TRUE", "yes", "true", "")
	if output := clitest.Self.Succeed(t, dir, found); !strings.Contains(output, "relays: v") || strings.Contains(output, "v3") {
		t.Error(output)
	}
}
