package report

import (
	"fmt"
	"io"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/lab/audit"
)

// maxFindings bounds how many violations are spelled out.
const maxFindings = 20

func (r *Report) adoptVerdict(findings *audit.Findings) {
	s := &r.Summary
	s.Audit, s.Late, s.Findings = findings, findings.Late, []string{}
	for _, verdict := range findings.Verdicts {
		if verdict.Kind == audit.Safety {
			s.Violations, s.Findings = s.Violations+verdict.Failed, append(s.Findings, verdict.Counterexamples...)
		}
	}
	s.Findings = s.Findings[:min(len(s.Findings), maxFindings)]
	for _, statement := range r.record.Statements {
		if !statement.Before {
			s.MembersCompared++
		}
	}
}

// Err says which promises the run broke, if any.
func (s *Summary) Err() error {
	switch broken := s.Audit.Broken(); {
	case len(broken) > 0:
		return fmt.Errorf("a promise was broken: %s", strings.Join(broken, ", "))
	case s.Late > 0:
		return fmt.Errorf("a promise was broken: %d rows waited 10 s or more with 70%% of stake connected", s.Late)
	}
	return nil
}

// Verdicts returns the audit's verdicts that have the given result.
func (s *Summary) Verdicts(result audit.Result) (verdicts []audit.Verdict) {
	for _, verdict := range s.Audit.Verdicts {
		if verdict.Result == result {
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts
}

func (s *Summary) printVerdict(out io.Writer) {
	fmt.Fprintf(out, "promises\t%d violations, %d late; the positions of %d members compared\n", s.Violations, s.Late, s.MembersCompared)
	broken := s.Verdicts(audit.Broken)
	fmt.Fprintf(out, "audit\t%d kept, %d broken, %d not exercised\n", len(s.Verdicts(audit.Kept)), len(broken), len(s.Verdicts(audit.NotExercised)))
	for _, verdict := range broken {
		fmt.Fprintf(out, "BROKEN\t%s [%s; %d of %d cases]\n", verdict.Promise, verdict.Name, verdict.Failed, verdict.Checked)
		for _, counterexample := range verdict.Counterexamples {
			fmt.Fprintf(out, "\t- %s\n", counterexample)
		}
	}
	for _, gap := range s.Audit.Gaps {
		fmt.Fprintf(out, "gap\t%s\n", gap)
	}
}
