package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	// A bundle goes to this many validators at once, and a block is asked of that many.
	submitCopies = 2
	watchCopies  = 3
	// A paused validator closes no socket, so give up on one after this long.
	submitTimeout  = 500 * time.Millisecond
	requestTimeout = 5 * time.Second
	retryPause     = 10 * time.Millisecond
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}, Timeout: requestTimeout}

// call sends a request to a validator, and decodes its answer into result if there is one.
func (n *network) call(ctx context.Context, validator int, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+n.deskAddress(validator)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	if result == nil {
		return nil
	}
	return gob.NewDecoder(response.Body).Decode(result)
}

func (n *network) get(ctx context.Context, validator int, path string, result any) error {
	return n.call(ctx, validator, http.MethodGet, path, nil, result)
}

// tryValidators starts several attempts at validators spread over the network.
// Each moves on to another until it succeeds or ctx ends.
func (n *network) tryValidators(ctx context.Context, copies int, attempt func(validator int) error) {
	count := len(n.Stakes)
	first := rand.IntN(count)
	for nth := range copies {
		go func() {
			for validator := first + nth*count/copies; attempt(validator%count) != nil && sleep(ctx, retryPause); {
				validator = rand.IntN(count)
			}
		}()
	}
}

// submit hands a bundle over in the background, trying for as long as patience.
func (n *network) submit(ctx context.Context, bundle []byte, patience time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(patience, cancel)
	n.tryValidators(ctx, submitCopies, func(validator int) error {
		ctx, cancel := context.WithTimeout(ctx, submitTimeout)
		defer cancel()
		return n.call(ctx, validator, http.MethodPost, "/bundles", bundle, nil)
	})
}

// firstAnnouncement returns the first word of a height from any validator, or nil if ctx ends.
func (n *network) firstAnnouncement(ctx context.Context, height int64) *announcement {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan *announcement, watchCopies)
	n.tryValidators(ctx, watchCopies, func(validator int) error {
		var announcement announcement
		err := n.get(ctx, validator, fmt.Sprint("/blocks/", height), &announcement)
		if err == nil {
			heard <- &announcement
		}
		return err
	})
	select {
	case announcement := <-heard:
		return announcement
	case <-ctx.Done():
		return nil
	}
}
