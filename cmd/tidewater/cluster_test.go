package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestMain(m *testing.M) { clitest.Main(m, main) }

func TestDemo(t *testing.T) {
	t.Parallel()
	demo := exec.CommandContext(t.Context(), "../../scripts/demo.sh", string(clitest.Self), "--block-interval", "500ms")
	if output, err := demo.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestFoundingNeedsOnlyPublicKeys(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	one, two := clitest.Self.Succeed(t, dir, "keygen validator --plain --out one.key"), clitest.Self.Succeed(t, dir, "keygen validator --plain --out two.key")
	member := clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out member.key")
	clitest.Self.Succeed(t, dir, "keygen validator --plain --out stranger.key")
	clitest.Self.Fail(t, dir, "keygen validator --plain --out one.key", "exists")

	const found = "genesis --name test --validators validators.csv --members members.csv --holdings holdings.csv --out ."
	const voteKeyDigits = 2 * 96
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n7,Alice,"+member+",issuer operator\n")
	clitest.WriteText(t, dir, "holdings.csv", "member,account,asset,quantity\n8,1,USD,5\n")
	clitest.WriteText(t, dir, "validators.csv", "name,stake,public_key\none,3,"+two[:voteKeyDigits]+one[voteKeyDigits:]+"\n")
	clitest.Self.Fail(t, dir, found, "validators[0].vote_key")
	clitest.WriteText(t, dir, "validators.csv", "name,stake,public_key\none,3,"+one+"\ntwo,2,"+two+"\n")
	clitest.Self.Fail(t, dir, found, "member: 8")
	clitest.WriteText(t, dir, "holdings.csv", "member,account,asset,quantity\n7,1,USD,5\n")
	clitest.Self.Fail(t, dir, found+" --parameter seats=1", "seats")
	clitest.Self.Fail(t, dir, found+" --weight 8=2", "8 is not a member")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles,weight\n7,Alice,"+member+",issuer operator,0\n")
	clitest.Self.Fail(t, dir, found, "line 2: weight")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles,weight\n7,Alice,"+member+",issuer operator,4\n")
	clitest.Self.Succeed(t, dir, found)
	if weight := must.Get(genesis.Load(filepath.Join(dir, "genesis.json"))).Members[0].Weight; weight != 4 {
		t.Errorf("the member's weight is %d", weight)
	}
	clitest.Self.Fail(t, dir, found, "never replaced")

	const initialize = "init --home home --genesis genesis.json --opening opening.state --addresses addresses.csv --key "
	clitest.WriteText(t, dir, "addresses.csv", "validator,peer,api\n0,one:7400,\n1,two:7400,\n")
	clitest.Self.Fail(t, dir, initialize+"stranger.key", "not the key of any validator")
	if output := clitest.Self.Succeed(t, dir, initialize+"two.key"); !strings.Contains(output, "home of two") {
		t.Error(output)
	}
	clitest.Self.Fail(t, dir, initialize+"two.key", "a home already")

	must.Succeed(t, errors.Join(os.Remove(dir+"/home/config.toml"), os.RemoveAll(dir+"/home/data")))
	clitest.Self.Fail(t, dir, initialize+"two.key --home new-disk", "has had a home on this network")
	must.Succeed(t, os.Rename(dir+"/two.key", dir+"/moved.key"))
	clitest.Self.Fail(t, dir, initialize+"moved.key", "has run before")
}

func TestAKeyThatCannotBeMarkedGetsAHomeOnlyOnItsOwnersWord(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	validator, member := clitest.Self.Succeed(t, dir, "keygen validator --plain --out one.key"), clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out desk.key")
	clitest.WriteText(t, dir, "validators.csv", "name,stake,public_key\none,1,"+validator+"\n")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n7,Alice,"+member+",operator\n")
	clitest.WriteText(t, dir, "holdings.csv", "member,account,asset,quantity\n7,1,USD,5\n")
	clitest.WriteText(t, dir, "addresses.csv", "validator,peer,api\n0,one:7400,\n")
	clitest.Self.Succeed(t, dir, "genesis --name test --validators validators.csv --members members.csv --holdings holdings.csv --out .")
	long := strings.Repeat("k", 245) // The mark's name is too long to write, even for root.
	must.Succeed(t, os.Rename(filepath.Join(dir, "one.key"), filepath.Join(dir, long)))

	initialize := "init --home home --genesis genesis.json --opening opening.state --addresses addresses.csv --key " + long
	clitest.Self.Fail(t, dir, initialize, "can't be marked as used")
	clitest.Self.Succeed(t, dir, initialize+" --never-voted")
}

func TestAnObserversHomeNeedsAPermitForItsKeyAndChain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	validator, member := clitest.Self.Succeed(t, dir, "keygen validator --plain --out one.key"), clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out desk.key")
	clitest.WriteText(t, dir, "validators.csv", "name,stake,public_key\none,1,"+validator+"\n")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n7,Alice,"+member+",operator\n")
	clitest.WriteText(t, dir, "addresses.csv", "validator,peer,api\n0,one:7400,https://one:7401\n")
	clitest.Self.Succeed(t, dir, "genesis --name test --validators validators.csv --members members.csv --out .")
	clitest.Self.Succeed(t, dir, "genesis --name other --validators validators.csv --members members.csv --out other")

	permit := "permit --key desk.key --out permit.json --observer " + clitest.Self.Succeed(t, dir, "keygen observer --plain --out observer.key")
	const initialize = "init --home home --permit permit.json --genesis genesis.json --opening opening.state --addresses addresses.csv --key "
	clitest.Self.Succeed(t, dir, permit+" --genesis other/genesis.json")
	clitest.Self.Fail(t, dir, initialize+"observer.key", "for another network")
	for _, key := range []string{"observer.key", "desk.key"} {
		clitest.Self.Fail(t, dir, permit+" --out "+key, "is no permit")
	}
	clitest.Self.Succeed(t, dir, permit)
	clitest.Self.Succeed(t, dir, "keygen observer --plain --out stranger.key")
	clitest.Self.Fail(t, dir, initialize+"stranger.key", "for another observer")
	if output := clitest.Self.Succeed(t, dir, initialize+"observer.key"); !strings.Contains(output, "observer of member 7") {
		t.Error(output)
	}
}

