package naive

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// refs is what is remembered of past instructions.
type refs struct {
	height  uint64
	used    int
	senders map[uint64]pages
	// joint has the other senders' refs that each member has signed together with them, and voided those of its Voids.
	joint, voided map[uint64]pages
	// operations are the terms of all that the operators have sent, without their senders.
	operations   []string
	reservations []reservation
}

// pages are one sender's refs.
type pages struct {
	forgotten, newest []string
	full              []page
	horizon           uint64
}

type page struct {
	refs   []string
	height uint64
	used   int
}

type reservation struct {
	by     uint64
	target name
	bar    uint64
	until  int64
	dead   bool
}

type name struct {
	member uint64
	ref    string
}

func nameOf(in instruction.Instruction) name { return name{in.Sender(), in.Ref} }

func targetOf(in instruction.Instruction) (target name) {
	target.member, target.ref = in.TargetName()
	return target
}

// shared puts all petitioners' refs under one sender, unranked.
func (n name) shared() name {
	if instruction.IsPetitioner(n.member) {
		key := instruction.KeyOfRef(n.member, n.ref)
		return name{instruction.Anyone, "~" + string(key[:])}
	}
	return n
}

// after returns what is remembered when a block of that time begins.
func (r refs) after(now int64, parameters genesis.Parameters, members int) refs {
	r.height++
	r.reservations = slices.DeleteFunc(slices.Clone(r.reservations), func(one reservation) bool { return one.until < now })
	kept := int(parameters.RefsKept)
	for _, all := range []*map[uint64]pages{&r.senders, &r.joint, &r.voided} {
		*all = maps.Collect(maps.All(*all))
		for sender, p := range *all {
			for len(p.full) > 0 && r.used-p.full[0].used >= kept && len(refsIn(p.full[1:])) >= kept/members {
				p.forgotten, p.horizon, p.full = slices.Concat(p.forgotten, p.full[0].refs), max(p.horizon, p.full[0].height), p.full[1:]
			}
			(*all)[sender] = p
		}
	}
	return r
}

func (p pages) has(ref string) bool {
	return slices.Contains(p.newest, ref) || slices.ContainsFunc(p.full, func(one page) bool { return slices.Contains(one.refs, ref) })
}

// with returns the pages with a ref, if they lack it. A page that it fills notes height and used.
func (p pages) with(ref string, height uint64, used int, parameters genesis.Parameters) pages {
	if p.has(ref) {
		return p
	}
	if p.newest = append(slices.Clip(p.newest), ref); len(p.newest) >= int(min(parameters.RefsKept/64, 1024)) {
		p.full, p.newest = append(slices.Clip(p.full), page{p.newest, height, used}), nil
	}
	return p
}

func refsIn(pages []page) (all []string) {
	for _, p := range pages {
		all = append(all, p.refs...)
	}
	return all
}

var digits = regexp.MustCompile("[0-9]+")

func stemOf(ref string) (stem string) {
	longest := 0
	for _, run := range digits.FindAllStringIndex(ref, -1) {
		if run[1]-run[0] > longest {
			stem, longest = ref[:run[0]], run[1]-run[0]
		}
	}
	return stem
}

// mayBeForgotten reports whether a ref is unranked, or no higher than a forgotten one of its series.
func (p pages) mayBeForgotten(ref string) bool {
	if len(ref) > 35 || ref[0] == '~' {
		return true
	}
	alike := slices.DeleteFunc(slices.Clone(p.forgotten), func(old string) bool { return len(old) != len(ref) || old[0] == '~' })
	var stems []string
	for _, old := range alike {
		if stem := stemOf(old); len(stems) < 16 && !slices.Contains(stems, stem) {
			stems = append(stems, stem)
		}
	}
	series := slices.Index(stems, stemOf(ref))
	return slices.ContainsFunc(alike, func(old string) bool { return old >= ref && slices.Index(stems, stemOf(old)) == series })
}

