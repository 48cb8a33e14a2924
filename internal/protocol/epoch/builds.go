package epoch

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Ledger nodes that share a flaw vouch for each other's wrong results. So a build that the operators have not approved may
// vouch only on a few relays, the canaries. They can't make a certificate by themselves, and the others can without them.

const (
	// CanaryPercent is the share of stake that the canaries stay under. A certificate of ledger nodes needs at least 37%.
	CanaryPercent = 30
	// MaxBuilds bounds the approved builds, and MaxCanaries the validators that are named as canaries.
	MaxBuilds, MaxCanaries = 256, 256
	// MaxBuildName bounds the length of a build's name.
	MaxBuildName = 64
	// DefaultTrial is how long canaries must agree with the others, unless the operators set another time.
	DefaultTrial, maxTrial = 7 * 24 * time.Hour, 366 * 24 * time.Hour
)

// Builds say which programs may vouch for results. They are zero until the operators' first SetBuilds, and never modified.
type Builds struct {
	// Approved are names that release.Build gives.
	Approved []string
	// Canaries are those that the operators have named, in their order. Epoch.Canaries says which of them count.
	Canaries []stake.Index
	// TrialSeconds is how long the canaries must have run a build before the operators' command approves it.
	TrialSeconds uint32
	// Serial is that of the last SetBuilds.
	Serial uint64
}

// AreListed reports whether the operators have listed any build.
func (b *Builds) AreListed() bool { return len(b.Approved) > 0 }

// Trial is TrialSeconds, or the default.
func (b *Builds) Trial() time.Duration {
	return cmp.Or(time.Duration(b.TrialSeconds)*time.Second, DefaultTrial)
}

// Canaries returns those of the named canaries that fit under CanaryPercent of this epoch's stake, taken in their order. So no
// change of stakes can give them more, and none has to be refused for their sake.
func (e *Epoch) Canaries() (fitting []stake.Index) {
	var total, held uint64
	for i := range e.Validators {
		total += e.Validators[i].Stake
	}
	for _, named := range e.Builds.Canaries {
		if with := held + e.Validators[named].Stake; with < stake.Percent(total, CanaryPercent) {
			held, fitting = with, append(fitting, named)
		}
	}
	return fitting
}

// OustedBy returns the canaries that are none in a later epoch.
func (e *Epoch) OustedBy(next *Epoch) []stake.Index {
	remaining := next.Canaries()
	return slices.DeleteFunc(e.Canaries(), func(canary stake.Index) bool { return slices.Contains(remaining, canary) })
}

// A Build is what one ledger node runs.
type Build struct {
	Name string
	// IsFirst says that the node has had this build since it came under protocol version 4.
	IsFirst bool
	// Approval is the serial of a SetBuilds that approves the build, has the operators' signatures, and was handed to the node.
	// That is for a stall, in which no amendment can take effect. It is 0 if there is none.
	Approval uint64
}

const buildFormat = "%s %t %d"

func (b Build) String() string { return fmt.Sprintf(buildFormat, b.Name, b.IsFirst, b.Approval) }

// ParseBuild reads what Build.String wrote. Any other text gives the zero Build.
func ParseBuild(text string) (b Build, isValid bool) {
	if _, err := fmt.Sscanf(text, buildFormat, &b.Name, &b.IsFirst, &b.Approval); err != nil || CheckBuildName(b.Name) != nil {
		return Build{}, false
	}
	return b, true
}

// A Clearance is why a build may vouch for results, or that it may not. The API's are one higher.
type Clearance uint8

const (
	// Barred means that it may not.
	Barred Clearance = iota
	// OnTrial is a build that is not approved, on a canary.
	OnTrial
	// Approved is a build that the operators have approved.
	Approved
	// Unlisted is a node's first build while the operators have listed none, and any build before protocol version 4.
	Unlisted
)

// Clears says whether a validator may vouch for results with a build.
func (e *Epoch) Clears(validator stake.Index, build Build) Clearance {
	switch {
	case slices.Contains(e.Builds.Approved, build.Name) || build.Approval > e.Builds.Serial:
		return Approved
	case e.Version < genesis.Version4 || build.IsFirst && !e.Builds.AreListed():
		return Unlisted
	case slices.Contains(e.Canaries(), validator):
		return OnTrial
	}
	return Barred
}

var buildName = regexp.MustCompile(`^[0-9]+\.[0-9]+\.[0-9]+\+[0-9A-Za-z.-]+$`)

// CheckBuildName fails unless a text has the form of a build's name.
func CheckBuildName(name string) error {
	if len(name) > MaxBuildName || !buildName.MatchString(name) {
		return fmt.Errorf("%.70q is not the name of a build, such as 0.3.1+3f2a9c1, which `tidewater version` prints", name)
	}
	return nil
}

// SetBuilds approves builds, withdraws approvals, or names the canaries. It must leave some build approved.
type SetBuilds struct {
	byOperators
	Approve, Withdraw []string
	// Canaries and TrialSeconds replace the epoch's, unless TrialSeconds is 0.
	Canaries     []stake.Index
	TrialSeconds uint32
	// IsUrgent tells those who sign that the drafter has skipped the checks. It changes nothing else.
	IsUrgent bool
}

