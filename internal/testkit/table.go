package testkit

import (
	"os"
	"strings"
	"testing"
)

// Table returns the rows of the table in a Markdown file that has a first heading, without any backquotes.
func Table(t testing.TB, path, heading string) (rows [][]string) {
	text, err := os.ReadFile(path)
	_, table, found := strings.Cut(string(text), "\n| "+heading+" |")
	if !found {
		t.Fatalf("%s has no table of %s (%v)", path, heading, err)
	}
	table, _, _ = strings.Cut(strings.ReplaceAll(table, "`", ""), "\n\n")
	for _, line := range strings.Split(strings.TrimSpace(table), "\n")[2:] {
		cells := strings.Split(strings.Trim(line, "|"), "|")
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		rows = append(rows, cells)
	}
	return rows
}
