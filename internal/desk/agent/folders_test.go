package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

var payment = Payment{ID: new(secrets).paymentID([32]byte{}), Payer: 1, Payee: 2, Currency: "EUR", Amount: 12345, CommonRef: "A&B <1>", Date: modelDate}

var banks = map[uint64]Bank{1: {"ALDRGB2LXXX", "R&D"}, 2: {"BRCHUS33XXX", ""}}

func openFolders(t *testing.T, directory string, finalReasons ...string) *Folders {
	f := must.Get(OpenFolders(directory, banks, finalReasons))
	t.Cleanup(func() { f.Close() })
	return f
}

func reopen(t *testing.T, f *Folders) *Folders {
	f.Close()
	return openFolders(t, f.directory)
}

func routed(f *Folders) Payment {
	p := payment
	p.Route = must.Get(f.Route(p))
	return p
}

// fate pays, and doesn't wait for more than the inbox has now.
func fate(f *Folders) string {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	if _, err := f.Pay(ctx, routed(f)); !errors.Is(err, context.Canceled) {
		must.Do(err)
	}
	f.readInbox()
	if found, err := f.Pay(ctx, routed(f)); errors.Is(err, context.Canceled) {
		return "unknown"
	} else if must.Do(err); found.Stage == refused {
		return "rejected " + found.Why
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
		"copied": func(f *Folders) {
			must.Do(os.WriteFile(f.copyOf(payment.ID), must.Get(os.ReadFile(f.staged(payment.ID))), 0o600))
		},
		"sent": func(f *Folders) { fate(f) },
	} {
		f := openFolders(t, t.TempDir())
		must.Succeed(t, f.Prepare(t.Context(), routed(f)))
		crash(f)
		taken := takeOutbox(f)
		for range 2 {
			f = reopen(t, f)
			must.Succeed(t, f.Prepare(t.Context(), routed(f)))
			fate(f)
			taken += takeOutbox(f)
		}
		if taken != 1 {
			t.Errorf("killed once it was %s, it has been sent %d times", name, taken)
		}
	}
	if f := openFolders(t, t.TempDir()); fate(f) != "unknown" || takeOutbox(f) != 0 {
		t.Error("a payment that has started has been sent from new folders")
	}
}

func statusReport(status string) string {
	return fmt.Sprintf(`<?xml version="1.0"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>%s</FIToFIPmtStsRpt></Document>`,
		strings.ReplaceAll(status, "ID", payment.ID))
}

func ofTransaction(code string) string {
	return statusReport("<TxInfAndSts><OrgnlInstrId>ID</OrgnlInstrId><TxSts>" + code + "</TxSts></TxInfAndSts>")
}

func because(reason string) string {
	return statusReport("<TxInfAndSts><OrgnlInstrId>ID</OrgnlInstrId>" + rejection(reason) + "</TxInfAndSts>")
}

