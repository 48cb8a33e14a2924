package console

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// prefixDigits is the least number of a hash's hexadecimal digits by which a block can be looked up. The table of
// blocks shows just that many.
const prefixDigits = 8

type blockPage struct {
	attestedBlock
	Parent   chain.Hash   `json:"parent"`
	Time     uint64       `json:"time_ms"`
	Proposer *stake.Index `json:"proposer,omitempty"`
	// Epoch is the epoch whose stake table voted on the block. If Joint is set, the table before it voted too.
	Epoch uint32 `json:"epoch"`
	Joint bool   `json:"joint"`
	// Batches is the number of the block's batches. It is nil if the node has only the block's outline.
	Batches *int `json:"batches,omitempty"`
	// Sequential are the proposers of the height's first iterations, whether or not they were needed.
	Sequential   []stake.Index `json:"sequential"`
	Certificates []certificate `json:"certificates"`
	// Seen is what the node measured, if it saw the block become final lately.
	Seen *finalBlock `json:"seen,omitempty"`
}

type certificate struct {
	Kind    string    `json:"kind"`
	Height  uint64    `json:"height"`
	Signers stake.Set `json:"signers"`
	// Held is the signers' weight, out of Total. Both count seats for a committee's certificate, and otherwise stake.
	Held  uint64 `json:"held,string"`
	Total uint64 `json:"total,string"`
}

// serveBlock finds a final block by ?height=, or by at least the start of its ?hash=.
func (c *Console) serveBlock(response http.ResponseWriter, request *http.Request) {
	status, err := c.look(request.Context())
	if err != nil || !status.Current {
		http.Error(response, "this node is not sure yet that its chain is the newest", http.StatusServiceUnavailable)
		return
	}
	query := request.URL.Query()
	hash := strings.ToLower(query.Get("hash"))
	for _, height := range c.heightsFor(query.Get("height"), hash) {
		if block, found := c.blockAt(height); found && strings.HasPrefix(block.Hash().String(), hash) {
			answerWith(response, c.describe(block))
			return
		}
	}
	http.Error(response, "this node has no such final block", http.StatusNotFound)
}

func (c *Console) heightsFor(height, hash string) []uint64 {
	if number, err := strconv.ParseUint(height, 10, 64); err == nil && number > 0 {
		return []uint64{number}
	}
	if len(hash) < prefixDigits {
		return nil
	}
	prefix, err := strconv.ParseUint(hash[:prefixDigits], 16, 32)
	if err != nil {
		return nil
	}
	return c.heightsWith(uint32(prefix))
}

func (c *Console) blockAt(height uint64) (chain.FinalBlock, bool) {
	if block, found := c.provenAt(height); found {
		return block, true
	}
	c.reading.Lock()
	defer c.reading.Unlock()
	return c.node.Block(height)
}

func (c *Console) describe(block chain.FinalBlock) blockPage {
	network := c.node.Network
	page := blockPage{
		attestedBlock: attestedBlock{block.Height, block.Iteration, block.Hash()}, Parent: block.Parent, Time: block.Time,
		Proposer: proposerOf(network, block.Block), Epoch: block.Electorate.Epoch(), Joint: block.Electorate.IsJoint(),
		Sequential: sequentialProposers(network, &block.Header),
	}
	if block.HasItsContents() {
		page.Batches = new(len(block.Batches))
	}
	for _, signed := range []*chain.Certificate{block.Finality.Validation, block.Finality.Seal, block.Finality.Attestation} {
		if signed != nil {
			scale := network.Scale(signed.Statement)
			page.Certificates = append(page.Certificates, certificate{
				signed.Kind.String(), signed.Height, signed.Signers, stake.Weigh(scale, signed.Signers).Old, scale.Total(),
			})
		}
	}
	_, recent := c.blocks(block.Height - 1)
	if at := slices.IndexFunc(recent, func(seen finalBlock) bool { return seen.Height == block.Height }); at >= 0 {
		page.Seen = &recent[at]
	}
	return page
}

func proposerOf(network *chain.Network, block *chain.Block) *stake.Index {
	if chain.IsClosing(block.Height) || network.IsEmergency(block.Iteration) {
		return nil
	}
	return new(network.ProposerOf(block))
}

func sequentialProposers(network *chain.Network, header *chain.Header) (proposers []stake.Index) {
	network, err := network.For(header.Electorate)
	if err != nil || chain.IsClosing(header.Height) {
		return nil
	}
	for iteration := range network.Parameters.SequentialIterations {
		proposers = append(proposers, network.Proposer(header.Height, iteration))
	}
	return proposers
}
