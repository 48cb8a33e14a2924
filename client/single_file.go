package client

import "time"

// An instruction is barred if the ledger forgets a ref that its sender used after its Checked. If the ledger's memory is
// shorter than the way to a block, each envelope that gets through bars those behind it, again and again.
//
// So once an instruction has been barred twice, its member's envelopes go in single file for a while. Each is signed only
// when the keys have every earlier use, and then nothing can bar it.
type singleFile struct {
	until time.Time
	// leftAt is when the last envelope left. usedAt is the height of the member's newest receipt.
	leftAt time.Time
	usedAt uint64
}

// singleFiles are by member.
type singleFiles map[uint64]*singleFile

func (all singleFiles) begin(member uint64, now time.Time) {
	if all[member] == nil {
		all[member] = new(singleFile)
	}
	all[member].until = now.Add(singleFileTime)
}

func (all singleFiles) noteUse(member, height uint64) {
	if file := all[member]; file != nil {
		file.usedAt = max(file.usedAt, height)
	}
}

// awaitsItsTurn reports whether a gathering must stay. All of a member's that are ready leave together.
func (c *Client) awaitsItsTurn(g *gathering, now time.Time) bool {
	switch file := c.singleFiles[g.sender]; {
	case file == nil || g.signed || g.beganAt.Before(file.leftAt) || now.Sub(g.beganAt) > answerTimeout+6*c.slack:
	case now.After(file.until):
		delete(c.singleFiles, g.sender)
	case c.senders[g.sender] > 0 || c.refs.keysHeight(g.sender) < file.usedAt:
		return true
	default:
		file.leftAt = now
	}
	return false
}