func TestOnlyAClearAndFinalAnswerDecides(t *testing.T) {
	paid, rejected := ofTransaction("ACSC"), because("AM04")
	with := func(report, more string) []string {
		return []string{strings.Replace(report, "</TxInfAndSts>", more+"</TxInfAndSts>", 1)}
	}
	repeating := func(terms string) []string { return with(paid, "<OrgnlTxRef>"+terms+"</OrgnlTxRef>") }
	const other = "0123456789abcdef0123456789abcdef"
	group := func(id, says string) string {
		return "<OrgnlGrpInfAndSts><OrgnlMsgId>" + id + "</OrgnlMsgId>" + says + "</OrgnlGrpInfAndSts>"
	}
	under := func(groups, report string) []string {
		return []string{strings.Replace(report, "<TxInfAndSts>", strings.ReplaceAll(groups, "ID", payment.ID)+"<TxInfAndSts>", 1)}
	}
	for name, c := range map[string]struct {
		inbox []string
		want  string
		left  int
	}{
		"settled":       {[]string{ofTransaction("PDNG"), paid, paid}, "paid", 0},
		"only accepted": {[]string{ofTransaction("ACSP")}, "unknown", 0},
		"rejected":      {[]string{because("AM04")}, "rejected AM04", 0},
		"as a whole":    {[]string{statusReport("<OrgnlGrpInfAndSts><OrgnlMsgId>ID</OrgnlMsgId><GrpSts>RJCT</GrpSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf></OrgnlGrpInfAndSts>")}, "rejected AC04", 0},
		"from Windows":  {[]string{"\ufeff" + strings.ReplaceAll(paid, "><", ">\r\n<")}, "paid", 0},
		"duplicate":     {[]string{because("AM05")}, "unknown", 1},
		"both":          {[]string{paid, rejected}, "unknown", 2},
		"cut short":     {[]string{paid[:len(paid)-5]}, "unknown", 1},
		"no message":    {[]string{"", "<a/>", "\x00"}, "unknown", 3},
		"oversized":     {[]string{paid + strings.Repeat(" ", maxReportSize)}, "unknown", 1},
		"another's":     {[]string{strings.Replace(paid, payment.ID, "X-1", 1)}, "unknown", 1},

		"never sent":              {[]string{strings.Replace(paid, payment.ID, other, 1)}, "unknown", 1},
		"its group agrees":        {under(group("ID", "<OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId><GrpSts>ACCC</GrpSts>"), paid), "paid", 0},
		"its group is paid":       {under(group("ID", "<GrpSts>ACSC</GrpSts>"), rejected), "unknown", 1},
		"its group is rejected":   {under(group("ID", "<GrpSts>RJCT</GrpSts>"), paid), "unknown", 1},
		"its group is a repeat":   {under(group("ID", "<StsRsnInf><Rsn><Prtry>E004</Prtry></Rsn></StsRsnInf>"), rejected), "unknown", 1},
		"one of two is a repeat":  {under(group(other, "")+group("ID", "<StsRsnInf><Rsn><Cd>DU01</Cd></Rsn></StsRsnInf>"), rejected), "unknown", 1},
		"a group beside a status": {under(group("ID", "<GrpSts>ACSC</GrpSts>")+group(other, ""), strings.Replace(ofTransaction("PDNG"), payment.ID, other, 1)), "paid", 1},
		"of a return":             {under(group("R-1", "<OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId>"), rejected), "unknown", 1},
		"of an enquiry":           {with(rejected, "<OrgnlGrpInf><OrgnlMsgNmId>pacs.028</OrgnlMsgNmId></OrgnlGrpInf>"), "unknown", 1},
		"two codes":               {[]string{strings.Replace(rejected, "<TxSts>", "<TxSts>ACSC</TxSts><TxSts>", 1)}, "unknown", 1},

		// Bug 1423.
		"not received":           {[]string{because("AG09"), because("NOOR")}, "unknown", 2},
		"no reason":              {[]string{ofTransaction("RJCT")}, "unknown", 1},
		"a duplicate in words":   {append(with(because("NARR"), ""), with(rejected, "<StsRsnInf><AddtlInf>Duplicate payment</AddtlInf></StsRsnInf>")...), "unknown", 2},
		"a duplicate, then paid": {[]string{because("DUPL"), paid}, "paid", 1},
		"beside a torn payment":  {[]string{paid[:len(paid)-5], rejected}, "unknown", 2},
		// Bug 1429.
		"the same terms":              {repeating(`<IntrBkSttlmAmt Ccy="EUR">0123.450</IntrBkSttlmAmt><Cdtr><Agt><FinInstnId><BICFI>BRCHUS33</BICFI></FinInstnId></Agt></Cdtr>`), "paid", 0},
		"another amount":              {repeating(`<IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>`), "unknown", 1},
		"another currency":            {repeating(`<Amt><InstdAmt Ccy="USD">123.45</InstdAmt></Amt>`), "unknown", 1},
		"another payee":               {repeating(`<Cdtr><Agt><FinInstnId><BICFI>CEDRDEFF</BICFI></FinInstnId></Agt></Cdtr>`), "unknown", 1},
		"another account":             {repeating(`<DbtrAcct><Id><Othr><Id>X</Id></Othr></Id></DbtrAcct>`), "unknown", 1},
		"another sum":                 {[]string{statusReport(group("ID", "<OrgnlCtrlSum>1</OrgnlCtrlSum><GrpSts>ACSC</GrpSts>"))}, "unknown", 1},
		"another sum beside a status": {under(group("ID", "<OrgnlCtrlSum>1</OrgnlCtrlSum>"), paid), "unknown", 1},
		"another sum in one of two":   {under(group(other, "")+group("ID", "<OrgnlCtrlSum>1</OrgnlCtrlSum>"), paid), "unknown", 1},
		"the same sum":                {under(group("ID", "<OrgnlCtrlSum>123.45</OrgnlCtrlSum>"), paid), "paid", 0},
		"the sum of a link's batch":   {under(group(other, "<OrgnlCtrlSum>999</OrgnlCtrlSum>"), paid), "paid", 0},
		"another firm as payee":       {repeating(`<Cdtr><Pty><Id><OrgId><AnyBIC>CEDRDEFF</AnyBIC></OrgId></Id></Pty></Cdtr>`), "unknown", 1},
		"another deal":                {with(paid, "<OrgnlEndToEndId>X</OrgnlEndToEndId>"), "unknown", 1},
		"the same deal":               {with(paid, "<OrgnlEndToEndId>A&amp;B &lt;1></OrgnlEndToEndId>"), "paid", 0},
		// Bug 1710.
		"a late copy, then paid": {[]string{because("TM01"), because("DT01"), paid}, "paid", 2},
		// Bug 1430.
		"the link's own id": {under(group(other, ""), paid), "paid", 0},
		"another's UETR":    {with(paid, "<OrgnlUETR>"+other+"</OrgnlUETR>"), "unknown", 1},
		// Bug 1438.
		"unknown statuses":  {[]string{ofTransaction("CANC"), ofTransaction("acsc"), ofTransaction(""), statusReport("")}, "unknown", 4},
		"another's pending": {[]string{strings.Replace(ofTransaction("ACSP"), payment.ID, other, 1)}, "unknown", 1},
	} {
		f := openFolders(t, t.TempDir())
		for i, text := range c.inbox {
			must.Do(os.WriteFile(f.path("inbox", fmt.Sprint(i, ".xml")), []byte(text), 0o600))
		}
		if got, left := fate(f), len(must.Get(os.ReadDir(f.path("inbox")))); got != c.want || left != c.left || len(f.doubts) != left {
			t.Errorf("%s: it is %s, with %d files left and the complaints %v", name, got, left, f.doubts)
		}
	}
}

