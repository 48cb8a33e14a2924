package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A rule or a panel on a metric that has been renamed would show nothing, and nobody would notice.
func TestTheAlertsAndTheDashboardUseMetricsThatExist(t *testing.T) {
	n := startNetwork(t, 1)
	n.transfer("so that a block is counted")
	refusing := httptest.NewServer(http.NotFoundHandler())
	defer refusing.Close()
	archive := n.validators[0]
	archive.stop()
	archive.home.Bucket = config.Bucket{Settings: objects.Settings{Endpoint: refusing.URL, Name: "history"}, Key: filepath.Join(t.TempDir(), "bucket.key")}
	n.check(os.WriteFile(archive.home.Bucket.Key, vault.NewKey().Text(), 0o600))
	archive.start()
	n.transfer("and is counted again")
	observer, _ := n.startObserver()
	relay := n.validators[0].home
	metrics := n.scrape(relay.Listen.Admin) + n.scrape(relay.Ledger.Admin) + n.scrape(observer.home.Listen.Admin)
	for _, name := range []string{"alerts.yml", "dashboard.json"} {
		file, err := os.ReadFile("../../deploy/" + name)
		n.check(err)
		queries := strings.NewReplacer(`\"`, `"`, `{instance=`, " ").Replace(string(file))
		used := regexp.MustCompile(`tidewater_\w+(\{\w+="\w+"\}|\{\w+=)?`).FindAllString(queries, -1)
		if len(used) == 0 {
			t.Fatalf("%s uses no metric", name)
		}
		for _, series := range used {
			if !regexp.MustCompile(`\n` + regexp.QuoteMeta(series) + `\W`).MatchString(metrics) {
				t.Errorf("%s: there is no %s", name, series)
			}
		}
	}
}

func (n *network) fetch(admin, path string) []byte {
	response, err := http.Get("http://" + admin + path)
	n.check(err)
	page, err := io.ReadAll(response.Body)
	n.check(errors.Join(err, response.Body.Close()))
	return page
}

// scrape also holds the metrics to the rules of `promtool check metrics`.
func (n *network) scrape(admin string) string {
	page := n.fetch(admin, "/metrics")
	problems, err := promlint.New(bytes.NewReader(page)).Lint()
	n.check(err)
	for _, problem := range problems {
		n.Errorf("%s: %s", problem.Metric, problem.Text)
	}
	return string(page)
}

func TestAnOperatorIsToldWhenAPeerGoesAndReturns(t *testing.T) {
	n := startNetwork(t, 4)
	watcher, other := n.validators[0], n.validators[3]
	awaitLine := func(message string) {
		watcher.await("logging "+message, func(*v1.GetNetworkResponse) bool {
			line, _ := watcher.lastOfPeers.Load("validator3")
			return line != nil && strings.Contains(line.(string), message)
		})
	}
	watcher.await("hearing everyone", func(status *v1.GetNetworkResponse) bool { return status.StakePresent == 4 && status.Reason == "" })
	other.stop()
	awaitLine("a needed peer can't be reached")
	watcher.await("low on stake", func(status *v1.GetNetworkResponse) bool {
		return strings.HasPrefix(status.Reason, "only 75.0% of stake")
	})
	other.start()
	awaitLine("a needed peer is back")
}

func TestALedgerNodesConsoleSaysWhoIsLeftInAStall(t *testing.T) {
	n := startNetwork(t, 4)
	watcher := n.validators[0]
	watcher.await("hearing everyone", func(status *v1.GetNetworkResponse) bool { return status.StakePresent == 4 })
	n.validators[2].stop()
	n.validators[3].stop()
	watcher.await("showing that half of the stake is left", func(*v1.GetNetworkResponse) bool {
		return bytes.Contains(n.fetch(watcher.home.Ledger.Admin, "/overview.json"), []byte(`"stake_present":"2"`))
	})
}

// A ledger node listens where nobody calls, as it does behind a firewall, or in a container whose port is not published.
func TestHealthFailsWhileLedgerNodesCannotReachEachOther(t *testing.T) {
	n := startNetwork(t, 4)
	moveLedgerNodes := func(to func(*validator) string) {
		for _, v := range n.validators {
			v.stop()
			v.home.Ledger.Peer = to(v)
			v.start()
			v.awaitVoting(0)
		}
	}
	awaitHealth := func(want int) {
		v := n.validators[0]
		v.await(fmt.Sprint("answering ", want, " on a moving chain"), func(status *v1.GetNetworkResponse) bool {
			return status.Voting && !strings.Contains(status.Reason, "no quorum") &&
				health(v.home.Listen.Admin) == want && health(v.home.Ledger.Admin) == want
		})
	}
	published := map[*validator]string{}
	moveLedgerNodes(func(v *validator) string {
		published[v] = v.home.Ledger.Peer
		return "127.0.0.1:0"
	})
	awaitHealth(http.StatusServiceUnavailable)
	moveLedgerNodes(func(v *validator) string { return published[v] })
	awaitHealth(http.StatusOK)
}