func (r *refs) bar(ref name) (bar uint64) {
	if p := r.senders[ref.shared().member]; p.mayBeForgotten(ref.shared().ref) {
		bar = p.horizon
	}
	for _, one := range r.reservations {
		if one.target == ref && !one.dead {
			bar = min(bar, one.bar)
		}
	}
	return bar
}

func (n *Ledger) isUsed(ref name) bool {
	return n.refs.senders[ref.shared().member].has(ref.shared().ref) ||
		slices.ContainsFunc(n.openInstructions(), func(open instruction.Instruction) bool { return nameOf(open) == ref }) ||
		slices.ContainsFunc(n.Waiting, func(w Waiter) bool { return nameOf(w.Instruction) == ref })
}

func (r *refs) use(ref name, parameters genesis.Parameters) {
	r.used++
	r.senders[ref.shared().member] = r.senders[ref.shared().member].with(ref.shared().ref, r.height, r.used, parameters)
	for i := range r.reservations {
		r.reservations[i].dead = r.reservations[i].dead || r.reservations[i].target == ref
	}
}

// take gives an instruction its leaf, if it is to have one.
func (n *Ledger) take(in instruction.Instruction, now int64) {
	parameters, checked := n.Amendments.Epoch.Parameters, n.believed(in.Checked)
	if in.IsAheadOf(now, parameters.ClockTolerance.Duration()) || checked >= n.refs.height || n.isUsed(nameOf(in)) || checked < n.refs.bar(nameOf(in)) && n.voucherFor(in) == nil {
		return
	}
	if slices.ContainsFunc(in.Signatures[1:], func(s instruction.Signature) bool { return !n.countsAsCosignature(s, in, now) }) {
		return
	}
	if n.protocol < 4 && (len(in.From.ID) > 35 || len(in.To.ID) > 35) {
		return
	}
	n.refs.use(nameOf(in), parameters)
	for _, s := range in.Signatures {
		if s.Ref != "" {
			n.refs.use(name{s.Member, s.Ref}, parameters)
		}
	}
	if w := n.voucherFor(in); w != nil {
		w.tried = append(slices.Clip(w.tried), signersOf(in)[0])
	}
	if in.Kind == instruction.Void && rule.AVoidCoversJointSignatures.HoldsIn(n.protocol) {
		n.noteVoid(nameOf(in), now)
	}
	switch {
	case n.repeatsOperation(in):
		n.addLeaf(in, instruction.Repeated)
	case now > in.Expiry:
		n.addLeaf(in, instruction.Expired)
	case in.Kind == instruction.Void:
		n.addLeaf(in, n.outcomeOfVoid(in))
		n.voidDraft(in, now)
	case !n.signJointly(in):
		n.addLeaf(in, instruction.Cancelled)
	case in.Kind == instruction.Reserve:
		n.addLeaf(in, n.reserveRef(in, now))
	default:
		n.judge(in)
		return
	}
	n.giveNotice(in, false)
}

// repeatsOperation also notes an operation that is new.
func (n *Ledger) repeatsOperation(in instruction.Instruction) bool {
	if !in.Kind.IsOperation() || !rule.AnOperationIsDoneOnce.HoldsIn(n.protocol) {
		return false
	}
	in.By = 0
	terms, earlier := string(in.AppendTerms(nil)), n.refs.operations
	n.refs.operations = append(slices.Clip(earlier), terms)
	return slices.Contains(earlier, terms)
}

func (n *Ledger) noteVoid(of name, now int64) {
	p := n.refs.voided[of.member]
	p.full = slices.Clone(p.full)
	for i := range p.full {
		if slices.Contains(p.full[i].refs, of.ref) {
			p.full[i].height = uint64(max(now, 1))
		}
	}
	n.refs.voided[of.member] = p.with(of.ref, uint64(max(now, 1)), n.refs.used, n.Amendments.Epoch.Parameters)
}

func (n *Ledger) mayBeJoint(of name) bool {
	p := n.refs.joint[of.member]
	return p.has(of.ref) || p.horizon > 0 && p.mayBeForgotten(of.ref)
}

