package tidewater

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// readAll returns the text of every file whose name ends so.
func readAll(t *testing.T, ending string) map[string]string {
	texts := map[string]string{}
	walk(t, func(name string) {
		if strings.HasSuffix(name, ending) {
			text, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			texts[name] = string(text)
		}
	})
	return texts
}

func TestTheDocumentsNameOnlyTestsThatExist(t *testing.T) {
	exists := map[string]bool{}
	for _, source := range readAll(t, "_test.go") {
		for _, declared := range regexp.MustCompile(`(?m)^func (\w+)\(`).FindAllStringSubmatch(source, -1) {
			exists[declared[1]] = true
		}
	}
	for document, text := range readAll(t, ".md") {
		for _, name := range regexp.MustCompile(`\b(Test|Fuzz)[A-Z]\w+`).FindAllString(text, -1) {
			// The journal's decisions also tell of rules that have gone. But a bug must keep a test, or say why it can't come back.
			if !exists[name] && (!strings.HasPrefix(document, "journal/") || strings.HasPrefix(document, "journal/bugs/")) {
				t.Errorf("%s names %s, which does not exist", document, name)
			}
		}
	}
}

func TestTheDocumentsLinkOnlyToFilesThatExist(t *testing.T) {
	for document, text := range readAll(t, ".md") {
		for _, link := range regexp.MustCompile(`\]\(([^:#)]+)[#)]`).FindAllStringSubmatch(text, -1) {
			if _, err := os.Stat(path.Join(path.Dir(document), link[1])); err != nil {
				t.Errorf("%s links to %s, which does not exist", document, link[1])
			}
		}
	}
}

