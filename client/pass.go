package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// A Pass lets a program without this client read a member's affairs at one node, and be sure that it is that node.
type Pass struct {
	Token string `json:"token"`
	// Address is where to connect, and ServerName the name to ask for in the TLS handshake.
	Address    string `json:"address"`
	ServerName string `json:"server_name"`
	// Pin is the hash of the key that the node must then show, as curl's --pinnedpubkey takes it.
	Pin string `json:"pin"`
}

// NewPass makes a token, and pins the key of its node: the one in the latest stake table, or an observer's from its address.
func (c *Client) NewPass(ctx context.Context, node Node, signer instruction.Signer, life time.Duration) (Pass, error) {
	base, key, err := parseAddress(node.Address)
	if err != nil {
		return Pass{}, err
	}
	n := c.Connect(node)
	defer n.Close()
	token, err := n.Token(ctx, signer, life)
	if err != nil {
		return Pass{}, err
	}
	if key == nil {
		validator, _ := n.validator()
		key = &c.receipts.History().Latest().Validators[validator].NetworkKey
	}
	encoded, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(key[:]))
	hash := sha256.Sum256(encoded)
	return Pass{token, strings.TrimPrefix(base, "https://"), access.GenesisName, "sha256//" + base64.StdEncoding.EncodeToString(hash[:])}, err
}
