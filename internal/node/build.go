package node

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/node/builds"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/replay"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A ledger node tells its validator which build it runs, and the validator signs Check and Execute only if the epoch clears that.
// A ledger node that is barred goes on executing and serving desks, so it counts again as soon as its build is approved.

const (
	// trialSaveInterval is how much of a canary's trial a crash may lose.
	trialSaveInterval = time.Minute
	// startsInterval is how often a ledger node sees whether to keep a checkpoint for replays.
	startsInterval = time.Hour
	// buildsLife is for how long the list of who runs what is served again.
	buildsLife = time.Second
)

func (o *Options) buildName() (string, error) {
	if o.Build != "" {
		return o.Build, nil
	}
	return release.Build()
}

func (f *front) buildFiles() builds.Files {
	return builds.Files{FS: f.FS, Home: &f.Home, Chain: f.network.ID}
}

// noteFirstBuild does that in the background, once the node has come under protocol version 4. The loop may call it.
func (f *front) noteFirstBuild(latest *epoch.Epoch) {
	if latest.Version < genesis.Version4 || latest.Builds.AreListed() {
		return
	}
	f.firstBuild.once.Do(func() {
		f.firstBuild.Go(func() {
			if err := f.buildFiles().NoteFirst(f.buildName); err != nil {
				f.log.Warn("can't note this node's first build, so the next one will count as that", "error", err)
			}
		})
	})
}

type firstBuild struct {
	once sync.Once
	sync.WaitGroup
}

// A clearance remembers what an epoch has said of a build, since every call of the API asks.
type clearance struct{ last atomic.Pointer[cleared] }

type cleared struct {
	in    *epoch.Epoch
	build epoch.Build
	is    epoch.Clearance
}

func (c *clearance) of(build epoch.Build, self stake.Index, in *epoch.Epoch) epoch.Clearance {
	last := c.last.Load()
	if last == nil || last.in != in || last.build != build {
		last = &cleared{in, build, in.Clears(self, build)}
		c.last.Store(last)
	}
	return last.is
}

// clearances are for the latest epoch, and the one that is proposed.
type clearances struct{ now, next clearance }

// qualify adds to a relay's status if its build is barred, or would be by the proposed change. The build has no name while there
// is no ledger node.
func (c *clearances) qualify(status api.Status, build epoch.Build, self stake.Index, epochs roster.Epochs) api.Status {
	var trouble string
	latest, proposed := epochs.Latest, epochs.Proposed
	switch {
	case build.Name == "":
		return status
	case c.now.of(build, self, latest) == epoch.Barred:
		trouble = "this relay vouches for no block: " + whyBarred(build.Name, latest) + ". Put an approved build back"
		if status.Condition == api.Healthy || status.Condition == api.Emergency || status.Condition == api.Repairing {
			status.Condition = api.UnapprovedBuild
		}
	case proposed != nil && c.next.of(build, self, proposed) == epoch.Barred:
		trouble = "this relay is not ready for the proposed change, after which " + whyBarred(build.Name, proposed) + ". Put an approved build back"
	default:
		return status
	}
	status.Reason = strings.TrimSuffix(trouble+"; "+status.Reason, "; ")
	return status
}

func whyBarred(name string, in *epoch.Epoch) string {
	approved := "only the build with which it came under protocol version 4 is"
	if in.Builds.AreListed() {
		approved = "approved are " + strings.Join(in.Builds.Approved[max(0, len(in.Builds.Approved)-3):], ", ")
	}
	return fmt.Sprintf("the build %s is not approved, and this validator is no canary (%s)", name, approved)
}

// judgeBuild answers `tidewater build check`, which asks whether this validator could vouch with the build in ?name=.
func (f *front) judgeBuild(self stake.Index, response http.ResponseWriter, request *http.Request) {
	latest, name := f.history.Latest(), request.URL.Query().Get("name")
	if err := epoch.CheckBuildName(name); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	build, admitted, _ := f.buildFiles().Describe(name, latest) // A start would find the same.
	if admitted != nil && f.checkAdmitted != nil {
		if _, fault := f.checkAdmitted(admitted); fault != nil {
			build.Approval = 0
		}
	}
	answer := "The build " + name
	switch latest.Clears(self, build) {
	case epoch.Barred:
		http.Error(response, whyBarred(name, latest), http.StatusConflict)
		return
	case epoch.OnTrial:
		answer += fmt.Sprintf(" is not approved, but validator %d is a canary, and may try it.", self)
	case epoch.Unlisted:
		answer += " counts as approved."
	case epoch.Approved:
		if slices.Contains(latest.Builds.Approved, name) {
			answer += " is approved."
		} else {
			answer += " is approved here, since it was admitted."
		}
	}
	_, _ = io.WriteString(response, answer) // A caller that has gone needs no answer.
}

// ownBuild is what a validator's ledger node knows of its build.
type ownBuild struct {
	name string
	// filed is builds.Files.Describe. It may be called once the history has the handovers, since only their operators can approve.
	filed func() (epoch.Build, *epoch.Amendment)
	// last and isRetracted are what reviewAdmitted has found.
	last        atomic.Pointer[judgedBuild]
	isRetracted bool
	trial       *builds.Trial
	shown       atomic.Pointer[shownBuilds]
}

func (b *ownBuild) judged() judgedBuild {
	if last := b.last.Load(); last != nil {
		return *last
	}
	build, _ := b.filed()
	return judgedBuild{Build: build}
}