func TestNoLaterAnswerChangesTheSecret(t *testing.T) {
	f := openFolders(t, t.TempDir())
	for _, code := range []string{"RJCT", "ACSC"} {
		f = reopen(t, f)
		must.Do(os.WriteFile(f.path("inbox", code+".xml"), []byte(strings.Replace(because("AM04"), "RJCT", code, 1)), 0o600))
		if got := fate(f); got != "rejected AM04" || len(f.doubts) != len(must.Get(os.ReadDir(f.path("inbox")))) {
			t.Errorf("after %s it is %s, with the complaints %v", code, got, f.doubts)
		}
	}
}

func TestTheOwnerMayListMoreFinalReasons(t *testing.T) {
	for reason, text := range map[string]string{"E042": because("E042"), NoReason: ofTransaction("RJCT")} {
		f := openFolders(t, t.TempDir(), reason)
		must.Do(os.WriteFile(f.path("inbox", "answer.xml"), []byte(text), 0o600))
		if got := fate(f); got != "rejected "+reason {
			t.Errorf("for %s it is %s", reason, got)
		}
	}
}

// Bug 1421.
func TestAnAnswerThatTakesAnothersNameIsRead(t *testing.T) {
	f := openFolders(t, t.TempDir())
	fate(f)
	must.Do(os.WriteFile(f.path("inbox", "answer.xml"), []byte(ofTransaction("PDNG")), 0o600))
	reports, _, _ := f.readReports()
	must.Do(os.WriteFile(f.path("inbox", "answer.part"), []byte(ofTransaction("ACSC")), 0o600))
	must.Do(os.Rename(f.path("inbox", "answer.part"), f.path("inbox", "answer.xml")))
	must.Do(f.discard(reports[0]))
	if got := fate(reopen(t, f)); got != "paid" {
		t.Errorf("it is %s", got)
	}
}

// Bug 1423.
func TestARejectedMessageLeavesTheOutboxBeforeTheBondsGoBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFolders(t, t.TempDir())
		must.Do(f.Prepare(t.Context(), routed(f)))
		must.Do(os.WriteFile(f.path("inbox", "answer.xml"), []byte(because("AM04")), 0o600))
		first := fate(f)
		time.Sleep(linkPatience)
		if then := fate(f); first != "unknown" || then != "rejected AM04" || takeOutbox(f) > 0 {
			t.Errorf("it is %s, and then %s", first, then)
		}
	})
}

// Bug 1431.
func TestTwoAgentsCannotShareTheirFolders(t *testing.T) {
	if _, err := OpenFolders(openFolders(t, t.TempDir()).directory, banks, nil); err == nil {
		t.Error("the folders have been opened twice")
	}
}

// CreditTransfer is for the test of the schema.
func CreditTransfer() []byte {
	return creditTransfer(routed(&Folders{banks: banks, changes: new(tally)}), time.Now())
}

// Bug 1579.
func TestARejectionThatWasReadBeforeASecondOrderIsNotFiledAfterIt(t *testing.T) {
	f := openFolders(t, t.TempDir())
	fate(f)
	must.Do(os.WriteFile(f.path("inbox", "answer.xml"), []byte(because("AC04")), 0o600))
	reports, _, _ := f.readReports()
	second := routed(f)
	second.Repeat = repeatAfter("")
	must.Do(errors.Join(f.Decide(second, unsent), f.Prepare(t.Context(), second), f.send(second)))
	takeOutbox(f)
	if isNew, _ := f.file(reports[0].answers[0], hearsay{}); isNew {
		t.Error("it has been filed")
	}
}