func (n *Ledger) outcomeOfVoid(in instruction.Instruction) instruction.Outcome {
	if _, isDraft := epoch.SerialOfDraft(in.Ref); !isDraft && n.mayBeJoint(nameOf(in)) {
		return instruction.NotPermitted
	}
	return instruction.Cancelled
}

// signJointly notes the cosigners that have no ref. It reports false instead if one may have voided the sender's since it signed.
func (n *Ledger) signJointly(in instruction.Instruction) bool {
	parameters := n.Amendments.Epoch.Parameters
	joint := slices.DeleteFunc(slices.Clone(in.Signatures[1:]), func(s instruction.Signature) bool {
		return s.Ref != "" || !rule.AVoidCoversJointSignatures.HoldsIn(n.protocol)
	})
	for _, s := range joint {
		if p := n.refs.voided[s.Member]; p.has(in.Ref) || p.horizon > 0 && p.mayBeForgotten(in.Ref) && s.SignedAt <= int64(p.horizon)+int64(parameters.ClockTolerance) {
			return false
		}
	}
	for _, s := range joint {
		n.refs.joint[s.Member] = n.refs.joint[s.Member].with(in.Ref, n.refs.height, n.refs.used, parameters)
	}
	return true
}

// believed is the height that a claim stands for on this chain.
func (n *Ledger) believed(checked uint64) uint64 {
	switch e, restarts, height := n.Amendments.Epoch, checked/(1<<40), checked%(1<<40); {
	case restarts < e.Restarts:
		return min(height, e.CommonHeight)
	case restarts == e.Restarts:
		return height
	}
	return checked
}

func (n *Ledger) countsAsCosignature(s instruction.Signature, in instruction.Instruction, now int64) bool {
	if own := (name{s.Member, s.Ref}); s.Ref != "" {
		checked := n.believed(s.Checked)
		return n.protocol >= 4 && checked < n.refs.height && !n.isUsed(own) && checked >= n.refs.bar(own)
	}
	isTogether, isRecent := s.SignedAt == in.Signatures[0].SignedAt, s.SignedAt == 0 && n.firstProtocol >= 4 || s.SignedAt != 0 && now <= s.SignedAt+24*60*60*1000
	return n.protocol < 4 || now > in.Expiry || isTogether && isRecent
}

func (n *Ledger) reserveRef(in instruction.Instruction, now int64) instruction.Outcome {
	target := targetOf(in)
	if in.Until <= instruction.UntilAsksJoint && target.member == in.By && rule.AVoidCoversJointSignatures.HoldsIn(n.protocol) {
		sender := signersOf(in)[0]
		isOwn := strings.HasPrefix(target.ref, n.users[sender].Prefix) || sender.hasMadeUp(target.ref)
		isOwn = isOwn || n.users[sender].Role >= instruction.Approver && n.refs.voided[in.By].has(target.ref)
		if w := n.waitingUnder(target); !n.mayEnd(w, sender) && (!isOwn || w != nil && in.Until == instruction.UntilStopsJoint) {
			return instruction.NotOpen
		}
		if in.Until == instruction.UntilStopsJoint {
			n.noteVoid(target, now)
		}
		if n.mayBeJoint(target) {
			return instruction.NotPermitted
		}
		return instruction.Settled
	}
	if _, known := n.Members[target.member]; !known {
		return instruction.UnknownMember
	}
	if own := slices.DeleteFunc(slices.Clone(n.refs.reservations), func(one reservation) bool { return one.by != in.By }); len(own) >= 4096 {
		return instruction.LimitReached
	}
	n.refs.reservations = append(n.refs.reservations, reservation{in.By, target, n.refs.bar(target), min(in.Until, now+32*24*60*60*1000), n.isUsed(target)})
	return instruction.Settled
}

func (n *Ledger) addLeaf(in instruction.Instruction, outcome instruction.Outcome) {
	n.Leaves = append(n.Leaves, Leaf{Body: string(in.AppendBody(nil)), Outcome: outcome})
}
