package ledger

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// The clock is behind, so the block that is undone finds the delivery still open, but too late to match.
func TestASideThatAnUndoneBlockPassedOverCanStillMatch(t *testing.T) {
	s := &script{T: t}
	s.run(t, &datadriven.TestData{Cmd: "ledger"})
	s.play.Limits.Budget = 1
	block := func(at string, lines ...string) Block {
		made := Block{Time: parseTime(at)}
		for _, line := range lines {
			made.Bodies = append(made.Bodies, s.parseInstruction(strings.Fields(line), made.Time))
		}
		return made
	}
	s.play.apply(block("1s", "backlog PAY 3>2 EUR=1 due=4s",
		"first DELIVER 0>2 bond=1 EUR=900_00 wait give-up=5s", // Only further sides with these terms are searched for.
		"sale DELIVER 0>2 bond=1 EUR=1 wait give-up=5s"))
	s.play.Apply(block("10s", "late RECEIVE 0>2 bond=1 EUR=1 wait"))
	s.play.Undo()
	if got := s.play.apply(block("2s", "timely RECEIVE 0>2 bond=1 EUR=1 wait")); !slices.Contains(got, "sale settled") {
		t.Error(got)
	}
}