// foundWithStakes writes a network's files in a new directory, and each validator's key as NUMBER.key.
func foundWithStakes(t *testing.T, flags string, stakes ...int) (dir string) {
	dir = t.TempDir()
	validators, addresses := "name,stake,public_key\n", "validator,peer,api\n"
	for number, stake := range stakes {
		key := clitest.Self.Succeed(t, dir, fmt.Sprintf("keygen validator --plain --out %d.key", number))
		validators, addresses = validators+fmt.Sprintf("v%d,%d,%s\n", number, stake, key), addresses+fmt.Sprintf("%d,v%[1]d:7400,\n", number)
	}
	clitest.WriteText(t, dir, "validators.csv", validators)
	clitest.WriteText(t, dir, "addresses.csv", addresses)
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n7,Alice,"+clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out desk.key")+",operator\n")
	clitest.Self.Succeed(t, dir, "genesis --name test --validators validators.csv --members members.csv --out . "+flags)
	return dir
}

func TestOnlyFoundersThatKeepALedgerGetTheOpeningPositions(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "--parameter minimum_relays=1", 99, 1, 1)
	if mode := must.Get(os.Stat(filepath.Join(dir, "opening.state"))).Mode().Perm(); mode != 0o600 {
		t.Errorf("the opening positions have the mode %o", mode)
	}
	const initialize = "init --home %d --key %[1]d.key --genesis genesis.json --addresses addresses.csv %s"
	clitest.Self.Fail(t, dir, fmt.Sprintf(initialize, 0, ""), "give --opening")
	for number, flags := range []string{"--opening opening.state", "", "--opening opening.state"} {
		output := clitest.Self.Succeed(t, dir, fmt.Sprintf(initialize, number, flags))
		opening := must.Get(config.Load(filepath.Join(dir, fmt.Sprint(number)))).Paths.Opening
		if (opening != "") != (number == 0) || strings.Contains(output, "Delete") != (number == 2) {
			t.Errorf("validator %d has the opening %q, and init says: %s", number, opening, output)
		}
	}
}

func TestTheLargestFoundersAreArchivesUnlessTheySayOtherwise(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "", 4, 5, 5, 5, 5, 5, 5, 5, 5, 5) // Four of 5 are over a third.
	for number, c := range []struct {
		flags string
		want  bool
	}{{"", false}, {"", true}, {" --archive=false", false}, {"", true}, {"", true}, {"", false}} {
		output := clitest.Self.Succeed(t, dir, fmt.Sprintf("init --home %d --key %[1]d.key --genesis genesis.json --opening opening.state --addresses addresses.csv%s", number, c.flags))
		if got := must.Get(config.Load(filepath.Join(dir, fmt.Sprint(number)))).History.Archive; got != c.want || strings.Contains(output, "archive") != c.want {
			t.Errorf("validator %d is an archive: %t, and init says: %s", number, got, output)
		}
	}
}

