package devnet

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// observerThreads is what a member's small server would have.
const observerThreads = 4

// An Observer is a member's observer. Its process is run just as a validator's is, but a Player's faults pass it by.
type Observer struct {
	*Validator
	Member uint64
	// Node is how a client reaches it.
	Node client.Node
}

// Suffer pauses, resumes, kills or restarts the observer.
func (o *Observer) Suffer(action workload.Action) error {
	return o.suffer(workload.Fault{Action: action}, time.Now())
}

// ObserverHome is where an observer's files are.
func (n Network) ObserverHome(number int) string {
	return filepath.Join(n.Dir, "observers", strconv.Itoa(number))
}

// ObserverNodes lists this machine's observers, for a client.
func (c *Cluster) ObserverNodes() (nodes []client.Node) {
	for _, observer := range c.Observers {
		nodes = append(nodes, observer.Node)
	}
	return nodes
}

func (c *Cluster) foundObservers(options Options, secrets secrets, program string) error {
	if options.Observers <= 0 || options.Hosts != nil && !options.Hosts[options.Host].Desks {
		return nil
	}
	if len(c.Genesis.Members) == 0 {
		return errors.New("observers: the network has no member to admit them")
	}
	sites, err := c.placeHere(options.Observers, reserve)
	if err != nil {
		return err
	}
	for number, site := range sites {
		// Count across the machines, so that each machine's observers belong to different members.
		turn := options.Host*options.Observers + number
		key := config.ObserverKey{Network: secrets.derive("observer", uint64(turn))}
		observer := &Observer{
			Validator: &Validator{
				Number: number, Admin: site.listen().Admin, kind: "observer", home: c.ObserverHome(number),
				program: program, threads: min(observerThreads, runtime.GOMAXPROCS(0)), onCrash: options.OnObserverCrash,
			},
			Member: c.Genesis.Members[turn%len(c.Genesis.Members)].ID,
			Node:   client.Node{Address: fmt.Sprintf("%x@%s", [32]byte(key.Public()), site.listen().API), Own: true},
		}
		if err := c.writeObserverHome(observer.home, c.newHome(site, options), key, secrets.member(observer.Member)); err != nil {
			return err
		}
		c.Observers = append(c.Observers, observer)
	}
	return nil
}

func (c *Cluster) writeObserverHome(dir string, home config.Home, key config.ObserverKey, member config.MemberKey) error {
	home.Paths.Key, home.Paths.Permit = "observer.key", "permit.json"
	signer := instruction.Signer{Member: member.Member, KeyVersion: member.Version, Secret: member.Signing.Ed25519()}
	permit, err := access.NewPermit(c.Genesis.ChainID(), signer, key.Public(), time.Now().AddDate(1, 0, 0))
	if err != nil {
		return err
	}
	return errors.Join(home.Write(dir), replaceKey(key, filepath.Join(dir, home.Paths.Key)), config.WritePermit(filepath.Join(dir, home.Paths.Permit), permit))
}