func (b *ownBuild) whole() epoch.Build { return b.judged().Build }

type shownBuilds struct {
	at     time.Time
	builds *v1.Builds
}

func (l *ledgerNode) identifyBuild() error {
	name, err := l.buildName()
	if err != nil {
		return err
	}
	l.build.name, l.build.trial = name, l.buildFiles().OpenTrial(name)
	l.build.filed = sync.OnceValues(func() (epoch.Build, *epoch.Amendment) {
		build, admitted, err := l.buildFiles().Describe(name, l.history.Latest())
		if err != nil {
			l.log.Warn("a file about this node's builds can't be used", "error", err)
		}
		return build, admitted
	})
	return nil
}

// report sends to the validator. What a link says first is followed by the build.
func (l *ledgerNode) report(report link.Report) {
	// Whatever its build, a validator that runs supports the chain's version.
	if l.parentVersion == nil || link.IsKnownIn(max(*l.parentVersion, l.history.Latest().Version), report) {
		l.link.Send(report)
	}
	if progress, is := report.(link.Progress); is && progress.Fresh {
		l.report(link.Build{Build: l.build.whole()})
	} else if is && l.node != nil {
		l.reviewAdmitted()
	}
}

func (l *ledgerNode) clearance() epoch.Clearance {
	return l.clearances.now.of(l.build.whole(), l.table.Self, l.history.Latest())
}

// keepTrial saves a canary's trial from time to time, and says in the log if the build is not approved.
func (l *ledgerNode) keepTrial(ctx context.Context) error {
	go func() {
		if halted, _ := l.loop.wait(ctx); halted && l.node.Status().Alarm != "" {
			l.failTrial() // At once, since whoever sees the alarm may kill the node.
		}
	}()
	for more, last := true, epoch.Unlisted; more; {
		switch now := l.clearance(); {
		case now == last:
		case now == epoch.Barred:
			l.log.Error("this relay vouches for no block: put an approved build back", "reason", whyBarred(l.build.name, l.history.Latest()))
		case now == epoch.OnTrial:
			l.log.Info("this build is on trial", "build", l.build.name)
		}
		last, more = l.clearance(), sleep(ctx, trialSaveInterval)
		if err := l.build.trial.Save(); err != nil {
			l.log.Warn("can't save the build's trial", "error", err)
		}
	}
	return nil
}

// Finalized implements ledgernode.Listener.
func (l *ledgerNode) Finalized(final ledgernode.Final) {
	latest := l.history.Latest()
	if l.clearance() == epoch.OnTrial {
		l.build.trial.Agree(&final.Header, 4*latest.Parameters.LongestGap(latest.Version))
	}
	if l.Home.Ledger.IsRemote() {
		l.noteFirstBuild(latest)
	}
	l.ledgerProcess.Finalized(final)
}

// failTrial is for a ledger node that has raised the alarm, or whose results are not the final ones.
func (l *ledgerNode) failTrial() {
	if err := l.build.trial.Disagree(); err != nil {
		l.log.Error("can't note that the build has failed its trial", "error", err)
	}
}

// keepReplayStarts keeps checkpoints from which another build can replay this node's blocks.
func (l *ledgerProcess) keepReplayStarts(ctx context.Context) error {
	history := time.Duration(min(cmp.Or(l.Home.History.KeepBlocks, config.Default().History.KeepBlocks), math.MaxUint32)) * time.Second
	for sleep(ctx, startsInterval) {
		if err := replay.KeepStart(l.data, len(l.history.Cuts()), history, l.Now()); err != nil {
			l.log.Warn("can't keep a checkpoint for `tidewater build replay`", "error", err)
		}
	}
	return nil
}

// describeBuilds says who runs what, as each relay's ledger node said when it last linked to this one.
func (l *ledgerNode) describeBuilds() *v1.Builds {
	if shown := l.build.shown.Load(); shown != nil && time.Since(shown.at) < buildsLife {
		return shown.builds
	}
	latest, network := l.history.Latest(), l.history.Current()
	all := &v1.Builds{Own: l.build.name, Clearance: v1.Clearance(l.clearance() + 1), AgreedMs: uint64(l.build.trial.Agreed().Milliseconds())}
	for _, canary := range latest.Canaries() {
		all.Canaries = append(all.Canaries, uint32(canary))
	}
	for _, relay := range network.Relays() {
		build, isKnown := epoch.ParseBuild(l.transport.Build(relay))
		clearance := v1.Clearance_CLEARANCE_UNSPECIFIED
		if isKnown {
			clearance = v1.Clearance(latest.Clears(relay, build) + 1)
		}
		at := slices.IndexFunc(all.InUse, func(use *v1.BuildInUse) bool { return use.Name == build.Name && use.Clearance == clearance })
		if at < 0 {
			at, all.InUse = len(all.InUse), append(all.InUse, &v1.BuildInUse{Name: build.Name, Clearance: clearance})
		}
		use := all.InUse[at]
		use.Validators, use.Stake = append(use.Validators, uint32(relay)), use.Stake+network.Table.Of(relay)
	}
	slices.SortStableFunc(all.InUse, func(a, b *v1.BuildInUse) int { return cmp.Compare(b.Stake, a.Stake) })
	l.build.shown.Store(&shownBuilds{time.Now(), all})
	return all
}
