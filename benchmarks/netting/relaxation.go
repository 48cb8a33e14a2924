package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

var optimum = regexp.MustCompile(`Optimal objective (\S+)`)

// relaxation returns the most value that could settle if any fraction of a trade could. No method can do better.
func relaxation(d *day) (float64, error) {
	folder, err := os.MkdirTemp("", "netting")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(folder)
	path := filepath.Join(folder, "day.lp")
	if err := os.WriteFile(path, []byte(linearProgram(d)), 0o644); err != nil {
		return 0, err
	}
	output, err := exec.Command("cbc", path, "barrier").Output()
	if err != nil {
		return 0, fmt.Errorf("running cbc, from Debian's coinor-cbc: %w", err)
	}
	found := optimum.FindSubmatch(output)
	if found == nil {
		return 0, fmt.Errorf("cbc found no optimum:\n%s", output)
	}
	return strconv.ParseFloat(string(found[1]), 64)
}

func linearProgram(d *day) string {
	var program strings.Builder
	rows := make([]string, len(d.balances))
	program.WriteString("Maximize\nvalue:")
	for number, trade := range d.trades {
		fmt.Fprintf(&program, " + %d x%d\n", trade.Cash.Quantity, number)
		for _, leg := range []netting.Leg{trade.Securities, trade.Cash} {
			rows[leg.From] += fmt.Sprintf(" + %d x%d\n", leg.Quantity, number)
			rows[leg.To] += fmt.Sprintf(" - %d x%d\n", leg.Quantity, number)
		}
	}
	program.WriteString("Subject To\n")
	for position, row := range rows {
		fmt.Fprintf(&program, "p%d: %s <= %d\n", position, row, d.balances[position])
	}
	program.WriteString("Bounds\n")
	for number := range d.trades {
		fmt.Fprintf(&program, "x%d <= 1\n", number)
	}
	return program.String() + "End\n"
}
