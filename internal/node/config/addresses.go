package config

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// Address says where one validator is found.
type Address struct {
	// Peer is the host:port that other validators dial.
	Peer string
	// API is the URL that desks use. It is empty if the validator offers none.
	API string
	// Region is any name that validators close to each other share. It may be empty.
	Region string
	// Ledger is the host:port that ledger nodes dial. If it is empty, they dial Peer's host, three ports above Peer's
	// port.
	Ledger string
}

var addressColumns = []string{"validator", "peer", "api", "region", "ledger"}

const requiredColumns = 3

// ReadAddresses returns the validators' addresses in the order of genesis.
func ReadAddresses(path string) ([]Address, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	addresses, err := parseAddresses(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return addresses, nil
}

func parseAddresses(text []byte) ([]Address, error) {
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 || len(rows[0]) < requiredColumns || !slices.Equal(rows[0], addressColumns[:min(len(rows[0]), len(addressColumns))]) {
		return nil, errors.New("line 1: the header must be validator,peer,api, and may go on with region or region,ledger")
	}
	addresses := make([]Address, len(rows)-1)
	for index, row := range rows[1:] {
		row = append(row, "", "") // for the optional columns
		addresses[index] = Address{Peer: row[1], API: row[2], Region: row[3], Ledger: row[4]}
		if err := errors.Join(
			demand(row[0] == strconv.Itoa(index), "validator: expected %d, since validators count from 0 in the order of genesis", index),
			checkAddress("peer", row[1]),
			checkURL("api", row[2]),
			checkOptionalAddress("ledger", row[4]),
		); err != nil {
			return nil, fmt.Errorf("line %d: %w", index+2, err)
		}
	}
	return addresses, nil
}

func checkURL(field, text string) error {
	if text == "" {
		return nil
	}
	parsed, err := url.Parse(text)
	valid := err == nil && parsed.Host != "" && parsed.Scheme == "https"
	return demand(valid, "%s: %q is not an https:// URL", field, text)
}

// WriteAddresses saves the list in the form that ReadAddresses reads.
func WriteAddresses(path string, addresses []Address) error {
	rows := [][]string{addressColumns}
	for index, address := range addresses {
		rows = append(rows, []string{strconv.Itoa(index), address.Peer, address.API, address.Region, address.Ledger})
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(rows); err != nil {
		return err
	}
	return durable.Publish(path, text.Bytes())
}