// anchorsOf returns the name by which a link reaches each heading of a document.
func anchorsOf(text string) map[string]bool {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	anchors := map[string]bool{}
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllStringSubmatch(text, -1) {
		anchors[strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")] = true
	}
	return anchors
}

func TestTheDocumentsLinkOnlyToHeadingsThatExist(t *testing.T) {
	documents := readAll(t, ".md")
	for document, text := range documents {
		for _, link := range regexp.MustCompile(`\]\(([^:#)]*)#([^)]+)\)`).FindAllStringSubmatch(text, -1) {
			target := document
			if link[1] != "" {
				target = path.Join(path.Dir(document), link[1])
			}
			if !anchorsOf(documents[target] + documents[path.Join(target, "README.md")])[link[2]] {
				t.Errorf("%s links to %s#%s, which does not exist", document, link[1], link[2])
			}
		}
	}
}

// An old config.toml could turn an archive into a relay that prunes, and is healthy without its history.
func TestTheGuidesRestoreBringsBackTheDataButNoOldSettingsOrSigningRecord(t *testing.T) {
	commands := regexp.MustCompile(`(?m)^    tar -C /var/lib/tidewater( .*backup\.tar.*)$`).FindAllStringSubmatch(readAll(t, ".md")["docs/recovery.md"], -1)
	if len(commands) != 2 {
		t.Fatalf("the guide has %d commands to back up and restore", len(commands))
	}
	script := exec.Command("sh", "-ec", `
		mkdir -p home/data/signing home/ledger
		touch home/data/signing/record home/data/kept home/ledger/kept home/config.toml
		tar -C home`+commands[0][1]+`
		echo 'archive = true' > home/config.toml
		rm -r home/data home/ledger
		tar -C home`+commands[1][1]+`
		cat home/config.toml
		find home -type f | sort`)
	script.Dir = t.TempDir()
	if got := string(must.Get(script.Output())); got != "archive = true\nhome/config.toml\nhome/data/kept\nhome/ledger/kept\n" {
		t.Errorf("after the restore:\n%s", got)
	}
}

func TestTheReadmeIsShortAndNamesOnlyTargetsThatExist(t *testing.T) {
	readme := string(must.Get(os.ReadFile("README.md")))
	if words := len(strings.Fields(readme)); words >= 900 {
		t.Errorf("it has %d words", words)
	}
	for _, target := range regexp.MustCompile("(?:    |`)make (\\w+)").FindAllStringSubmatch(readme, -1) {
		if !strings.Contains(string(must.Get(os.ReadFile("Makefile"))), "\n"+target[1]+":") {
			t.Errorf("there is no make %s", target[1])
		}
	}
}

func TestTheJournalIndexesEveryEntry(t *testing.T) {
	const index = "journal/README.md"
	documents := readAll(t, ".md")
	for name := range documents {
		if entry, inJournal := strings.CutPrefix(name, "journal/"); inJournal && name != index && !strings.Contains(documents[index], "]("+entry+")") {
			t.Errorf("%s leaves out %s", index, entry)
		}
	}
}

func TestTheKnownIssuesAndTheJournalAgreeOnWhichBugsAreOpen(t *testing.T) {
	numbers := func(document, row string) (found []string) {
		for _, match := range regexp.MustCompile(row).FindAllStringSubmatch(string(must.Get(os.ReadFile(document))), -1) {
			found = append(found, strings.Split(match[1], ", ")...)
		}
		slices.Sort(found)
		return slices.Compact(found)
	}
	listed := numbers("docs/known-issues.md", `(?m)^\| (\d+(?:, \d+)*) \|`)
	open := numbers("journal/README.md", `(?m)^\| \[(\d+)\].*\| \*\*open\*\* \|$`)
	if !slices.Equal(listed, open) {
		t.Errorf("docs/known-issues.md has lines for the bugs\n%v\nbut journal/README.md marks these as **open**\n%v", listed, open)
	}
}

func TestThePageOnReceiptsGivesTheRangeOfEveryParameter(t *testing.T) {
	rows := regexp.MustCompile("(?m)^\\| `(\\w+)` \\| ([\\d,]+)[^|]* \\| ([\\d,]+)[^|]* \\|$").FindAllStringSubmatch(readAll(t, "receipts.md")["docs/specification/receipts.md"], -1)
	if numbers := reflect.TypeFor[genesis.Parameters]().NumField() - 2; len(rows) != numbers { // roll_call and observers are flags.
		t.Errorf("it has the ranges of %d parameters, of %d", len(rows), numbers)
	}
	for _, row := range rows {
		least, most := must.Get(strconv.Atoi(strings.ReplaceAll(row[2], ",", ""))), must.Get(strconv.Atoi(strings.ReplaceAll(row[3], ",", "")))
		for value, valid := range map[int]bool{least - 1: false, least: true, most: true, most + 1: false} {
			// The others have the values that leave this one its widest range.
			parameters := genesis.DefaultParameters()
			parameters.IterationTimeout, parameters.MaxIterationTimeout, parameters.RelayStakePercent, parameters.CheckStakePercent = 20, 600_000, 100, 34
			if err := cmp.Or(json.Unmarshal(fmt.Appendf(nil, "{%q: %d}", row[1], value), &parameters), parameters.Validate()); (err == nil) != valid {
				t.Errorf("by docs/specification/receipts.md, a %s of %d is valid: %t, but checking it gives %v", row[1], value, valid, err)
			}
		}
	}
}

func TestTheGuideMakesEachHomeWhereTheUnitLooks(t *testing.T) {
	home := regexp.MustCompile(`--home (\S+)`).FindSubmatch(must.Get(os.ReadFile("deploy/tidewater.service")))[1]
	guides := append(must.Get(os.ReadFile("docs/operating.md")), must.Get(os.ReadFile("docs/observers.md"))...)
	// The commands for real machines are indented. Those in fenced blocks make a network on one machine.
	inits := regexp.MustCompile(`(?m)^    \S.*tidewater init --home (\S+)|^    tidewater init --home (\S+)`).FindAllSubmatch(guides, -1)
	for _, command := range inits {
		if string(command[1])+string(command[2]) != string(home) {
			t.Errorf("the unit runs %s, and the guide says\n%s", home, command[0])
		}
	}
	if len(inits) < 2 {
		t.Errorf("the guide makes %d homes, and not a validator's and an observer's", len(inits))
	}
}

// Without the file, it would trust each address of --join for a list that has no proof.
func TestTheGuideGivesANewcomerTheFoundersAddressesAndOneValidatorToJoinBy(t *testing.T) {
	joining := regexp.MustCompile(`(?m)^tidewater init .*--join .*$`).FindString(readAll(t, ".md")["docs/changing.md"])
	if !strings.Contains(joining, `--addresses addresses.csv --join "$(grep '^0,' `) {
		t.Errorf("it says %q", joining)
	}
}