func (*SetBuilds) kind() byte { return kindSetBuilds }

func (s *SetBuilds) apply(next *Epoch, serial uint64) error {
	builds, err := s.After(next)
	if err == nil {
		builds.Serial = serial
		next.Builds, next.Serial = builds, serial
	}
	return err
}

// After returns what the terms make of an epoch's builds.
func (s *SetBuilds) After(base *Epoch) (Builds, error) {
	b := base.Builds
	invalid := func(format string, arguments ...any) (Builds, error) {
		return b, fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, arguments...))
	}
	if base.Version < genesis.Version4 {
		return invalid("builds are approved only from protocol version 4 on")
	}
	b.Approved = slices.Clone(b.Approved)
	for _, name := range s.Approve {
		if err := CheckBuildName(name); err != nil {
			return invalid("%w", err)
		} else if !slices.Contains(b.Approved, name) {
			b.Approved = append(b.Approved, name)
		}
	}
	for _, name := range s.Withdraw {
		at := slices.Index(b.Approved, name)
		if at < 0 {
			return invalid("%q is not an approved build", name)
		}
		b.Approved = slices.Delete(b.Approved, at, at+1)
	}
	for i, canary := range s.Canaries {
		if _, err := base.row(canary); err != nil {
			return b, err
		} else if slices.Contains(s.Canaries[:i], canary) {
			return invalid("validator %d is named twice", canary)
		}
	}
	switch {
	case !b.AreListed() || len(b.Approved) > MaxBuilds:
		return invalid("it must leave from 1 to %d builds approved", MaxBuilds)
	case time.Duration(s.TrialSeconds)*time.Second > maxTrial || s.TrialSeconds == 0 && len(s.Canaries) > 0:
		return invalid("a trial lasts from a second to a year")
	case s.TrialSeconds > 0:
		b.Canaries, b.TrialSeconds = s.Canaries, s.TrialSeconds
	}
	return b, nil
}

func (s *SetBuilds) describe(base *Epoch, say func(string, ...any)) {
	if s.IsUrgent {
		say("URGENT: whoever drafted this has skipped the replay, the canaries' trial and the check of what relays run")
	}
	for _, name := range s.Approve {
		say("let any relay run the build %q", name)
	}
	if base != nil && !base.Builds.AreListed() {
		say("unless builds have been listed by then, let only canaries run any other build")
	}
	for _, name := range s.Withdraw {
		say("withdraw the approval of the build %q", name)
	}
	if s.TrialSeconds > 0 {
		say("replace the canaries with these %d, which must run a build for %v before it is approved", len(s.Canaries), time.Duration(s.TrialSeconds)*time.Second)
	}
	for _, canary := range s.Canaries {
		say("make %s a canary", named(base, int(canary)))
	}
}

// ApprovalOf returns the serial of an amendment that approves a build and has this epoch's operators' signatures, for Build.Approval.
func (e *Epoch) ApprovalOf(name string, amendment *Amendment) (serial uint64, _ error) {
	if terms, is := amendment.Terms.(*SetBuilds); !is || !slices.Contains(terms.Approve, name) {
		return 0, fmt.Errorf("it does not approve the build %s", name)
	} else if amendment.Serial <= e.Builds.Serial {
		return 0, fmt.Errorf("%w: the operators have listed the builds since", ErrReplay)
	} else if err := terms.authorise(&Draft{next: e}, amendment); err != nil {
		return 0, err
	}
	return amendment.Serial, nil
}

func (s *SetBuilds) append(out []byte) []byte {
	out = appendCanaries(appendNames(appendNames(out, s.Approve), s.Withdraw), s.Canaries)
	return wire.AppendBool(binary.BigEndian.AppendUint32(out, s.TrialSeconds), s.IsUrgent)
}

func readSetBuilds(r *wire.Reader) Terms {
	return &SetBuilds{Approve: readNames(r), Withdraw: readNames(r), Canaries: readList(r, MaxCanaries, readIndex), TrialSeconds: r.Uint32(), IsUrgent: r.Bool()}
}

func (b *Builds) append(out []byte) []byte {
	out = appendCanaries(appendNames(out, b.Approved), b.Canaries)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(out, b.TrialSeconds), b.Serial)
}

func readBuilds(r *wire.Reader) Builds {
	b := Builds{readNames(r), readList(r, MaxCanaries, readIndex), r.Uint32(), r.Uint64()}
	if !b.AreListed() {
		r.Fail("no build is approved")
	}
	return b
}

func appendNames(out []byte, names []string) []byte {
	return appendList(out, names, func(name *string, out []byte) []byte { return wire.AppendBytes(out, *name) })
}

func readNames(r *wire.Reader) []string {
	return readList(r, MaxBuilds, func(r *wire.Reader) string { return string(r.Bytes(MaxBuildName)) })
}

func appendCanaries(out []byte, canaries []stake.Index) []byte {
	return appendList(out, canaries, func(canary *stake.Index, out []byte) []byte { return binary.AppendUvarint(out, uint64(*canary)) })
}