func TestNoValidatorIsSetUpBeforeTheTimeOfTheGenesis(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	clitest.WriteText(t, dir, "validators.csv", "name,stake,public_key\none,1,"+clitest.Self.Succeed(t, dir, "keygen validator --plain --out one.key")+"\n")
	clitest.WriteText(t, dir, "addresses.csv", "validator,peer,api\n0,one:7400,\n")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n7,Alice,"+clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out desk.key")+",operator\n")
	const found = "genesis --name test --validators validators.csv --members members.csv "
	const initialize = "init --home home --key one.key --addresses addresses.csv "

	clitest.Self.Succeed(t, dir, found+"--out future --start 2200-01-01T00:00:00Z")
	clitest.Self.Fail(t, dir, initialize+"--genesis future/genesis.json --opening future/opening.state", "starts at 2200-01-01T00:00:00Z")

	clitest.Self.Succeed(t, dir, found+"--out past --start 2020-01-01T00:00:00Z")
	clitest.Self.Succeed(t, dir, initialize+"--genesis past/genesis.json --opening past/opening.state")
}

func TestInitRefusesOtherOpeningPositionsAndCanBeRunAgain(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "", 1)
	clitest.WriteText(t, dir, "holdings.csv", "member,account,asset,quantity\n7,1,USD,5\n")
	clitest.Self.Succeed(t, dir, "genesis --name test --validators validators.csv --members members.csv --holdings holdings.csv --out other")
	clitest.WriteText(t, dir, "longer.state", string(must.Get(os.ReadFile(dir+"/opening.state")))+"\r\n")
	const initialize = "init --home home --key 0.key --genesis genesis.json --addresses addresses.csv --opening "
	for _, wrong := range []string{"other/opening.state", "longer.state", "absent.state"} {
		clitest.Self.Fail(t, dir, initialize+wrong, wrong)
	}
	clitest.Self.Succeed(t, dir, initialize+"opening.state")
}

func TestFoundersAreWarnedOfWhatTheyAreUnlikelyToWant(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "", 1)
	warnings := func(flags string) string {
		line := "genesis --name test --validators validators.csv --members members.csv " + flags
		return string(must.Get(clitest.Self.Command(t, dir, strings.Fields(line)...).CombinedOutput()))
	}
	if output := warnings("--out usual"); strings.Contains(output, "warning") {
		t.Error(output)
	}
	if output := warnings("--out odd --parameter checkpoint_interval=1048576"); !strings.Contains(output, "warning: checkpoints are") {
		t.Error(output)
	}
	rows := strings.Fields(string(must.Get(os.ReadFile(dir + "/validators.csv"))))
	clitest.WriteText(t, dir, "validators.csv", rows[0]+",region\n"+rows[1]+",west\n")
	if output := warnings("--out west"); !strings.Contains(output, `warning: the region "west" has 100.0% of stake`) {
		t.Error(output)
	}
}

func TestOperatorsAreWarnedOfARegionThatNewStakesMakeTooLarge(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "", 5, 5, 5, 5)
	clitest.WriteText(t, dir, "addresses.csv", "validator,peer,api,region\n0,a:1,,north\n1,b:1,,south\n2,c:1,,east\n3,d:1,,west\n")
	line := "set-stake --genesis genesis.json --key desk.key --after 0 --draft stakes.draft 3=0"
	if output, err := clitest.Self.Command(t, dir, strings.Fields(line)...).CombinedOutput(); err != nil || strings.Count(string(output), "has 33.3% of stake") != 3 {
		t.Errorf("%v: %s", err, output)
	}
}

func TestNoNetworkIsFoundedWithoutAnOperatorOrWithASharedKey(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "", 1)
	const found = "genesis --name test --validators validators.csv --members members.csv --out odd"
	key := clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out shared.key")
	alice := "member,name,public_key,roles\n7,Alice," + key
	clitest.WriteText(t, dir, "members.csv", alice+",\n")
	clitest.Self.Fail(t, dir, found, "no member is an operator")
	clitest.WriteText(t, dir, "members.csv", alice+",operator\n8,Bob,"+key+",\n")
	clitest.Self.Fail(t, dir, found, "members 7 and 8 have one key")
	clitest.WriteText(t, dir, "members.csv", alice+",operator\n")
	clitest.Self.Succeed(t, dir, found)
}
