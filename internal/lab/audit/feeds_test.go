package audit

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// recordedFeeds are those of one run of the case "default" of scripts/promises.
func recordedFeeds(t *testing.T) (all [][]outcome) {
	decoder := json.NewDecoder(must.Get(gzip.NewReader(bytes.NewReader(must.Get(os.ReadFile("testdata/feeds.jsonl.gz"))))))
	for decoder.More() {
		var feed struct{ Outcomes []outcome }
		must.Succeed(t, decoder.Decode(&feed))
		all = append(all, feed.Outcomes)
	}
	return all
}

func judgeFeeds(all [][]outcome) *Findings {
	var text bytes.Buffer
	for _, outcomes := range all {
		must.Do(json.NewEncoder(&text).Encode(map[string]any{"outcomes": outcomes}))
	}
	return must.Get(CheckFeeds(&genesis.File{Roles: genesis.Roles{RecoveryDelay: 15_000}}, &text))
}

func TestRecordedLocksAndDefaultsKeepEveryRule(t *testing.T) {
	for _, verdict := range judgeFeeds(recordedFeeds(t)).Verdicts {
		if verdict.Result != Kept {
			t.Errorf("%+v", verdict)
		}
	}
}

// fieldsIn reads "name=value, name=value". In a selection, the value * is any that is not empty.
func fieldsIn(text string) map[string]string {
	fields := map[string]string{}
	for field := range strings.SplitSeq(text, ", ") {
		name, value, _ := strings.Cut(field, "=")
		fields[name] = value
	}
	return fields
}

// Each lie is told of one outcome at a time, in every feed that has it, and of the first three that it fits.
func TestEachLieAboutALockOrADefaultIsCaught(t *testing.T) {
	sound := recordedFeeds(t)
	for _, lie := range []struct{ breaks, selects, sets string }{
		{"lock-requests", "kind=UNLOCK, outcome=wrong secret", "outcome=settled"},
		{"lock-requests", "kind=UNLOCK, outcome=not permitted, secret=", "outcome=settled"},
		{"lock-requests", "kind=UNLOCK, outcome=not permitted, secret=*", "outcome=wrong secret"},
		{"lock-requests", "kind=UNLOCK, outcome=settled, secret=*", "outcome=member suspended"},
		{"lock-requests", "kind=UNLOCK, outcome=settled, secret=*", "outcome=the account is frozen"},
		{"lock-requests", "kind=UNLOCK, outcome=settled, target_sender=*", "sender=7"},
		{"lock-requests", "kind=START_PAYMENT, outcome=settled", "sender=1002"},
		{"lock-requests", "kind=START_PAYMENT, outcome=member suspended", "outcome=not permitted"},
		{"lock-requests", "kind=CANCEL, outcome=the bonds are locked", "outcome=cancellation already requested"},
		{"lock-requests", "kind=HOLD, outcome=the bonds are locked", "outcome=settled"},
		{"lock-requests", "kind=HOLD, outcome=the bonds are locked", "outcome=too many open instructions"},
		{"lock-endings", "kind=UNLOCK, outcome=settled", ""},
		{"lock-endings", "kind=START_PAYMENT, outcome=settled", ""},
		{"lock-endings", "kind=DELIVER_FREE, outcome=settled", ""},
		{"lock-endings", "kind=DELIVER_FREE, outcome=returned to the seller", "outcome=settled"},
		{"lock-endings", "kind=RECEIVE_FREE, outcome=settled", "outcome=returned to the seller"},
		{"lock-endings", "kind=DELIVER_FREE, outcome=returned to the seller", "outcome=lapsed"},
		{"lock-endings", "kind=CLAIM, outcome=settled, as_of=", "moved_amount=1"},
		{"lock-endings", "kind=CLAIM, outcome=settled, as_of=", "to_member=7"},
		{"orders", "kind=APPOINT, role=supervisor", ""},
		{"orders", "outcome=the notice has not run out", "outcome=settled"},
		{"orders", "kind=MOVE_ACCOUNTS, outcome=the member is not suspended", "outcome=settled"},
		{"orders", "kind=CLOSE_OUT, outcome=settled", "subject=1002"},
		{"orders", "kind=FREEZE, outcome=settled", "sender=0"},
		{"freezes", "kind=ISSUE, outcome=the bond is frozen", "outcome=settled"},
		{"freezes", "kind=PAY, outcome=the account is frozen", "outcome=settled"},
		{"freezes", "kind=TAKE_OVER, outcome=the account is frozen", "outcome=settled"},
		{"freezes", "kind=TAKE_OVER, outcome=settled", "outcome=the account is frozen"},
		{"freezes", "kind=PAY, outcome=settled", "outcome=the bond is frozen"},
		{"close-outs", "outcome=closed out", ""},
		{"close-outs", "outcome=closed out", "outcome=settled"},
		{"close-outs", "outcome=closed out", "moved_quantity=1"},
		{"close-outs", "kind=DELIVER_FREE, outcome=returned to the seller", "outcome=closed out"},
		{"close-outs", "kind=FOP, outcome=short of securities", "outcome=closed out"},
		{"take-overs", "kind=TAKE_OVER, outcome=not permitted", "outcome=settled"},
		{"take-overs", "kind=TAKE_OVER, outcome=settled", "outcome=member suspended"},
		{"take-overs", "kind=TAKE_OVER, outcome=settled", "to_member=7"},
		{"take-overs", "kind=MOVE_ACCOUNTS, outcome=settled", ""},
	} {
		selected, told := fieldsIn(lie.selects), map[string]bool{}
		identify := func(o outcome) string { return fmt.Sprint(o.name(), o.said(), o["height"]) }
		for _, victim := range slices.Concat(sound...) {
			fits := len(told) < 3 && !told[identify(victim)]
			for name, value := range selected {
				fits = fits && (victim.text(name) == value || value == "*" && victim.text(name) != "")
			}
			if !fits {
				continue
			}
			told[identify(victim)] = true
			doctored := make([][]outcome, len(sound))
			for i, feed := range sound {
				for _, o := range feed {
					if identify(o) == identify(victim) {
						if o = maps.Clone(o); lie.sets == "" {
							continue
						}
						for name, value := range fieldsIn(lie.sets) {
							o[name] = value
						}
					}
					doctored[i] = append(doctored[i], o)
				}
			}
			if broken := judgeFeeds(doctored).Broken(); !slices.Contains(broken, lie.breaks) {
				t.Errorf("%v, and with %q it breaks only %v, and not %s", victim, lie.sets, broken, lie.breaks)
			}
		}
		if len(told) == 0 {
			t.Errorf("no outcome has %s", lie.selects)
		}
	}
}
