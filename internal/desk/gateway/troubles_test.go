package gateway

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A troubledDisk keeps times by the office's clock, and has the troubles that it is given.
type troubledDisk struct {
	*disk.Memory
	o     *office
	times map[string]fileTimes
	// sent has the time at which each message came, by its label, and unlisted those that came since the last listing.
	sent     map[string]time.Time
	unlisted []string
	// flow names files of which one comes before each listing. misses says whether a listing lacks a file that has just come.
	flow   []string
	misses func() bool
	// spoil may change the outcome of a message's reading, which it is given the number of.
	spoil    func(label string, reading int) (instead []byte, _ error)
	readings map[string]int
}

func onTroubledDisk(t *testing.T) (*office, *troubledDisk) {
	d := &troubledDisk{Memory: disk.NewMemory(), times: map[string]fileTimes{}, sent: map[string]time.Time{}, readings: map[string]int{}}
	d.o = newOffice(t, d, "gateway")
	return d.o, d
}

func (d *troubledDisk) Times(path string) fileTimes { return d.times[path] }

func (d *troubledDisk) Rename(from, to string) error {
	err := d.Memory.Rename(from, to)
	if name := filepath.Base(to); err == nil && filepath.Base(filepath.Dir(to)) == inboxFolder {
		times := fileTimes{written: d.times[from].written, moved: d.o.now}
		if !strings.HasPrefix(name, claimedPrefix) {
			times.written, d.sent[strings.TrimSuffix(name, messageSuffix)], d.unlisted = d.o.now, d.o.now, append(d.unlisted, name)
		}
		d.times[to] = times
	}
	return err
}

func (d *troubledDisk) List(directory string) ([]string, error) {
	if filepath.Base(directory) != inboxFolder {
		return d.Memory.List(directory)
	}
	for _, kind := range d.flow {
		if err := disk.WriteFile(d, fmt.Sprintf("%s/%s%05d.xml", directory, kind, len(d.sent)), nil); err != nil {
			return nil, err
		}
	}
	names, err := d.Memory.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return d.misses != nil && slices.Contains(d.unlisted, name) && d.misses() })
	d.unlisted = nil
	return names, err
}

func (d *troubledDisk) Open(path string) (disk.File, error) {
	name, isClaimed := strings.CutPrefix(filepath.Base(path), claimedPrefix)
	if _, label := splitName(name); isClaimed && d.spoil != nil {
		d.readings[label]++
		if instead, err := d.spoil(label, d.readings[label]); err != nil {
			return nil, err
		} else if instead != nil {
			other := disk.NewMemory()
			must.Do(disk.WriteFile(other, "file", instead))
			return other.Open("file")
		}
	}
	return d.Memory.Open(path)
}

// killAfter takes a turn, and kills the gateway after so many changes to the disk, or else at the turn's end.
func (d *troubledDisk) killAfter(changes int, downtime time.Duration) {
	d.FailAfter(changes, errCrash)
	if _, err := d.o.gateway.turn(d.o.Context()); err != nil && !errors.Is(err, errCrash) {
		d.o.Fatal(err)
	}
	d.FailAfter(0, nil)
	d.Kill()
	for _, name := range must.Get(d.Memory.List(d.o.root + "/inbox")) {
		if !strings.HasSuffix(name, messageSuffix) { // The failure has struck the flow too.
			must.Do(d.Remove(d.o.root + "/inbox/" + name))
		}
	}
	d.o.step()
	d.o.now = d.o.now.Add(downtime)
	must.Do(d.o.start())
}

// troubles are what a sequence meets beside its mishaps. They have draws of their own.
type troubles struct {
	*rand.Rand
	*troubledDisk
	kills bool
}

func (s *sequence) newTroubledOffice(t *testing.T, seed uint64) (o *office, claim string) {
	o, d := onTroubledDisk(t)
	claim = s.prepare(o)
	tr := &troubles{Rand: rand.New(rand.NewPCG(seed, 1)), troubledDisk: d}
	if s.troubles, tr.kills = tr, tr.IntN(2) == 0; tr.IntN(2) == 0 {
		d.flow, d.misses = []string{"a", "b", "z"}[:1+tr.IntN(3)], func() bool { return tr.IntN(3) == 0 }
	}
	if tr.IntN(2) == 0 {
		d.spoil = func(label string, reading int) ([]byte, error) {
			if orders := s.under(label); reading > 1 || len(orders) == 0 || strings.HasPrefix(orders[0].words, "instruct") || tr.IntN(4) > 0 {
				return nil, nil
			}
			return []byte("<Docu"), []error{nil, syscall.EIO}[tr.IntN(2)]
		}
	}
	return o, claim
}

