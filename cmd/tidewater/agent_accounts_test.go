package main

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
)

// Bug 1426.
func TestTheAgentRefusesAccountsThatMayNotBeThoseMeant(t *testing.T) {
	const good = "member,bic,account\n12,M012ZZ22,DE89370400440532013000\n11,M011ZZ22,370400440532013000\n"
	for text, complaint := range map[string]string{
		good: "",
		"\ufeff" + strings.NewReplacer("\n", "\r\n", ",", ";").Replace(good): "",
		strings.Replace(good, "account", "Account No", 1):                    "ccount",
		good[:len(good)-6]:                       "cut short",
		good + "13,M013ZZ22,CEDAR-MA":            "cut short",
		good + "13,M013ZZ22":                     "cut short",
		good + "13,M013ZZ22,3.704E+17\n":         "spreadsheet",
		strings.Replace(good, "DE89", "DE98", 1): "check digits",
	} {
		dir := t.TempDir()
		clitest.WriteText(t, dir, "banks.csv", text)
		banks, err := readBanks(dir + "/banks.csv")
		if complaint == "" && banks[11].Account != "370400440532013000" || complaint != "" && (err == nil || !strings.Contains(err.Error(), complaint)) {
			t.Errorf("%q gives %v, %v", text, banks, err)
		}
	}
}
