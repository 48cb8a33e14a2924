package node_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

// A rule on a metric that has been renamed would never fire, and nobody would notice.
func TestTheAlertsUseMetricsThatExist(t *testing.T) {
	n := startNetwork(t, 1)
	n.transfer("so that a block is counted")
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	n.check(err)
	observer, _ := n.startObserver()
	var metrics []byte
	for _, each := range []*validator{n.validators[0], observer} {
		response, err := http.Get("http://" + each.home.Listen.Admin + "/metrics")
		n.check(err)
		page, err := io.ReadAll(response.Body)
		n.check(errors.Join(err, response.Body.Close()))
		metrics = append(metrics, page...)
	}
	used := regexp.MustCompile(`tidewater_\w+(\{\w+="\w+"\}|\{\w+=)?`).FindAllString(string(rules), -1)
	if len(used) == 0 {
		t.Fatal("the rules use no metric")
	}
	for _, series := range used {
		if !strings.Contains(string(metrics), "\n"+series) {
			t.Errorf("there is no %s", series)
		}
	}
}
