package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A block's list of batches is most of what a leaf is sent, and one copy would do.
// But a leaf that waited for one uplink would be as slow as that one, or as dead.
// So the list travels ahead, while the committee is still voting: one uplink
// previews the candidate that should win, and then all of them race to deliver
// just its warrant. Any other block, and any late one, comes whole from all.
//
// A preview is unsigned. It means nothing until a warrant names its hash.

// maxPreviews bounds the previews that a leaf keeps for a height.
const maxPreviews = 4

// askForPreviews picks the height's previewer. The first uplink to give its outlook
// is near, and was alive a moment ago.
func (c *Core) askForPreviews(relay stake.Index) {
	h, l := c.height, c.leaf
	slot := slices.Index(l.relays, relay)
	if h.previewer != nil || slot < 0 || l.uplinks[slot].letDown {
		return
	}
	h.previewer = &relay
	c.send(&PreviewRequest{h.number}, relay)
}

// ensurePreviews is for a height that opens before any outlook has come.
func (c *Core) ensurePreviews() {
	if c.height.open == 0 || c.height.previewer != nil {
		return
	}
	c.askForPreviews(c.forest.source)
	for _, relay := range c.leaf.relays {
		c.askForPreviews(relay)
	}
}

// blamePreviewer passes over it from now on, until every uplink has had its turn.
func (c *Core) blamePreviewer() {
	l := c.leaf
	if c.height.previewer == nil {
		return
	}
	if slot := slices.Index(l.relays, *c.height.previewer); slot >= 0 {
		l.uplinks[slot].letDown = true
	}
	if !slices.ContainsFunc(l.uplinks, func(link uplink) bool { return !link.letDown }) {
		for slot := range l.uplinks {
			l.uplinks[slot].letDown = false
		}
	}
}

func (c *Core) receivePreview(from stake.Index, block *chain.Block) (news bool) {
	h := c.height
	if h.previewer == nil || from != *h.previewer || block.Height != h.number {
		return false
	}
	if block.Warrant != nil || !c.wellFormed(block) {
		c.ban(from, "a malformed preview")
		return false
	}
	preview := &offer{Block: block, hash: block.Hash(), from: from}
	h.previews = appendBounded(h.previews, maxPreviews-1, preview)
	late := slices.IndexFunc(h.awaited, func(a awaited) bool { return a.warrant.Block == preview.hash })
	return late >= 0 && c.joinWarrant(from, h.awaited[late].warrant, false)
}

func (c *Core) receivePreviewRequest(from stake.Index, height uint64) {
	h, r := c.height, c.relay
	if c.network.IsRelay(from) || height <= r.previewAt[from] || height > h.number+1 {
		return
	}
	r.previewAt[from] = height
	if height == h.number && h.favourite != nil {
		c.sendPreview(from)
	}
}

// preview shows the candidate of the lowest hopeful iteration to the leaves that asked.
func (c *Core) preview() {
	h := c.height
	if len(h.candidates) == 0 || len(h.validated) > 0 || c.isLate() {
		return
	}
	hopeful := c.hopeful()
	if candidates := h.candidates.at(hopeful); len(candidates) > 0 && candidates[0] != h.favourite && hopeful <= h.open {
		h.favourite = candidates[0]
		h.favourite.previewed = true
		c.sendPreview(c.relay.subscribers...)
	}
}

// sendPreview leaves out the committee, which has had the candidate itself.
func (c *Core) sendPreview(leaves ...stake.Index) {
	block := c.height.favourite.Block
	committee := c.network.Committee(block.Height, block.Iteration)
	c.send(&Preview{block}, slices.DeleteFunc(slices.Clone(leaves), func(leaf stake.Index) bool {
		return c.relay.previewAt[leaf] != block.Height || committee.Of(leaf) > 0
	})...)
}

// isLate reports whether something has failed at this height. A previewer may have too.
func (c *Core) isLate() bool {
	return c.height.wave > 0 || c.now.After(c.height.opening.Add(c.pace.timeout))
}

// forLeaves returns the least that tells the leaves of a validated block.
func (c *Core) forLeaves(validated *offer) Message {
	if candidate := c.height.candidates.find(validated.hash); candidate != nil && candidate.previewed && !c.isLate() {
		return &Certified{Certificate: validated.Warrant}
	}
	return &Warranted{validated.Block}
}