// Bug 1593. Each of four places has no id, a link's own, the first order's or the second's.
func TestARejectionCountsOnlyIfItNamesTheLastOrderAndNoOther(t *testing.T) {
	second := payment
	second.Repeat = "abc"
	names := []string{"", "LINK-1", payment.ID, payment.ID + second.Repeat}
	for _, last := range []Payment{payment, second} {
		sent := must.Get(readTerms(creditTransfer(last, time.Now())))
		for i := range 256 {
			given := []string{names[i&3], names[i>>2&3], names[i>>4&3], names[i>>6]}
			text := ""
			for _, group := range given[2:] {
				if group != "" {
					text += "<OrgnlGrpInfAndSts><OrgnlMsgId>" + group + "</OrgnlMsgId><GrpSts>ACTC</GrpSts></OrgnlGrpInfAndSts>"
				}
			}
			text += fmt.Sprintf("<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>%s</OrgnlMsgId></OrgnlGrpInf><OrgnlInstrId>%s</OrgnlInstrId><OrgnlUETR>ID</OrgnlUETR>%s</TxInfAndSts>",
				given[0], given[1], rejection("AC04"))
			counts := must.Get(readAnswers([]byte(statusReport(text)), func(string) (*terms, error) { return sent, nil }, nil))[0].Stage == refused
			other, isOwn := names[5-slices.Index(names, sent.Order)], slices.Contains(given[:2], sent.Order)
			if counts && (slices.Contains(given[:2], other) || last == second && !isOwn && given[0] != "") || !counts && isOwn && !slices.Contains(given, other) {
				t.Errorf("after the order %s, a rejection with the ids %q counts: %t", sent.Order, given, counts)
			}
		}
	}
}

// Bug 1594. A backup may have missed any of the files.
func TestNoPartOfABackupSendsAMessageAgain(t *testing.T) {
	for caught, files := 0, 1; caught < 1<<files; caught++ {
		f := openFolders(t, t.TempDir())
		p, backup := routed(f), map[string][]byte{}
		must.Do(f.Prepare(t.Context(), p))
		paths := must.Get(filepath.Glob(f.path("*", "*")))
		files = len(paths)
		for i, path := range paths {
			if caught>>i&1 == 1 {
				backup[path] = must.Get(os.ReadFile(path))
			}
		}
		must.Do(f.send(p))
		must.Do(os.Rename(f.outgoing(p.ID), f.path("taken")))
		for path, text := range backup {
			must.Do(os.WriteFile(path, text, 0o600))
		}
		f = reopen(t, f)
		if must.Do(f.send(p)); takeOutbox(f) > 0 {
			t.Errorf("it has been sent again from the files %b of %q", caught, paths)
		}
	}
}

func TestABackupByHardLinksSendsNoMessageAgain(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("files' times of change are read only on Linux")
	}
	f, backup := openFolders(t, t.TempDir()), t.TempDir()
	p := routed(f)
	must.Do(f.Prepare(t.Context(), p))
	paths := slices.DeleteFunc(must.Get(filepath.Glob(f.path("*", "*"))), func(path string) bool { return strings.Contains(path, ".changes-") })
	for i, path := range paths {
		must.Do(os.Link(path, fmt.Sprint(backup, "/", i)))
	}
	must.Do(f.send(p))
	must.Do(os.Rename(f.outgoing(p.ID), f.path("taken")))
	time.Sleep(20 * time.Millisecond) // A file system's clock ticks no more often.
	for i, path := range paths {
		must.Do(os.Rename(fmt.Sprint(backup, "/", i), path))
	}
	f = reopen(t, f)
	if must.Do(f.send(p)); takeOutbox(f) > 0 {
		t.Error("it has been sent again")
	}
}

func TestARestoredOutboxSendsNoMessageAgain(t *testing.T) {
	if openbug.Fails(t, 1594, "sent again") {
		return
	}
	f := openFolders(t, t.TempDir())
	p := routed(f)
	must.Do(errors.Join(f.Prepare(t.Context(), p), f.send(p)))
	backup := must.Get(os.ReadFile(f.outgoing(p.ID)))
	takeOutbox(f)
	f.Close()
	must.Do(os.WriteFile(f.outgoing(p.ID), backup, 0o600))
	if takeOutbox(f) > 0 { // The link needs no agent.
		t.Error("it has been sent again")
	}
}

func TestWhatAKillLeftHalfWrittenIsRemoved(t *testing.T) {
	f := openFolders(t, t.TempDir())
	for _, folder := range []string{"outbox", "sent", "inbox"} {
		must.Do(os.WriteFile(f.path(folder, ".unfinished-X"), nil, 0o600))
	}
	if left := must.Get(filepath.Glob(reopen(t, f).path("*", ".unfinished-*"))); !slices.Equal(left, []string{f.path("inbox", ".unfinished-X")}) {
		t.Errorf("%q are left", left)
	}
}
