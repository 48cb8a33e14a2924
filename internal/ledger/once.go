package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// A desk may send an instruction any number of times, through any relays, and it must be carried out at most once. So the first
// instruction to be executed under a sender's ref uses that ref, and the ref log records a hash of its terms. Say that ref "T1" has
// paid 100. Another copy of it gets no outcome, since the first receipt answers it. "T1" for 200 is refused as RefUsed. Refusals are
// logged too, under keys of their own (see refs.go), so that each is given only once. window.go says how entries are forgotten.

// execute gives an instruction its outcome. An instruction gets no outcome if it is malformed, is not signed by those
// who may speak for its sender, or has had its outcome already. Nor does it get one if it is so old that an earlier
// outcome may have been forgotten, or is postdated and can't be remembered for long enough.
func (x *execution) execute(p *prepared, index int) error {
	if p.malformed || x.authorise(&p.Instruction) != nil {
		return nil
	}
	if x.memory.TooOld(p.Stamp) || !x.memory.hasRoomFor(&p.Instruction) {
		return nil
	}
	leaf := Leaf{Body: x.block.Bodies[index], Source: int32(index)}
	switch user, used := x.userOf(p); {
	case used && user.Terms == p.terms:
		return nil
	case used:
		return x.refuseReuse(leaf, p, user)
	case x.block.Time > p.Expiry:
		return x.refuseLate(leaf, p)
	}
	x.source = leaf.Source
	leaf.Outcome = x.decide(p, leaf.Body)
	if leaf.Outcome != reported {
		x.emit(leaf, p.key, p.terms)
	}
	x.keepIfPostdated(p, p.key)
	return nil
}

// keepIfPostdated holds on to the log entry that p has just made under a key, if p's signing time is
// in the future: see postdated.go.
func (x *execution) keepIfPostdated(p *prepared, key RefKey) {
	if x.memory.isPostdated(p.Stamp) {
		made, _ := x.ledger.pending.find(key)
		x.keep(made, p.Sender(), p.Stamp)
	}
}

// userOf returns the latest leaf of the instruction that has used p's ref.
func (x *execution) userOf(p *prepared) (Ref, bool) {
	if open, found := x.openRef(p.key); found {
		return open, true
	}
	if logged, found := x.logged(p); found {
		return logged, true
	}
	return x.keptRef(p.Sender(), p.key)
}

// logged returns the newest entry of the log under p's ref, unless it is forgotten.
func (x *execution) logged(p *prepared) (Ref, bool) {
	ref, found := x.ledger.pending.find(p.key)
	if !found {
		ref, found = p.committed, p.inHistory
	}
	return ref, found && ref.Number >= x.memory.Forgotten.Refs
}

func (r *registry) keptRef(sender uint64, key RefKey) (Ref, bool) {
	if kept, found := r.memory.postdated.find(sender, key); found {
		return kept.Ref, true
	}
	return Ref{}, false
}

// FinalRefs is what the state knew of refs after a committed block. It never changes.
type FinalRefs struct {
	Remembered
	state *registry
}

// FinalRefs describes the last committed block.
func (l *Ledger) FinalRefs() FinalRefs {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.layers[l.final].registry
	return FinalRefs{state.memory.Remembered, &state}
}

// IsNewestStep reports whether a leaf is that of an instruction that is still open, and its newest.
func (f FinalRefs) IsNewestStep(leaf Ref) bool {
	newest, open := f.state.openRef(leaf.Key)
	return open && newest.Height == leaf.Height && newest.Leaf == leaf.Leaf
}

// Held returns the latest leaf under a ref if the state itself holds that leaf, apart from the ref log. The state does
// so while the instruction is open or postdated. The list has one leaf, or none.
func (f FinalRefs) Held(sender uint64, key RefKey) []Ref {
	if open, found := f.state.openRef(key); found {
		return []Ref{open}
	}
	if kept, found := f.state.keptRef(sender, key); found {
		return []Ref{kept}
	}
	return nil
}

// refuseLate gives the outcome Expired to a copy that reached a block too late, unless that copy has had the outcome
// before. The ref must stay unused: the sender may have signed the same terms with a later expiry, and whoever holds
// the old copy could otherwise get in first.
func (x *execution) refuseLate(leaf Leaf, p *prepared) error {
	key := ExpiredKey(p.key, p.terms, p.Expiry)
	if answered, err := x.remembersAny(p.Sender(), key); err != nil || answered {
		return err
	}
	leaf.Outcome = instruction.Expired
	x.emit(leaf, key, p.terms)
	x.keepIfPostdated(p, key)
	return nil
}

// refuseReuse gives the outcome RefUsed to an instruction whose ref has been used with other terms, unless it has had
// an outcome before. The refusal promises that this instruction never settles. So the ref must stay in use until this
// instruction is too old, which may be long after the ref's first use would be forgotten. The first use is therefore
// logged again.
func (x *execution) refuseReuse(leaf Leaf, p *prepared, user Ref) error {
	key := ReuseKey(p.key, p.terms)
	if answered, err := x.remembersAny(p.Sender(), key, ExpiredKey(p.key, p.terms, p.Expiry)); err != nil || answered {
		return err
	}
	leaf.Outcome = instruction.RefUsed
	x.emit(leaf, key, p.terms)
	x.keepIfPostdated(p, key)
	// Entries after the last Mark are all forgotten at the same time. So if the first use has an entry there already, a
	// second entry would not keep it any longer.
	if logged, found := x.logged(p); !found || logged.Number < x.memory.lastMark().Refs {
		x.log(user)
	}
	if x.memory.isPostdated(p.Stamp) {
		x.keep(user, p.Sender(), p.Stamp)
	}
	return nil
}

func (x *execution) remembersAny(sender uint64, keys ...RefKey) (found bool, err error) {
	consider := func(_ int, ref Ref) { found = found || ref.Number >= x.memory.Forgotten.Refs }
	for i, key := range keys {
		if _, kept := x.keptRef(sender, key); kept {
			return true, nil
		}
		if ref, pending := x.ledger.pending.find(key); pending {
			consider(i, ref)
		}
	}
	err = x.history.LookupAll(keys, consider)
	return found, err
}

// emit adds a leaf to the block.
func (x *execution) emit(leaf Leaf, key RefKey, terms TermsHash) {
	ref := Ref{Key: key, Terms: terms, Height: x.height, Leaf: uint32(len(x.leaves))}
	x.leaves = append(x.leaves, leaf)
	if leaf.IsLogged() {
		x.log(ref)
	}
	if leaf.Source == Earlier && leaf.Outcome.Ended() {
		x.followKept(ref)
	}
}

// IsLogged reports whether the ref log has an entry for a leaf. The log has an instruction's first leaf and its last.
// It leaves out the steps between: there can be any number of them, and only the latest is of use, which the open
// instruction itself holds. It also leaves out a holder's proceeds from a payout, which have no instruction or ref of
// their own.
func (leaf *Leaf) IsLogged() bool {
	return leaf.Source != Earlier || leaf.Outcome.Ended() && !instruction.Kind(leaf.Body[0]).IsProceeds()
}

func (x *execution) log(ref Ref) {
	ref.Number = x.memory.Newest.Refs
	x.ledger.pending.add(ref)
	x.memory.Newest.Refs++
	x.refs++
}
