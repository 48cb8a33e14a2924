package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// delivery settles without another side.
func (o *office) delivery(ref string) []byte {
	return o.sale(ref, "500.00", "1", "APMT", "FREE", "</SctiesTxTp>", "$0<SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond>")
}

func TestWhatHasEndedTakesNoMemoryAndIsStillKnown(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("typo", o.sale("FIXED", unopened...))
	o.sendAndSettle("fixed", o.delivery("FIXED"))
	o.sendAndSettle("a", o.sale("S"))
	o.sendAndSettle("b", o.request(cancel, "S"))
	if entries, ids := len(o.gateway.Entries.rows), len(o.gateway.TxIDs.rows); entries+ids > 0 {
		t.Errorf("with nothing open, it holds %d entries and %d TxIds", entries, ids)
	}
	o.restart()
	o.send("c", o.delivery("FIXED"))
	o.send("d", o.delivery("S"))
	o.sendAndSettle("e", o.request(hold, "FIXED"))
	o.sendAndSettle("f", o.request(hold, "S"))
	if got := o.summary(); !strings.HasSuffix(got, "sese.024.c REFE\nsese.024.d REFE\nsese.031.e Dnd DSET\nsese.031.f Dnd DCAN") {
		t.Error(got)
	}
}

func TestEachTxIdIsForgottenInItsOwnTime(t *testing.T) {
	o := inMemory(t)
	wait := func(days time.Duration) {
		o.now = o.now.Add(days * 24 * time.Hour)
		o.settle()
	}
	for i := range 5 {
		o.sendAndSettle("first", o.delivery(fmt.Sprint(i)))
		wait(7)
	}
	wait(92 - 35 + 10) // The first two are now over 92 days old.
	o.restart()
	for i, want := range []int{2, 2, 1, 1, 1} {
		o.sendAndSettle("again", o.delivery(fmt.Sprint(i)))
		if got := len(o.terms[fmt.Sprint(i)]); got != want {
			t.Errorf("the TxId %d was sent %d times, and should be %d", i, got, want)
		}
	}
}

func TestADamagedRecordOfEndedTradesNeverMakesATxIdNew(t *testing.T) {
	memory := disk.NewMemory()
	o := newOffice(t, memory, "gateway")
	o.sendAndSettle("a", o.delivery("S"))
	o.gateway.NewSince = time.UnixMilli(o.gateway.Progress.Began)
	memory.Damage("gateway/state/ended/log-0", 3)
	o.send("b", o.delivery("S"))
	var err error
	for turns := 0; turns < 3 && err == nil; turns++ {
		o.step()
		_, err = o.gateway.turn(t.Context())
	}
	if read := must.Get(memory.List("gateway/read")); err == nil || len(read) != 1 || len(o.terms["S"]) != 1 {
		t.Errorf("it has acted on %v, and the error is %v", read, err)
	}
	must.Do(o.gateway.Close())
	if err := o.start(); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("at the next start: %v", err)
	}
}
