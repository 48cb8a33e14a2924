package agent

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// All secrets follow from one seed and a trade's terms. So the agent stores nothing when it hands out hashes.
type secrets struct {
	seed  instruction.Secret
	chain genesis.Hash
}

const (
	delivers byte = iota
	returns
	namesPayment
	namesStart
)

func (s *secrets) of(deal instruction.Hash, purpose byte) instruction.Secret {
	mac := hmac.New(sha256.New, s.seed[:])
	mac.Write(append(append([]byte{purpose}, s.chain[:]...), deal[:]...))
	return instruction.Secret(mac.Sum(nil))
}

func (s *secrets) hashes(deal instruction.Hash) instruction.Hashes {
	return instruction.Hashes{Delivers: s.of(deal, delivers).Hash(), Returns: s.of(deal, returns).Hash()}
}

// paymentID has the form of a random UUID, as ISO 20022 wants it.
func (s *secrets) paymentID(deal instruction.Hash) string {
	id := s.of(deal, namesPayment)
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return id.String()[:32]
}

// refPrefix begins the refs that the agent chooses, on either network.
const refPrefix = "LOCK-"

func (s *secrets) startRef(deal instruction.Hash) string {
	return refPrefix + s.of(deal, namesStart).String()[:30]
}

// Handler serves POST /hashes and GET /health. Neither tells anything of a trade.
func (a *Agent) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /hashes", a.serveHashes)
	mux.HandleFunc("GET /health", a.serveHealth)
	return mux
}

func (a *Agent) serveHashes(w http.ResponseWriter, request *http.Request) {
	var deals []instruction.Hash
	if err := json.NewDecoder(http.MaxBytesReader(w, request.Body, 128*client.MaxDeals)).Decode(&deals); err != nil || len(deals) > client.MaxDeals {
		http.Error(w, fmt.Sprintf("send a JSON list of up to %d deals, each of 64 hexadecimal digits", client.MaxDeals), http.StatusBadRequest)
		return
	}
	hashes := make([]instruction.Hashes, len(deals))
	for i, deal := range deals {
		hashes[i] = a.secrets.hashes(deal)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(hashes) // The caller has gone.
}
