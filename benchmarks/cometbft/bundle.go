package main

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A bundle is one CometBFT transaction: a salt, then instructions, each after
// its length. Bundling spreads CometBFT's cost per transaction over many
// transfers. The salt keeps its duplicate filter from swallowing a row that repeats an earlier one.
const (
	saltSize         = 8
	maxBundleEntries = 512
	maxBundleBytes   = saltSize + maxBundleEntries*(2+instruction.MaxSize)
)

var errMalformedBundle = errors.New("malformed bundle")

func newBundle(instructions [][]byte) []byte {
	bundle := binary.BigEndian.AppendUint64(nil, rand.Uint64())
	for _, encoded := range instructions {
		bundle = append(binary.BigEndian.AppendUint16(bundle, uint16(len(encoded))), encoded...)
	}
	return bundle
}

// unbundle returns the encoded instructions of some bundles, in order.
func unbundle(bundles ...[]byte) (instructions [][]byte, err error) {
	for _, bundle := range bundles {
		if len(bundle) <= saltSize || len(bundle) > maxBundleBytes {
			return nil, errMalformedBundle
		}
		for rest := bundle[saltSize:]; len(rest) > 0; {
			if len(rest) < 2 {
				return nil, errMalformedBundle
			}
			end := 2 + int(binary.BigEndian.Uint16(rest))
			if end > len(rest) {
				return nil, errMalformedBundle
			}
			instructions, rest = append(instructions, rest[2:end]), rest[end:]
		}
	}
	return instructions, nil
}
