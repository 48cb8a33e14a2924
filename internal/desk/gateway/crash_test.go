package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const hold, cancel = "hold.sese.030.xml", "cancel.sese.020.xml"

// playDay has each kind of message, and checks all that comes of them.
func (o *office) playDay() {
	o.offer(o.purchase("P", 1200))
	o.settle()
	o.send("a", o.sale("S", "500.00", "1200", "NPAR", "PART", "<Ind>false", "<Ind>true"))
	o.send("b", []byte("<not XML"))
	o.settle()
	o.send("c", o.request(hold, "S", "true<", "false<"))
	o.settle()
	o.offer(o.gift("G", 300))
	o.settle()
	// This one needs no other side, so a second instruction for it would settle too.
	o.send("d", o.sale("F", "500.00", "7", "APMT", "FREE", "</SctiesTxTp>", "$0<SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond>"))
	o.settle()
	o.send("e", o.sale("MISTAKE"))
	o.send("f", o.request(cancel, "MISTAKE"))
	o.settle()
	o.sendAndSettle("g", o.sale("FIXED", unopened...))
	o.sendAndSettle("h", o.sale("FIXED-2"))
	o.sendAndSettle("i", o.delivery("F"))
	o.now = o.now.Add(24 * time.Hour)
	o.settle()
	o.expect(`
		sese.028
		sese.024.b OTHR
		sese.024.a Mtchd PREA
		sese.025.a 1000
		sese.024.a Mtchd PART LACK
		sese.031.c Cmpltd
		sese.025 300
		sese.025.a 200
		sese.024.d Mtchd
		sese.025.d 7
		sese.024.e CMIS
		sese.024.e CANI
		sese.027.f CANI
		sese.024.g SAFE
		sese.024.h CMIS
		sese.024.i REFE
		semt.017 1000 93 1000 300 200 7
		semt.002 93`)
	o.expectCash(`
		camt.054.a 417.70C TRAD
		camt.054.a 83.55C TRAD
		camt.053 10000.00C 10501.25C 417.70C TRAD 83.55C TRAD`)
	for ref, terms := range o.terms {
		if len(terms) != 1 && (ref != "F" || len(terms) != 2) { // Two messages have the TxId F.
			o.Fatalf("%s was sent as %d different instructions", ref, len(terms))
		}
	}
	read, proofs := must.Get(o.fs.List(o.root+"/read")), must.Get(o.fs.List(o.root+"/receipts"))
	if len(o.terms) != 7 || len(read) != 9 || len(proofs) != 7+7 { // Seven are of statuses.
		o.Fatalf("%d instructions were sent, and it has kept %v and %v", len(o.terms), read, proofs)
	}
}

var errCrash = errors.New("crashed")

// playDayAndCrash stops the gateway in one of its turns, after so many changes to the disk. It then stops
// it at each point of its recovery in turn. It reports whether the turn had that many changes.
func playDayAndCrash(t *testing.T, turn, changes int, crash func(*disk.Memory)) (o *office, turns int, crashed bool) {
	memory := disk.NewMemory()
	o = newOffice(t, memory, "gateway")
	o.turn = func() {
		if turns == turn {
			memory.FailAfter(changes, errCrash)
		}
		turns++
		_, err := o.gateway.turn(t.Context())
		for allowed := 0; err != nil; allowed++ {
			if !errors.Is(err, errCrash) {
				t.Fatal(err)
			}
			memory.FailAfter(0, nil)
			o.collect() // The back office takes what it can see, before the power goes.
			crash(memory)
			crashed, o.now = true, o.now.Add(time.Millisecond)
			memory.FailAfter(allowed, errCrash)
			err = o.start()
		}
		memory.FailAfter(0, nil)
	}
	o.playDay()
	return o, turns, crashed
}

func TestAGatewayStoppedAtAnyWriteLosesNothingAndSettlesNothingTwice(t *testing.T) {
	o, turns, _ := playDayAndCrash(t, -1, 0, nil)
	o.validate()
	random := rand.New(rand.NewPCG(1, 2))
	for name, crash := range map[string]func(*disk.Memory){
		"killed":          (*disk.Memory).Kill,
		"loses its power": func(memory *disk.Memory) { memory.CutPowerUntidily(random) },
	} {
		points := 0
		for turn := range turns {
			for changes, crashed := 0, true; crashed && !t.Failed(); changes++ {
				t.Run(fmt.Sprintf("%s in turn %d after %d changes", name, turn, changes), func(t *testing.T) {
					o, _, crashed = playDayAndCrash(t, turn, changes, crash)
					if name == "killed" && o.repeats > 0 {
						t.Errorf("%d replies came twice", o.repeats)
					}
				})
				points++
			}
		}
		t.Logf("%s at %d points", name, points-turns)
		if points-turns < 100 {
			t.Errorf("%s at only %d points", name, points-turns)
		}
	}
}

func TestDamageToTheJournalIsNeverTakenForATornEnd(t *testing.T) {
	memory := disk.NewMemory()
	o := newOffice(t, memory, "gateway")
	o.send("a", o.sale("S"))
	o.settle()
	whole := must.Get(disk.ReadFile(memory, "gateway/state/journal"))
	want := must.Get(replayBytes(whole)).Progress
	for offset := range whole {
		whole[offset] ^= 1
		if s, err := replayBytes(whole); err == nil && s.Progress != want {
			t.Fatalf("damage at %d of %d bytes set the gateway back to %+v", offset, len(whole), s.Progress)
		}
		whole[offset] ^= 1
	}
}

func FuzzReplay(f *testing.F) {
	f.Add([]byte(`{"Progress":{"Read":1},"Entries":{"a":{"Serial":1},"b":null}}`))
	f.Fuzz(func(t *testing.T, record []byte) {
		_, _ = replayBytes(record)
		if s, err := replayBytes(checked(record)); err == nil {
			must.Get(replayBytes(must.Get(new(journal).nextLine(s))))
		}
	})
}

// A supervisor restarts the gateway in its old directory.
func TestAGatewayWhoseJournalIsLostOrSetBackDoesNotStart(t *testing.T) {
	for name, spoil := range map[string]func(o *office, old []byte) error{
		"the journal is lost":     func(o *office, _ []byte) error { return os.Remove(o.root + "/state/journal") },
		"the journal is empty":    func(o *office, _ []byte) error { return os.Truncate(o.root+"/state/journal", 0) },
		"the journal is set back": func(o *office, old []byte) error { return os.WriteFile(o.root+"/state/journal", old, 0o600) },
		"the state is lost":       func(o *office, _ []byte) error { return os.RemoveAll(o.root + "/state") },
	} {
		o := newOffice(t, sharedDisk{}, t.TempDir())
		old := must.Get(os.ReadFile(o.root + "/state/journal"))
		o.sendAndSettle("a", o.delivery("S"))
		must.Do(errors.Join(o.gateway.Close(), spoil(o, old)))
		for range 2 {
			if err := o.start(); err == nil {
				t.Errorf("%s, and it starts, to number its replies from 1 again", name)
				must.Do(o.gateway.Close())
			}
		}
	}
}

func replayBytes(journal []byte) (*state, error) { return replay(bytes.NewReader(journal)) }