func (tr *troubles) mayKill() {
	if tr != nil && tr.kills && tr.IntN(4) == 0 {
		tr.o.run(tr.IntN(3))
		changes := tr.IntN(24)
		tr.o.Log("killed after changes:", changes)
		tr.killAfter(changes, linkGrace+5*time.Second)
	}
}

func (tr *troubles) endFlow() {
	if tr != nil {
		tr.flow = nil
	}
}

// dropUnread leaves out the orders whose files have been rejected, since they could not be read.
func (s *sequence) dropUnread(replies []file) {
	s.orders = slices.DeleteFunc(s.orders, func(each order) bool {
		return s.troubles != nil && s.troubles.readings[each.label] > 0 && strings.Contains(strings.Join(repliesTo(each.label, replies), ""), ">NONREF<")
	})
}

// cameLate reports whether a downtime has made an AFTE late. checkLinks sees whether that is true.
func (s *sequence) cameLate(sent order, replies []file) bool {
	return s.troubles != nil && strings.Contains(strings.Join(repliesTo(sent.label, replies), ""), "has settled already")
}

// checkLinks fails if an AFTE was said to be late, and came in time.
func (s *sequence) checkLinks(o *office) {
	for _, each := range s.orders {
		link := afterLink.FindSubmatch(each.message)
		if link != nil && s.cameLate(each, o.received) {
			if delay := s.troubles.sent[each.label].Sub(time.UnixMilli(int64(o.useOf(1, string(link[1])).Time))); delay <= linkGrace {
				o.Errorf("%s is rejected, and came %v after %s had settled", each.label, delay, link[1])
			}
		}
	}
}

// checkNewUnit changes the bond's unit, and asks for the holdings a minute later.
func (o *office) checkNewUnit() {
	o.countInHundredths()
	o.now = o.now.Add(unitLife)
	o.sendAndSettle("query", messagetest.Example(o, "query.semt.021.xml"))
	for _, held := range o.ledger.Holdings(1) {
		if held.Account.ID == "1" && held.Asset == bond {
			o.expectIn(len(o.received), "<FaceAmt>"+instruction.FormatDecimal(held.Quantity, 2)+"<")
		}
	}
}

func TestTheOrderHoldsUnderSteadyArrivalsFailingReadsKillsAndANewUnit(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(*sequences / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSequence(seed)
			hasty, claim := s.newTroubledOffice(t, seed)
			s.check(hasty, claim)
			s.checkLinks(hasty)
			hasty.checkNewUnit()
		})
	}
}

func TestSteadyArrivalsNeitherKeepAMessageInTheInboxNorLetALaterOnePassIt(t *testing.T) {
	o, d := onTroubledDisk(t)
	o.sendAndSettle("a", o.sale("S", onHold...))
	d.flow = []string{"instruction"}
	o.send("release", o.release("S"))
	if o.run(3); o.useOf(1, "S").Progress.Held != 0 {
		t.Error("the release is still in the inbox")
	}
	o.send("hold", o.request(hold, "S"))
	o.run(3)
	d.flow = nil
	if o.settle(); o.useOf(1, "S").Progress.Held == 0 {
		t.Error("the release has lifted a later hold")
	}
}

func TestAMessagesAgeOnARealDiskCountsFromItsRenaming(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	defer o.gateway.Close()
	path, old := o.root+"/inbox/a", time.Unix(1e9, 0)
	must.Do(errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, old, old), os.Rename(path, path+messageSuffix)))
	if times := o.gateway.folders.timesOf("", []string{"a.xml"}, o.gateway.start)[0]; !times.written.Equal(old) || !times.moved.After(old) {
		t.Errorf("its times are %+v", times)
	}
}

