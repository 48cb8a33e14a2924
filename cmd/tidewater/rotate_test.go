package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestARepeatedRotationBringsNoOldAddressBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 1 --block-interval 250ms")
	const moveTo = "rotate-keys --home validators/0 --keep-keys --region "
	refused := func(line string) (advice string) {
		said, err := clitest.Self.Command(t, dir, strings.Fields(line)...).CombinedOutput()
		if advice = regexp.MustCompile(` --after \d+`).FindString(string(said)); err == nil || advice == "" {
			t.Fatalf("%s: %v\n%s", line, err, said)
		}
		return advice
	}
	clitest.Self.Succeed(t, dir, moveTo+"north")
	clitest.Self.Succeed(t, dir, moveTo+"south")
	back := moveTo + "north" + refused(moveTo+"north")
	clitest.Self.Succeed(t, dir, back)
	clitest.Self.Succeed(t, dir, back)
	clitest.Self.Succeed(t, dir, moveTo+"east")
	refused(back)
}

// Two validators put their addresses on the chain. The third has never run a command, and its list is out of date.
func TestKeysAreRotatedThoughNoNodeIsAtTheFoundersAddresses(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	addresses := must.Get(config.ReadAddresses(dir + "/addresses.csv"))
	for validator, address := range addresses[:2] {
		clitest.Self.Succeed(t, dir, fmt.Sprintf("rotate-keys --home validators/%d --keep-keys --api %s", validator, address.API))
	}
	for validator := range addresses {
		addresses[validator].API = fmt.Sprint("https://127.0.0.1:", 1+validator)
	}
	must.Succeed(t, config.WriteAddresses(dir+"/old.csv", addresses))
	second := filepath.Join(must.Get(config.Load(dir+"/validators/2")).Paths.Data, roster.HandoverDirectory, "0000000002")
	for _, err := os.Stat(second); err != nil; _, err = os.Stat(second) {
		time.Sleep(10 * time.Millisecond)
	}
	clitest.Self.Succeed(t, dir, "rotate-keys --home validators/2 --addresses old.csv")
}
