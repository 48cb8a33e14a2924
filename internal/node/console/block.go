package console

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// prefixDigits is the least number of a hash's hexadecimal digits by which a block can be looked up. The table of
// blocks shows just that many.
const prefixDigits = 8

// One search for a hash reads the disk for about searchTime, in steps. The next goes on from there.
const searchTime, blocksPerStep = time.Second, 256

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
	// Held is the signers' weight, out of Total. Both count seats for a drawn committee's certificate, and otherwise stake.
	Held  uint64 `json:"held,string"`
	Total uint64 `json:"total,string"`
}

// serveBlock finds a final block by ?height=, or by at least the start of its ?hash=.
func (c *Console) serveBlock(response http.ResponseWriter, request *http.Request) {
	status, err := c.look(request.Context())
	if err == nil && !status.Current && status.Condition == "retired" {
		http.Error(response, "this node has retired, so ask another", http.StatusNotFound)
		return
	} else if err != nil || !status.Current {
		http.Error(response, "this node is not sure yet that its chain is the newest", http.StatusServiceUnavailable)
		return
	}
	var block chain.FinalBlock
	if query := request.URL.Query(); query.Has("hash") {
		block, err = c.findHash(strings.ToLower(query.Get("hash")))
	} else {
		block, err = c.findHeight(query.Get("height"))
	}
	switch {
	case err == errStillReading:
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(response, err.Error(), http.StatusNotFound)
	default:
		answerWith(response, c.describe(block))
	}
}

func (c *Console) findHeight(text string) (none chain.FinalBlock, _ error) {
	height, err := strconv.ParseUint(text, 10, 64)
	if err != nil || height == 0 {
		return none, errors.New("a height is a number from 1 up")
	}
	if block, found := c.blockAt(height); found {
		return block, nil
	}
	if _, newest := c.hashes.span(); height > newest {
		return none, errors.New("this node has no such final block yet")
	}
	return none, errors.New("that block is final, but is not kept here: a validator's own port has only the newest, a relay's API a day's, and an archive's all")
}

var errStillReading = errors.New("this node is still reading its older blocks to look for that hash")

// findHash says that there is no such block only if it has looked at them all.
func (c *Console) findHash(hash string) (none chain.FinalBlock, _ error) {
	prefix, err := strconv.ParseUint(hash[:min(len(hash), prefixDigits)], 16, 32)
	if err != nil || len(hash) < prefixDigits {
		return none, fmt.Errorf("give at least the first %d hexadecimal digits of a hash", prefixDigits)
	}
	for more, late := true, time.Now().Add(searchTime); ; more = c.hashes.extend(blocksPerStep, c.blockAt) {
		lowest, highest := c.hashes.span()
		for _, height := range c.hashes.heightsWith(uint32(prefix)) {
			block, found := c.blockAt(height)
			if !found {
				return none, fmt.Errorf("the hash of block %d starts like that, but that block is not kept here: ask an archive", height)
			} else if strings.HasPrefix(block.Hash().String(), hash) {
				return block, nil
			}
		}
		switch {
		case lowest == 1:
			return none, fmt.Errorf("this node has no such final block, up to height %d", highest)
		case !more:
			return none, fmt.Errorf("this node can't tell: no block from height %d on has that hash, and it finds no older one by its hash. A receipt gives the height too", max(lowest, 1))
		case time.Now().After(late):
			return none, errStillReading
		}
	}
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
