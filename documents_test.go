package tidewater

import (
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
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
			if !exists[name] {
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

func TestTheJournalIndexesEveryEntry(t *testing.T) {
	const index = "journal/README.md"
	documents := readAll(t, ".md")
	for name := range documents {
		if entry, inJournal := strings.CutPrefix(name, "journal/"); inJournal && name != index && !strings.Contains(documents[index], "]("+entry+")") {
			t.Errorf("%s leaves out %s", index, entry)
		}
	}
}
