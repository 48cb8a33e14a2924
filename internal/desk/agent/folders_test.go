package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var payment = Payment{ID: new(secrets).paymentID([32]byte{}), Payer: 1, Payee: 2, Currency: "EUR", Amount: 12345, CommonRef: "A&B <1>"}

func reopen(directory string) *Folders {
	return must.Get(OpenFolders(directory, map[uint64]Bank{1: {"ALDRGB2LXXX", "R&D"}, 2: {"BRCHUS33XXX", ""}}, slog.New(slog.DiscardHandler)))
}

// fate pays, and doesn't wait for more than the inbox has now.
func fate(f *Folders) string {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	must.Do(f.send(payment))
	f.readInbox()
	if err := f.Pay(ctx, payment); errors.Is(err, context.Canceled) {
		return "unknown"
	} else if err != nil {
		return err.Error()
	}
	return "paid"
}

func takeOutbox(f *Folders) (taken int) {
	for _, path := range must.Get(filepath.Glob(f.path("outbox", "*.xml"))) {
		must.Do(os.Remove(path))
		taken++
	}
	return taken
}

func TestAMessageIsSentOnceWhereverTheAgentIsKilled(t *testing.T) {
	for name, crash := range map[string]func(*Folders){
		"staged": func(*Folders) {},
		"copied": func(f *Folders) { must.Do(os.Link(f.staged(payment), f.copyOf(nameOf(payment)))) },
		"sent":   func(f *Folders) { fate(f) },
	} {
		f := reopen(t.TempDir())
		must.Succeed(t, f.Prepare(t.Context(), payment))
		crash(f)
		taken := takeOutbox(f)
		for range 2 {
			f = reopen(f.directory)
			must.Succeed(t, f.Prepare(t.Context(), payment))
			fate(f)
			taken += takeOutbox(f)
		}
		if taken != 1 {
			t.Errorf("killed once it was %s, it has been sent %d times", name, taken)
		}
	}
	if f := reopen(t.TempDir()); fate(f) != "unknown" || takeOutbox(f) != 0 {
		t.Error("a payment that has started has been sent from new folders")
	}
}

func statusReport(status string) string {
	return fmt.Sprintf(`<?xml version="1.0"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>%s</FIToFIPmtStsRpt></Document>`,
		strings.ReplaceAll(status, "ID", nameOf(payment)))
}

func ofTransaction(code string) string {
	return statusReport("<TxInfAndSts><OrgnlInstrId>ID</OrgnlInstrId><TxSts>" + code + "</TxSts></TxInfAndSts>")
}

func TestOnlyAClearAndFinalAnswerDecides(t *testing.T) {
	paid, rejected := ofTransaction("ACSC"), ofTransaction("RJCT")
	because := func(code string) string {
		return strings.Replace(rejected, "</TxSts>", "</TxSts><StsRsnInf><Rsn><Cd>"+code+"</Cd></Rsn></StsRsnInf>", 1)
	}
	const other = "0123456789abcdef0123456789abcdef"
	group := func(id, says string) string {
		return "<OrgnlGrpInfAndSts><OrgnlMsgId>" + id + "</OrgnlMsgId>" + says + "</OrgnlGrpInfAndSts>"
	}
	under := func(groups, report string) []string {
		return []string{strings.Replace(report, "<TxInfAndSts>", strings.ReplaceAll(groups, "ID", nameOf(payment))+"<TxInfAndSts>", 1)}
	}
	for name, c := range map[string]struct {
		inbox []string
		want  string
		left  int
	}{
		"settled":       {[]string{ofTransaction("PDNG"), paid, paid}, "paid", 0},
		"only accepted": {[]string{ofTransaction("ACSP")}, "unknown", 0},
		"rejected":      {[]string{because("AM04")}, "rejected AM04", 0},
		"as a whole":    {[]string{statusReport("<OrgnlGrpInfAndSts><OrgnlMsgId>ID</OrgnlMsgId><GrpSts>RJCT</GrpSts></OrgnlGrpInfAndSts>")}, "rejected", 0},
		"from Windows":  {[]string{"\ufeff" + strings.ReplaceAll(paid, "><", ">\r\n<")}, "paid", 0},
		"duplicate":     {[]string{because("AM05")}, "unknown", 1},
		"both":          {[]string{paid, rejected}, "unknown", 2},
		"cut short":     {[]string{paid[:len(paid)-5]}, "unknown", 1},
		"no message":    {[]string{"", "<a/>", "\x00"}, "unknown", 3},
		"oversized":     {[]string{paid + strings.Repeat(" ", maxReportSize)}, "unknown", 1},
		"another's":     {[]string{strings.Replace(paid, nameOf(payment), "X-1", 1)}, "unknown", 1},

		"never sent":              {[]string{strings.Replace(paid, nameOf(payment), other, 1)}, "unknown", 1},
		"its group agrees":        {under(group("ID", "<OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId><GrpSts>ACCC</GrpSts>"), paid), "paid", 0},
		"its group is paid":       {under(group("ID", "<GrpSts>ACSC</GrpSts>"), rejected), "unknown", 1},
		"its group is rejected":   {under(group("ID", "<GrpSts>RJCT</GrpSts>"), paid), "unknown", 1},
		"its group is a repeat":   {under(group("ID", "<StsRsnInf><Rsn><Prtry>E004</Prtry></Rsn></StsRsnInf>"), rejected), "unknown", 1},
		"one of two is a repeat":  {under(group(other, "")+group("ID", "<StsRsnInf><Rsn><Cd>DU01</Cd></Rsn></StsRsnInf>"), rejected), "unknown", 1},
		"a group beside a status": {under(group("ID", "<GrpSts>ACSC</GrpSts>")+group(other, ""), strings.Replace(ofTransaction("PDNG"), nameOf(payment), other, 1)), "paid", 0},
		"of a return":             {under(group("R-1", "<OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId>"), rejected), "unknown", 1},
		"of an enquiry":           {[]string{ofTransaction("RJCT</TxSts><OrgnlGrpInf><OrgnlMsgNmId>pacs.028</OrgnlMsgNmId></OrgnlGrpInf><TxSts>RJCT")}, "unknown", 1},
		"two codes":               {[]string{ofTransaction("ACSC</TxSts><TxSts>RJCT")}, "unknown", 1},
	} {
		f := reopen(t.TempDir())
		for i, text := range c.inbox {
			must.Do(os.WriteFile(f.path("inbox", fmt.Sprint(i, ".xml")), []byte(text), 0o600))
		}
		if got, left := fate(f), len(must.Get(os.ReadDir(f.path("inbox")))); got != c.want || left != c.left || len(f.complaints) != left {
			t.Errorf("%s: it is %s, with %d files left and the complaints %v", name, got, left, f.complaints)
		}
	}
}

func TestNoLaterAnswerChangesTheSecret(t *testing.T) {
	directory := t.TempDir()
	for _, code := range []string{"RJCT", "ACSC"} {
		f := reopen(directory)
		must.Do(os.WriteFile(f.path("inbox", code+".xml"), []byte(ofTransaction(code)), 0o600))
		if got := fate(f); got != "rejected" || len(f.complaints) != len(must.Get(os.ReadDir(f.path("inbox")))) {
			t.Errorf("after %s it is %s, with the complaints %v", code, got, f.complaints)
		}
	}
}

// CreditTransfer is for the test of the schema.
func CreditTransfer() []byte {
	return creditTransfer(payment, Bank{"ALDRGB2LXXX", "R&D"}, Bank{"BRCHUS33XXX", ""}, time.Now())
}
