package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// MaxDeals is how many an agent answers for at once.
const MaxDeals = 4096

// AskAgent gives each instruction's Lock the hashes that the agent at a URL has for its terms, which must be complete.
// The agent is sent only digests. Its answer needs no trust: with any other hashes nothing is paid, and the bonds go back.
func AskAgent(ctx context.Context, url string, sides ...*instruction.Instruction) error {
	for some := range slices.Chunk(sides, MaxDeals) {
		deals := make([]instruction.Hash, len(some))
		for i, in := range some {
			deals[i] = in.Deal()
		}
		hashes, err := askHashes(ctx, strings.TrimSuffix(url, "/")+"/hashes", deals)
		if err != nil {
			return fmt.Errorf("asking the agent for its hashes: %w", err)
		}
		for i, in := range some {
			in.Lock.Hashes = hashes[i]
		}
	}
	return nil
}

// unredirected follows no redirection, by which another firm's URL could have a desk send requests into its own network.
var unredirected = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func askHashes(ctx context.Context, url string, deals []instruction.Hash) (hashes []instruction.Hashes, _ error) {
	question, _ := json.Marshal(deals) // A Hash can't fail to encode.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(question))
	if err != nil {
		return nil, err
	}
	response, err := unredirected.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s says %s", url, response.Status)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, 512*MaxDeals)).Decode(&hashes); err != nil {
		return nil, err
	}
	if len(hashes) != len(deals) {
		return nil, fmt.Errorf("%s has %d answers to %d deals", url, len(hashes), len(deals))
	}
	return hashes, nil
}
