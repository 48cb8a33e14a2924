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

	"github.com/tidewater-clearing/tidewater/internal/csvfile"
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
	// Standby is the URL at which desks find the relay's standby. It may be empty.
	Standby string
}

var addressColumns = []string{"validator", "peer", "api", "region", "ledger"}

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

func parseAddresses(text []byte) (addresses []Address, err error) {
	format := csvfile.Format{Columns: []string{"validator", "peer", "api", "region?", "ledger?", "standby?"}, NoOthers: true, NoShortLines: true}
	err = format.Read(bytes.NewReader(text), func(row *csvfile.Row) {
		address := Address{Peer: row.Trimmed("peer"), API: row.Trimmed("api"), Region: row.Word("region"), Ledger: row.Trimmed("ledger"), Standby: row.Trimmed("standby")}
		row.Refuse(errors.Join(
			demand(row.Trimmed("validator") == strconv.Itoa(len(addresses)), "validator: expected %d, since validators count from 0 in the order of genesis", len(addresses)),
			checkAddress("peer", address.Peer),
			checkURL("api", address.API),
			checkURL("standby", address.Standby),
			checkOptionalAddress("ledger", address.Ledger),
		))
		addresses = append(addresses, address)
	})
	return addresses, err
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
	if slices.ContainsFunc(addresses, func(address Address) bool { return address.Standby != "" }) { // Release 0.3 refuses the column.
		rows[0] = append(slices.Clone(addressColumns), "standby")
		for index, address := range addresses {
			rows[index+1] = append(rows[index+1], address.Standby)
		}
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(rows); err != nil {
		return err
	}
	return durable.Publish(path, text.Bytes())
}
