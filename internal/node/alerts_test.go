package node_test

import (
	"os/exec"
	"testing"
)

func TestPrometheusRaisesTheAlertsThatAreDue(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs promtool, which Debian has in the package prometheus")
	}
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
