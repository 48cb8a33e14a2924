package client

// One client can serve many members, and a member's backlog should delay only that member. Relays see to that for what
// they have taken, but most of a backlog waits here. If one member sends 300,000 transfers, another's next transfer would
// wait 13 s for its turn. And a relay would refuse it, if it shared a submission with some of the 300,000.
//
// So while any member is busy, the quiet members' instructions go in express submissions, which get the relays' room first.
// A backlog that all members share has no busy member, and goes out oldest first. Splitting it would only slow it down,
// since a relay checks a group's signatures again for each part of the group, and new instructions would overtake old ones.
const (
	// A member is quiet while it has fewer than quietLimit instructions outstanding.
	quietLimit = maxSubmissionItems
	// It is busy if it has busyLimit, and those are at least one in busyShare of all.
	busyLimit, busyShare = 4 * quietLimit, 2
)

// senders counts each member's outstanding instructions.
type senders struct {
	outstanding map[uint64]int
	// anyBusy is as of the last review.
	anyBusy bool
}

func (s *senders) count(member uint64, change int) {
	if s.outstanding == nil {
		s.outstanding = map[uint64]int{}
	}
	if s.outstanding[member] += change; s.outstanding[member] == 0 {
		delete(s.outstanding, member)
	}
}

func (s *senders) review() {
	most, all := 0, 0
	for _, count := range s.outstanding {
		most, all = max(most, count), all+count
	}
	s.anyBusy = most >= max(busyLimit, all/busyShare)
}

// goesExpress reports whether a member's next instruction goes in an express submission.
func (s *senders) goesExpress(member uint64) bool {
	return s.anyBusy && s.outstanding[member] < quietLimit
}

// partQuietMembers moves the quiet members' instructions to express submissions, out of others that no relay has. A file's
// first submissions are formed before its member is known to be busy, and so are shared with whoever sent just then.
func (c *Client) partQuietMembers() {
	if !c.senders.anyBusy {
		return
	}
	for _, s := range c.queue {
		if s.route.express || s.parted || len(s.copies) > 0 || s.isReplicated || s.disputed {
			continue
		}
		s.parted = !s.forming
		for _, it := range s.items {
			if !it.answered.Load() && !it.awaitingSettlement && c.senders.goesExpress(it.sender) {
				c.add(c.withdrawItem(s, it), s.route)
			}
		}
	}
}