func TestAMessageIsCarriedOutOrRejectedWhicheverOfItsReadingsGoesWrong(t *testing.T) {
	for bad := 1; bad <= 3; bad++ {
		for _, failure := range []error{nil, io.ErrUnexpectedEOF} {
			o, d := onTroubledDisk(t)
			o.sendAndSettle("a", o.sale("S"))
			d.spoil = func(_ string, reading int) ([]byte, error) {
				if reading != bad {
					return nil, nil
				}
				return []byte{}, failure
			}
			o.send("hold", o.request(hold, "S"))
			o.sendAndSettle("sale", o.delivery("D"))
			for label, isDone := range map[string]bool{"hold": o.useOf(1, "S").Progress.Held != 0, "sale": o.useOf(1, "D") != nil} {
				if texts := repliesTo(label, o.received); texts == nil || strings.Contains(texts[0], "<Rjctd>") == isDone {
					t.Errorf("after reading %d, the %s is done: %t, and its replies are %v", bad, label, isDone, texts)
				}
			}
		}
	}
}

func TestAReleaseThatWasPassedUnreadDoesNotLiftTheHoldAfterARestart(t *testing.T) {
	o, d := onTroubledDisk(t)
	o.sendAndSettle("a", o.sale("S"))
	d.spoil = func(label string, _ int) ([]byte, error) { return nil, map[string]error{"c": syscall.EIO}[label] }
	for i := range turnSize {
		o.send(fmt.Sprint("b", i), nil)
	}
	o.send("c", o.release("S"))
	o.send("d", o.request(hold, "S"))
	o.run(2)
	d.spoil = nil
	o.restart()
	if o.settle(); o.useOf(1, "S").Progress.Held == 0 {
		t.Error("the release has lifted a later hold")
	}
}

func TestALinkThatCameInTimeIsMetWheneverTheGatewayIsKilled(t *testing.T) {
	for _, turnsApart := range []int{0, 2} {
		for turns := range 3 {
			for changes := range 12 {
				o, d := onTroubledDisk(t)
				o.send("a", o.delivery("A"))
				o.run(turnsApart)
				o.send("b", messagetest.Change(t, o.delivery("B"), slices.Concat(linked("AFTE", "A"), linked("WITH", "C"))...))
				o.send("c", o.delivery("C"))
				o.run(turns)
				d.killAfter(changes, time.Minute)
				if o.settle(); o.outcomeOf("B") != instruction.Settled || o.outcomeOf("C") != instruction.Settled {
					t.Fatalf("killed after %d turns and %d changes:\n%s", turns, changes, o.summary())
				}
			}
		}
	}
}

func TestALinkThatCameLateWhileTheGatewayWasDownIsRejected(t *testing.T) {
	o, _ := onTroubledDisk(t)
	o.sendAndSettle("a", o.delivery("A"))
	o.now = o.now.Add(time.Minute)
	o.send("late", messagetest.Change(t, o.delivery("B"), linked("AFTE", "A")...))
	o.restart()
	o.settle()
	o.expectLast("sese.024.late INVL")
}

func TestStatementsAndRequestsFollowAChangeOfUnit(t *testing.T) {
	inHundredths := func() *office {
		o := inMemory(t)
		o.sendAndSettle("a", o.sale("S"))
		o.offerAndSettle(o.gift("G", 25))
		o.countInHundredths()
		o.now = o.now.Add(unitLife)
		return o
	}
	o := inHundredths()
	o.now = midnight
	o.settle()
	o.expectIn(len(o.received)-1, "<FaceAmt>0.25<")
	o.expectIn(len(o.received), "<FaceAmt>10.25<")

	o = inHundredths()
	o.gateway.Network = seldomProven{o.network, must.Get(o.Statement(t.Context(), o.gateway.Signer, 0))}
	o.now = midnight
	o.run(int(time.Minute / time.Second))
	o.expectIn(len(o.received), "<FaceAmt>10.25<")

	o = inHundredths()
	o.gateway.Network = registerDown{o.network}
	o.sendAndSettle("query", messagetest.Example(t, "query.semt.021.xml"))
	o.expectIn(len(o.received), "<Unit>1025<")
	o.validate()

	withQuantity := []string{"</ReqDtls>", "$0<AddtlInf><Qty><FaceAmt>5.00</FaceAmt></Qty></AddtlInf>"}
	o = inHundredths()
	if o.sendAndSettle("hold", o.request(hold, "S", withQuantity...)); o.useOf(1, "S").Progress.Held == 0 {
		t.Errorf("a hold in the new unit has had\n%s", o.summary())
	}
}