// health returns the status code of a node's /health, or 0.
func health(admin string) int {
	response, err := http.Get("http://" + admin + "/health")
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestTheContainersCommandPublishesEveryPortThatItExposes(t *testing.T) {
	file := string(must.Get(os.ReadFile("../../Containerfile")))
	command := regexp.MustCompile(`podman run .*`).FindString(file)
	for _, port := range strings.Fields(regexp.MustCompile(`EXPOSE (.*)`).FindStringSubmatch(file)[1]) {
		if !strings.Contains(command, port) {
			t.Errorf("port %s is not published", port)
		}
	}
}

// The guide has operators ask the validator's port, and delete the only other copy of the history once it says healthy.
func TestAValidatorIsNotHealthyUntilItsArchiveIsWhole(t *testing.T) {
	n := startNetwork(t, 1)
	v, before := n.validators[0], n.transfer("before")
	v.awaitCheckpointsPast(before.Height)
	v.stop()
	path := filepath.Join(v.home.Ledger.Data, "chain", "0000000000000001")
	backup := filepath.Join(t.TempDir(), "ledger")
	n.check(os.CopyFS(backup, os.DirFS(v.home.Ledger.Data)))
	n.check(os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path)), []byte("before"), []byte("bdfore")), 0o600))
	v.start()
	v.await("repairing", func(status *v1.GetNetworkResponse) bool { return status.Condition == v1.Condition_CONDITION_REPAIRING })
	if page := n.fetch(v.home.Listen.Admin, "/health"); health(v.home.Listen.Admin) != http.StatusServiceUnavailable {
		t.Errorf("while a block is lost, the validator says %s", page)
	}
	v.stop()
	n.check(os.Rename(backup, filepath.Join(v.home.Ledger.Data, "backup")))
	v.start()
	v.await("healthy at its own port", func(*v1.GetNetworkResponse) bool { return health(v.home.Listen.Admin) == http.StatusOK })
}

// awaitHealth waits until a validator's own port gives one of some conditions, and returns which.
func (v *validator) awaitHealth(conditions ...string) (found string) {
	v.Helper()
	pattern := regexp.MustCompile(`"condition":"(` + strings.Join(conditions, "|") + `)"`)
	for began := time.Now(); time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		if health(v.home.Listen.Admin) != 0 {
			if match := pattern.FindSubmatch(v.fetch(v.home.Listen.Admin, "/health")); match != nil {
				return string(match[1])
			}
		}
	}
	v.Fatalf("validator %d is none of %v", v.number, conditions)
	return ""
}

// It has been restored from a backup without its ledger, and can't know which of the blocks that it had are now missing.
func TestAnArchiveThatHasBecomeALeafIsNeverHealthy(t *testing.T) {
	n := startNetwork(t, 9) // Eight are relays.
	v, stakes := n.validators[0], []epoch.Stake{{Validator: 0, Amount: 1}}
	if got := n.validators[8].awaitHealth("healthy", "repairing"); got != "healthy" {
		t.Errorf("a leaf that has never been a relay is %s", got)
	}
	for _, other := range n.validators[1:] {
		stakes = append(stakes, epoch.Stake{Validator: stake.Index(other.number), Amount: 100})
	}
	n.amend(&epoch.SetStakes{Stakes: stakes})
	v.awaitEpoch(1)
	v.awaitVoting(n.transfer("after the change").Height + 2)
	for _, step := range []struct {
		archive bool
		want    string
	}{{true, "repairing"}, {false, "healthy"}} {
		v.stop()
		n.check(os.RemoveAll(v.home.Ledger.Data))
		v.home.History.Archive, v.home.History.KeepBlocks = step.archive, config.MinKeepBlocks
		v.start()
		if got := v.awaitHealth("healthy", "repairing"); got != step.want {
			t.Errorf("with archive = %t it is %s", step.archive, got)
		}
	}
}

// The guide has both machines say that it is an archive.
func TestALeafWhoseArchiveIsOnAnotherMachineIsNeverHealthy(t *testing.T) {
	n := startNetwork(t, 9)
	v, stakes := n.validators[0], []epoch.Stake{{Validator: 0, Amount: 1}}
	for _, other := range n.validators[1:] {
		stakes = append(stakes, epoch.Stake{Validator: stake.Index(other.number), Amount: 100})
	}
	n.amend(&epoch.SetStakes{Stakes: stakes})
	v.awaitEpoch(1)
	v.awaitVoting(n.transfer("after the change").Height + 2)
	v.stop()
	v.moveLedgerNode()
	v.start()
	if got := v.awaitHealth("healthy", "repairing"); got != "repairing" {
		t.Errorf("it is %s", got)
	}
}

// Only the ledger node's own configuration says that it is an archive.
func TestAValidatorIsNotHealthyWithoutALedgerNodeOnAnotherMachine(t *testing.T) {
	n := startNetwork(t, 4)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	v.home.History.Archive, v.home.History.KeepBlocks = false, config.MinKeepBlocks
	v.start()
	v.awaitHealth("healthy")
	v.stop()
	machine.stop()
	v.start()
	if got := v.awaitHealth("healthy", "repairing"); got != "repairing" {
		t.Errorf("while its archive is down it is %s", got)
	}
}
